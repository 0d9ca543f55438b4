package replica

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/watch"
)

// excerptLimit allows a whole excerpt to share a slow link with the file.
const excerptLimit = 5 * time.Second

func (r *Replica) tendWatchers(ctx context.Context) {
	r.watches.Tend(ctx, watchCluster{r}, r.config.ElectionTimeout)
}

// watchCluster implements [watch.Cluster].
type watchCluster struct{ *Replica }

func (c watchCluster) Committed() (uint64, error) { return c.reads.AwaitIndex(batch.Prompt) }

func (c watchCluster) Applied(ctx context.Context, index uint64, limit time.Duration) bool {
	return c.reads.Reaches(ctx, index, limit)
}

func (c watchCluster) Transferring() bool { return c.store.Receiver.Progress().Active }

func (c watchCluster) Fetch(ctx context.Context, from watch.Peer, want watch.Want) ([]byte, error) {
	hop := 0
	if from.Upstream {
		hop = read.MaxHops - 1
	}
	helper, ok := upstream(c).Helper(from.Turn, hop)
	body, err := binary.Append(nil, binary.BigEndian, want)
	if err != nil || !ok || !c.sound() { // watchers that borrow also read the file
		return nil, read.ErrBehind
	}
	ctx, cancel := context.WithTimeout(ctx, excerptLimit)
	defer cancel()
	return c.network.Call(ctx, helper, peer.CallEvents, body)
}

func (r *Replica) serveExcerpt(_ context.Context, body []byte) ([]byte, error) {
	var want watch.Want
	if _, err := binary.Decode(body, binary.BigEndian, &want); err != nil {
		return nil, err
	}
	view := r.PinLocal()
	defer view.Release()
	excerpt, err := watch.Excerpt(view, want)
	if err != nil {
		return nil, AsStatus(err)
	}
	if !r.reads.CaughtUp() {
		return nil, read.ErrBehind
	}
	return excerpt, nil
}
