package replica

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/watch"
)

// watchCluster implements [watch.Cluster].
type watchCluster struct {
	life     context.Context
	store    *store.Store
	network  *peer.Network
	reads    *read.Reader
	upstream *upstream
	sound    func() bool
	conns    *watch.PeerConns
}

func (c *watchCluster) Committed() (uint64, error) { return c.reads.AwaitIndex(batch.Prompt) }

func (c *watchCluster) Applied(ctx context.Context, index uint64, limit time.Duration) bool {
	return c.reads.Reaches(ctx, index, limit)
}

func (c *watchCluster) Transferring() bool { return c.store.Receiver.Progress().Active }

func (c *watchCluster) lender(from watch.Peer) (peer.Address, bool) {
	hop := 0
	if from.Upstream {
		hop = read.MaxHops - 1
	}
	helper, ok := c.upstream.Helper(from.Rotation, hop)
	return helper, ok && c.sound() // watchers that borrow also read the file
}

func (c *watchCluster) UseEventConn(ctx context.Context, to watch.Peer, exchange func(watch.EventConn) error) error {
	helper, ok := c.lender(to)
	if !ok {
		return read.ErrBehind
	}
	return c.conns.Use(ctx, helper, exchange)
}

func (c *watchCluster) Fetch(ctx context.Context, from watch.Peer, want watch.Want) ([]byte, error) {
	helper, ok := c.lender(from)
	body, err := binary.Append(nil, binary.BigEndian, want)
	if err != nil || !ok {
		return nil, read.ErrBehind
	}
	ctx, cancel := context.WithTimeout(ctx, watch.ExcerptLimit)
	defer cancel()
	return c.network.Call(ctx, helper, peer.CallEvents, body)
}

func (c *watchCluster) fetchPiece(from watch.Peer, want []byte) ([]byte, error) {
	helper, ok := c.lender(from)
	if !ok {
		return nil, read.ErrBehind
	}
	ctx, cancel := context.WithTimeout(c.life, watch.ExcerptLimit)
	defer cancel()
	return c.network.Call(ctx, helper, peer.CallEventPiece, want)
}
