package replica

import (
	"context"
	"encoding/binary"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/watch"
)

// A lender gives this replica's events to a peer whose file lags.
type lender struct {
	store   *store.Store
	reads   *read.Reader
	watches *watch.Hub
}

func (l *lender) serveExcerpt(_ context.Context, body []byte) ([]byte, error) {
	var want watch.Want
	if _, err := binary.Decode(body, binary.BigEndian, &want); err != nil {
		return nil, err
	}
	view := l.store.Backend.Pin()
	defer view.Release()
	excerpt, err := watch.Excerpt(view, want)
	if err != nil {
		return nil, AsStatus(err)
	}
	if !l.reads.CaughtUp() {
		return nil, read.ErrBehind
	}
	return excerpt, nil
}

func (l *lender) servePiece(_ context.Context, want []byte) ([]byte, error) {
	return l.watches.LendPiece(want)
}

// lendEvents serves one connection. Closing it is the only refusal, as the borrower just asks another peer.
func (l *lender) lendEvents(ctx context.Context, conn *peer.Conn) {
	if ofCluster(l.store, conn.Remote) {
		l.watches.LendOver(ctx, conn)
	}
}
