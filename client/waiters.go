package client

// A wait for a lock or an election cannot move, so it stays on a link that the client has left. That is right if the
// replica is sound. One that is cut off would keep it waiting in silence, long after its turn had come.

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/clientwire/rules"
	"github.com/swapline/swapline/internal/wait"
)

func waitsAtItsReplica(method string) bool {
	switch method {
	case "/v3lockpb.Lock/Lock", "/v3electionpb.Election/Campaign", "/v3electionpb.Election/Observe":
		return true
	}
	return false
}

// untilCutOff returns the context for such a wait.
func (l *link) untilCutOff(ctx context.Context) (context.Context, context.CancelFunc) {
	l.watchWaiters.Do(func() { context.AfterFunc(l.left, l.awaitCutOff) })
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.inTouch, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// awaitCutOff ends inTouch once the replica has long failed to reach a majority which the client does reach.
func (l *link) awaitCutOff() {
	defer l.loseTouch()
	for lastSeen := time.Now(); wait.Sleep(l.open, rules.LongestRetry); {
		if l.reachesMajority() {
			lastSeen = time.Now()
		} else if time.Since(lastSeen) > rules.LeaderPatience {
			current, err := l.pool.get(l.open)
			if err != nil {
				return
			}
			alone := current.reachesMajority() && !l.reachesMajority()
			current.release()
			if alone {
				return
			}
		}
	}
}

// reachesMajority makes the one linearizable read that needs no login.
func (l *link) reachesMajority() bool {
	ctx, cancel := context.WithTimeout(l.open, rules.LongestRetry+l.slack())
	defer cancel()
	_, err := pb.NewAuthClient(l.conn).AuthStatus(ctx, new(pb.AuthStatusRequest))
	return !rules.Transient(err) || rules.Overloaded(err)
}
