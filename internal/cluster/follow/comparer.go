package follow

// A partial file has no hash of the whole state, so it takes no part in the voters' audit. It is compared with
// its upstream's instead: at each audit, and with each new upstream, since the last may have been outvoted.

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A comparer passes the newest view to be hashed, and the upstream's newest hash, to Follower.compare.
type comparer struct {
	views  chan *backend.View
	hashes chan raftnode.Audit
	agreed prometheus.Counter
}

func newComparer(metrics prometheus.Registerer) *comparer {
	return &comparer{
		views: make(chan *backend.View, 1), hashes: make(chan raftnode.Audit, 1),
		agreed: metric.In(metrics).Counter("swapline_partial_audits_total", "Hashes of its prefixes on which this partial replica has agreed with its upstream."),
	}
}

// Audited takes from the applier of a partial replica a view whose hash the upstream will send. It does not block.
func (f *Follower) Audited(view *backend.View) {
	f.Close()
	view.Retain()
	f.comparer.views <- view
}

// Close releases a view that was never hashed. Run and the applier must have stopped.
func (f *Follower) Close() {
	select {
	case view := <-f.comparer.views:
		view.Release()
	default:
	}
}

func (c *comparer) hear(index, hash uint64) {
	select {
	case <-c.hashes:
	default:
	}
	c.hashes <- raftnode.Audit{Index: index, Hash: hash}
}

// compare returns when ctx ends, or with a doubt of the file.
func (f *Follower) compare(ctx context.Context) error {
	var own, theirs raftnode.Audit
	for held := f.Store.Prefixes.Spans(); ; {
		select {
		case <-ctx.Done():
			return nil
		case theirs = <-f.comparer.hashes:
		case view := <-f.comparer.views:
			endInspection := f.Store.Backend.BeginInspection()
			if hash, err := state.HashWithin(ctx, view, held); err == nil { // the store is told of a failed read
				own = raftnode.Audit{Index: view.Mark().Index, Hash: hash}
			}
			view.Release()
			endInspection()
		}
		switch {
		case own.Index != theirs.Index || own.Index == 0:
		case own == theirs:
			f.comparer.agreed.Inc()
			own, theirs = raftnode.Audit{}, raftnode.Audit{}
		default:
			return &store.Doubt{
				Reason:    fmt.Sprintf("at index %d its prefixes have hash %x, and its upstream's %x", own.Index, own.Hash, theirs.Hash),
				Successor: f.blankOf(f.Store.Identity().Cluster), Keep: true,
			}
		}
	}
}
