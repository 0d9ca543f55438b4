//go:build faults

package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// A paused process closes no connection and answers nothing, like a machine that has lost its power.
func TestGoClientWithNoPingsKeepsItsLeaseWhenItsEndpointGoesDark(t *testing.T) {
	const ttl = 3
	s := start(t, 3)
	leader, followers := s.roles()
	h := s.holderAt(followers[0], "")
	h.hold(1, ttl)
	s.awaitMetric(followers[0], "swapline_lease_renewals_total", 1)
	h.SetEndpoints(followers[0].ClientURL, followers[1].ClientURL, leader.ClientURL)
	followers[0].Pause()
	defer followers[0].Resume()
	var fault error
	select {
	case <-h.lost:
		fault = errors.New("the client gave its lease up, though it had two healthy endpoints")
	case <-time.After(10 * ttl * time.Second):
	}
	knownbug.Fails(t, fault)
}
