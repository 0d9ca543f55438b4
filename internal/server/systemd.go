package server

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/swapline/swapline/internal/replica"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/wait"
)

// tellSystemd ends the unit's start once the replica is healthy, so that a roll by
// systemctl restart takes one voter down at a time. A start also ends if there is
// no leader, since the voters that could elect one may be started only after this one.
func (s Server) tellSystemd(ctx context.Context, r *replica.Replica) {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return
	}
	defer s.extendStart()()
	joined := s.awaitJoin(ctx, r)
	if ctx.Err() != nil {
		return
	}
	if !joined {
		s.Logger.Warn("there is no leader: telling systemd that the replica has started, though it has not joined")
	}
	s.notify(daemon.SdNotifyReady)
}

// awaitJoin waits until the replica is healthy. It gives up if ctx ends, or if there is no leader for long.
func (s Server) awaitJoin(ctx context.Context, r *replica.Replica) (joined bool) {
	patience := leaderlessElections * time.Duration(s.Settings.ElectionTimeout) * time.Millisecond
	for led := time.Now(); r.Self().Healthy(read.Linearizable) != nil; {
		if r.Verdict().HasLeader {
			led = time.Now()
		}
		if time.Since(led) > patience || !wait.Sleep(ctx, joinPoll) {
			return false
		}
	}
	return true
}

// extendStart keeps systemd from giving up on the start, until stop is called.
func (s Server) extendStart() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for wait.Sleep(ctx, extendEvery) {
			s.notify(fmt.Sprint("EXTEND_TIMEOUT_USEC=", (2 * extendEvery).Microseconds()))
		}
	}()
	return stop
}

func (s Server) notify(message string) {
	if _, err := daemon.SdNotify(false, message); err != nil {
		s.Logger.Warn("cannot tell systemd how the start is going", "error", err)
	}
}
