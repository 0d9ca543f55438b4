//go:build faults || external

package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const (
	gaveUpOnLeader = "the leader has gone silent"
	// settling is how long a new leader is only held to the election timeout, and a little more.
	settling = 1200 * time.Millisecond
)

func countGivingUp(nodes []*node) (count int) {
	for _, n := range nodes {
		count += strings.Count(n.Log(), gaveUpOnLeader)
	}
	return count
}

// freezeLeader pauses the leader until the others answer a read, and returns them.
func (s *stage) freezeLeader() (survivors []*node) {
	s.t.Helper()
	leader, survivors := s.roles()
	s.put(leader, "saved", "yes")
	time.Sleep(settling)
	began := time.Now()
	leader.Pause()
	defer leader.Resume()
	s.expect("saved", "yes", survivors[0])
	s.t.Logf("no linearizable read for %v", time.Since(began).Round(time.Millisecond))
	return survivors
}

// Promises: slow-5.
func TestSilentLeaderIsReplacedBeforeTheElectionTimeout(t *testing.T) {
	t.Parallel()
	// On a busy machine a leader can be late by itself, and its voters are then patient with it.
	for range 5 {
		s := startAlone(t, 5)
		survivors := s.freezeLeader()
		s.Close()
		if countGivingUp(survivors) >= 2 { // the third of a majority may reach its election timeout first
			return
		}
	}
	t.Error("the voters always waited for the election timeout")
}

// Promises: slow-5.
func TestAGivenElectionTimeoutIsWaitedOut(t *testing.T) {
	s := start(t, 3, "--election-timeout=1000")
	if count := countGivingUp(s.freezeLeader()); count > 0 {
		t.Errorf("voters gave up on the leader early, %d times", count)
	}
}

// Promises: slow-5.
func TestAMinorityThatHearsNoLeaderCausesNoElection(t *testing.T) {
	s := start(t, 5)
	leader, followers := s.roles()
	time.Sleep(settling)
	term := s.status(leader).RaftTerm
	followers[0].Pause()
	s.SetLink(leader, followers[1], cluster.Link{Cut: cluster.BlackHole})
	time.Sleep(800 * time.Millisecond)
	followers[0].Resume()
	s.throughout(time.Second, func() error {
		if now := s.status(leader).RaftTerm; now != term {
			return fmt.Errorf("the term went from %d to %d", term, now)
		}
		return nil
	})
}
