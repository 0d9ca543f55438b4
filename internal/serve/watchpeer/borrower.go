// Package watchpeer carries watch events between replicas. A replica borrows them
// for its watchers while its file is behind, or if it holds only some prefixes.
package watchpeer

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/serve/watch"
)

// A Borrower is the [watch.Cluster] of a running replica.
type Borrower struct {
	BorrowerOptions
	lines *eventLines
	// last is whom UseLine last asked. Only one goroutine calls that.
	last peer.Address
}

// BorrowerOptions connects a Borrower to its replica.
type BorrowerOptions struct {
	Store   *store.Store
	Network *peer.Network
	Routes  *route.Table
	Reads   *read.Reader
	// Helper is that of [read.Upstream].
	Helper  func(turn uint64, hop int) (peer.Address, bool)
	Verdict func() *health.Verdict
}

// NewBorrower returns a Borrower with no line open.
func NewBorrower(o BorrowerOptions) *Borrower {
	return &Borrower{BorrowerOptions: o, lines: newEventLines(o.Network)}
}

func (b *Borrower) Committed() (uint64, error) { return b.Reads.AwaitIndex(batch.Prompt) }

func (b *Borrower) Applied(ctx context.Context, index uint64, limit time.Duration) bool {
	return b.Reads.Reaches(ctx, index, limit)
}

func (b *Borrower) Transferring() bool { return b.Store.Receiver.Progress().Active }

func (b *Borrower) UseLine(ctx context.Context, to watch.Peer, exchange func(watch.Line) error) error {
	lender, ok := b.choose(to)
	if !ok || !b.Verdict().TrustsFile() { // watchers that borrow also read the file
		return read.ErrBehind
	}
	return b.lines.use(ctx, lender, exchange)
}

func (b *Borrower) choose(to watch.Peer) (_ peer.Address, ok bool) {
	if to.Again {
		return b.last, true
	}
	hop := 0
	// A leader that only a relay reaches would keep the watchers waiting for lineSilence.
	if to.Upstream && b.Verdict().Reason != health.Relayed {
		hop = read.MaxHops - 1
	}
	b.last, ok = b.Helper(to.Turn, hop)
	return b.last, ok
}

// AskOutside asks the upstream, which for a voter is the leader, for events of some keys.
func (b *Borrower) AskOutside(ctx context.Context, request []byte) ([]byte, error) {
	way, valid := b.Routes.Get()
	if way.Upstream.URL == "" {
		return nil, read.ErrBehind
	}
	ctx, cancel := b.Network.WhileHeard(ctx, way.Upstream, peer.SilenceLimits{Short: lineSilence, Long: lineSilence})
	defer cancel()
	defer context.AfterFunc(valid, cancel)()
	return b.Network.Call(ctx, way.Upstream, peer.CallOutside, append(binary.BigEndian.AppendUint64(nil, way.UpstreamRun), request...))
}
