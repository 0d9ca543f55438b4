package replica

import (
	"context"
	"sync"

	"github.com/swapline/swapline/internal/cluster/join"
)

func (r *Replica) newOutpost() *join.Outpost {
	outpost := join.NewOutpost(r.config.Name, r.config.PeerURLs, r.config.Follow, r.store, r.network, r.config.Logger)
	outpost.Current = func() bool { return r.follower.Position().Current }
	outpost.Orphaned = func() bool {
		way, _ := r.routes.Get()
		return way.Upstream.URL == "" && !r.Verdict().SlowElsewhere
	}
	outpost.KeepsUpstream = func(ctx context.Context) {
		if way, valid := r.routes.Get(); way.Upstream.URL != "" {
			select {
			case <-valid.Done():
			case <-ctx.Done():
			}
		}
	}
	return outpost
}

// runFollower feeds a read replica, which meanwhile watches for an empty store in its voters' places.
func (r *Replica) runFollower(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() { r.outpost.Run(ctx) })
	return r.follower.Run(ctx)
}
