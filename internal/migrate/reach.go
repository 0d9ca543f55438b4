package migrate

// A firewall, a password or a certificate can be wrong on one voter alone. That one must not lead, since all calls to etcd are the leader's.

import (
	"context"
	"errors"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/wait"
)

// tendReach passes the lead to a voter that can use etcd whenever this one cannot, until ctx ends.
func (m *mirror) tendReach(ctx context.Context) {
	for pause := pollPause; wait.Sleep(ctx, pause); {
		if pause = pollPause; m.reach(ctx) != nil {
			m.giveWay(ctx)
			pause = reachLimit
		}
	}
}

func (m *mirror) giveWay(ctx context.Context) {
	for _, answer := range m.opts.Peers.AskOthers(ctx, peer.CallEtcdReach) {
		if answer.Err != nil || answer.From.Learner {
			continue
		}
		why := m.reach(ctx) // etcd may just have come back for all
		if why == nil || ctx.Err() != nil {
			return
		}
		m.opts.Logger.Warn("passing the lead to a voter that can use etcd", "to", answer.From.Name, "error", plain(why))
		if m.opts.MoveLeader(ctx, answer.From.ID) == nil {
			return
		}
	}
}

// tendPriority keeps this voter's priority from bringing it the lead while it has not reached etcd, until the cut.
// It probes seldom, and not after a success, since a cut takes a follower's calls for another client's.
func (m *mirror) tendPriority(ctx context.Context) {
	ctx, cancel := m.untilCut(ctx)
	defer cancel()
	for ctx.Err() == nil {
		for pause := pollPause; m.Active() && !m.reached.Load() && ctx.Err() == nil; pause = min(2*pause, longestReachPause) {
			if m.opts.WaivePriority(true); m.reach(ctx) != nil {
				wait.Sleep(ctx, pause)
			}
		}
		m.opts.WaivePriority(false)
		wait.Sleep(ctx, pollPause)
	}
}

// ServeReach answers [peer.CallEtcdReach].
func (m *mirror) ServeReach(ctx context.Context, _ []byte) ([]byte, error) { return nil, m.reach(ctx) }

func (m *mirror) reach(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachLimit)
	defer cancel()
	err := m.etcd.Reach(ctx)
	if !errors.Is(ctx.Err(), context.Canceled) {
		m.reached.Store(err == nil)
	}
	return err
}
