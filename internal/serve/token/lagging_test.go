package token

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// The file of a replica with a long TTL lacks a short-lived session, for a moment or for several of its lives.
//
// Promises: access-5.
func TestATokenInUseLastsAtAReplicaWhoseFileLacksIt(t *testing.T) {
	const ttl = 2 * time.Second
	for name, c := range map[string]struct {
		lag     time.Duration
		byWatch bool
	}{
		"calls, short lag": {ttl / 4, false}, "calls, long lag": {5 * ttl, false},
		"a watch, short lag": {ttl / 4, true}, "a watch, long lag": {5 * ttl, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, stale := newTrio(t, ttl), newTrio(t, ttl)
				issuer, _ := cluster.run(1, new(atomic.Int64))
				used, idle := cluster.login(issuer), cluster.login(issuer)
				var watched atomic.Pointer[[]string]
				watched.Store(new([]string))
				cluster.watched = func() []string { return *watched.Load() }
				var lags atomic.Bool
				cluster.ttl, cluster.pin = time.Hour, func() *backend.View {
					if lags.Load() {
						return stale.Pin()
					}
					return cluster.Pin()
				}
				k, _ := cluster.run(2, new(atomic.Int64))
				time.Sleep(ttl / 4)

				lags.Store(true)
				time.AfterFunc(c.lag, func() { lags.Store(false) })
				if c.byWatch {
					watched.Store(&[]string{used.Token})
				}
				k.Use(used)
				k.Use(idle)
				for end := time.Now().Add(10 * ttl); time.Now().Before(end); time.Sleep(ttl / 4) {
					if !c.byWatch {
						k.Use(used)
					}
					cluster.expectValid("a token in use", used, true)
				}
				cluster.expectValid("an idle token", idle, false)
			})
		})
	}
}

func TestATokenFromBeyondTheLogIsReportedOnce(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.run(1, new(atomic.Int64))
	stop()
	madeUp := state.Credential{Token: "2.999999.made.up"}
	k.Use(madeUp)
	used := k.uses.take()
	if len(used) != 1 {
		t.Fatalf("%q is not taken for a session's token", madeUp.Token)
	}
	k.extend(t.Context(), auth.ClockReading{}, used)
	followed := k.followUnfiled(used)
	k.Use(madeUp)
	if followed || len(k.uses.take()) > 0 {
		t.Error("a made-up token is reported again")
	}
}
