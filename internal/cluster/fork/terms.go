package fork

// A member of the third release names no history, but it compares terms with a read replica that asks for a feed.

import (
	"context"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
)

// A question is a request for a feed, in that release's form. It has no entries and takes no file, so it is always declined.
type question struct {
	Applied epoch.TermBoundary
	History epoch.History `json:",omitzero"`
	Newest  compat.Version
}

// A refusal is the answer to a question.
type refusal struct {
	Forked bool
	Beat   struct {
		Current         bool
		Leader, Applied uint64
	}
	// Beside are the peer URLs of its members.
	Beside []string
}

// An inquiry compares one member's terms with own. It asks nothing more after an error.
type inquiry struct {
	network *peer.Network
	cluster uint64
	to      peer.Address
	own     epoch.History

	last refusal
	err  error
}

// rulesOut reports whether the member knows that its entry at index is not of this epoch.
func (q *inquiry) rulesOut(ctx context.Context, index uint64, e epoch.Epoch) bool {
	if e.Term == 0 { // it is forgotten here
		index = 0
	}
	if q.err == nil {
		q.last, q.err = q.ask(ctx, question{epoch.TermBoundary{Index: index, Term: e.Term}, epoch.Entry(index, e.Term, e.ID), compat.Newest})
	}
	return q.err == nil && q.last.Forked
}

func (q *inquiry) ask(ctx context.Context, about question) (refusal, error) {
	ctx, cancel := context.WithTimeout(ctx, q.network.Stretch(q.to, exchangeTimeout, exchangeTrips))
	defer cancel()
	conn, err := q.network.DialAsBlank(ctx, q.to, peer.Feed)
	if err != nil {
		return refusal{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if conn.Remote.Cluster != q.cluster {
		return refusal{}, peer.ErrOtherCluster
	}
	if err := peer.WriteJSON(conn, about); err != nil {
		return refusal{}, err
	}
	return peer.ReadJSON[refusal](conn)
}

// forked reports whether the two differ at the last entry that both have committed.
func (q *inquiry) forked(ctx context.Context) bool {
	q.rulesOut(ctx, 0, epoch.Epoch{})
	index := min(q.last.Beat.Applied, q.own.Committed)
	return q.rulesOut(ctx, index, q.own.At(index))
}

// forkedBy reports whether they already differ at index.
func (q *inquiry) forkedBy(ctx context.Context, index uint64) bool {
	if !q.forked(ctx) {
		return false
	}
	index = min(index, q.own.Committed)
	ours := q.own.At(index)
	if ruledOut := q.rulesOut(ctx, index, ours); ruledOut || ours.Term == 0 {
		return ruledOut
	}
	// Before its log, it can miss that a term is too high. But if it knows that stretch, it rules out every term below its own.
	return !q.rulesOut(ctx, index, epoch.Epoch{Term: ours.Term - 1}) && q.rulesOut(ctx, index, epoch.Epoch{Term: 1})
}
