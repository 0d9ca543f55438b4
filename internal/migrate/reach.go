package migrate

// A firewall, a password or a certificate can be wrong on one voter alone. That one must not lead, since all calls to etcd are the leader's.

import (
	"context"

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

// ServeReach answers [peer.CallEtcdReach].
func (m *mirror) ServeReach(ctx context.Context, _ []byte) ([]byte, error) { return nil, m.reach(ctx) }

func (m *mirror) reach(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachLimit)
	defer cancel()
	return m.etcd.Reach(ctx)
}
