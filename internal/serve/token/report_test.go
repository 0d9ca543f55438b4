package token

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

func (c *trio) tokenTime(member uint64) auth.TokenTime {
	view := c.Pin()
	defer view.Release()
	t, err := state.ReadTokenTime(view, member, time.Now())
	if err != nil {
		c.t.Fatal(err)
	}
	return t
}

// soon allows far less than a period of a long TTL.
func (c *trio) soon(what string, holds func() bool) {
	c.t.Helper()
	for end := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			c.t.Fatal("never: ", what)
		}
	}
}

func (c *trio) tick(now time.Duration) {
	c.Apply(state.ExtendSessions(auth.ClockReading{Now: now}, nil))
}

func (c *trio) lastsUntil(credential state.Credential, deadline time.Duration) bool {
	view := c.Pin()
	defer view.Release()
	return !auth.EndsBefore(view, credential.Token, deadline)
}

func TestVoterReportsItsWallClockOnceAuthenticationIsOn(t *testing.T) {
	c := newTrio(t, time.Hour)
	c.Do(&pb.AuthDisableRequest{})
	k, _ := c.run(1, new(atomic.Int64))
	c.soon("the keeper settles", k.settled.Load)
	c.Do(&pb.AuthEnableRequest{})
	k.Wake()
	c.soon("the voter's wall clock is known", func() bool { return c.tokenTime(1).ByWall != 0 })
}

func TestOnlyAUseThatACrashMustNotLoseIsReportedAtOnce(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.run(1, new(atomic.Int64))
	old := c.login(k)
	stop()
	c.tick(40 * time.Minute)
	young := c.login(k)
	if k.Use(young); k.anyAtRisk(k.uses.peek()) {
		t.Error("a token with more than a TTL left cannot wait for the next report")
	}
	if k.Use(old); !k.anyAtRisk(k.uses.peek()) || len(k.wake) == 0 {
		t.Error("a token with less than a TTL left waits for the next report")
	}
	k.Flush(t.Context())
	if !c.lastsUntil(old, 100*time.Minute) {
		t.Error("the last report left a use out")
	}
}

func TestUseAtAReplicaThatCannotReportItExtendsAToken(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.run(1, new(atomic.Int64))
	token := c.login(k)
	c.closed.Store(true) // it is cut off, and the others move the clock
	c.tick(40 * time.Minute)
	k.Use(token)
	stop()
	k.Flush(t.Context())
	var fault error
	if !c.lastsUntil(token, 100*time.Minute) {
		fault = errors.New("the token ends less than a TTL after its use")
	}
	knownbug.Fails(t, fault)
}
