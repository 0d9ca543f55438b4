package replica

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/watch"
)

// excerptLimit allows a whole excerpt to share a slow link with the file.
const excerptLimit = 5 * time.Second

func (r *Replica) tendWatchers(ctx context.Context) {
	r.watches.Tend(ctx, watchCluster{r, newEventLines(r.network)}, r.config.ElectionTimeout)
}

// watchCluster implements [watch.Cluster].
type watchCluster struct {
	*Replica
	lines *eventLines
}

func (c watchCluster) Committed() (uint64, error) { return c.reads.AwaitIndex(batch.Prompt) }

func (c watchCluster) Applied(ctx context.Context, index uint64, limit time.Duration) bool {
	return c.reads.Reaches(ctx, index, limit)
}

func (c watchCluster) Transferring() bool { return c.store.Receiver.Progress().Active }

func (c watchCluster) lender(from watch.Peer) (peer.Address, bool) {
	hop := 0
	if from.Upstream {
		hop = read.MaxHops - 1
	}
	helper, ok := upstream{c.Replica}.Helper(from.Turn, hop)
	return helper, ok && c.Verdict().TrustsFile() // watchers that borrow also read the file
}

func (c watchCluster) UseLine(ctx context.Context, to watch.Peer, exchange func(watch.Line) error) error {
	helper, ok := c.lender(to)
	if !ok {
		return read.ErrBehind
	}
	return c.lines.use(ctx, helper, exchange)
}
