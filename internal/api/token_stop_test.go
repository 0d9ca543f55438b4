package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The uses come over half a period, within which at most one report is due, and the stop right after the last.
//
// Promises: access-5.
func TestReplicaThatStopsForgetsNoUseOfAToken(t *testing.T) {
	const ttl = 12 * time.Second
	h := start(t, cluster.Options{Size: 3, Flags: []string{"--auth-token-ttl=12"}})
	stopping, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuth(h.client(leader))
	h.awaitAuth(stopping)
	var used []context.Context
	for range 8 {
		used = append(used, h.loginOnce(leader, "machine"))
	}
	time.Sleep(ttl / 2)
	for _, token := range used {
		time.Sleep(ttl / 400)
		h.expect("use", h.readAs(token, stopping), nil)
	}
	h.expect("stop", stopping.Terminate(h.ctx), nil)
	time.Sleep(ttl * 3 / 4)
	for _, token := range used {
		h.expect("a token that was used before the stop", h.readAs(token, leader), nil)
	}
}
