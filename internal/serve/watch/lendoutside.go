package watch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// outsideStretches of history are read for one request, at most.
	outsideStretches = 16
	// envelopeBytes is room for all of a reply but its events.
	envelopeBytes = 128
)

// An outsideWant asks for one excerpt, which ends at Through or before. If that is zero, it waits for an event.
type outsideWant struct {
	Want
	Through int64
	// The types of event that may be left out.
	NoPut, NoDelete bool
	// Tail, unless it is nil, asks for the measures of From as a tail. If it has those, it asks for that tail's first piece.
	Tail []byte
}

// The fields of its protobuf message, in which each span's end follows its start. And those of the reply.
const (
	wantFrom, wantThrough, wantPrevKV, wantStart, wantEnd, wantNoPut, wantNoDelete, wantTail = 1, 2, 3, 4, 5, 6, 7, 8

	replyExcerpt, replyHugeAt, replyMeasures, replyNextPlace, replyPiece = 1, 2, 3, 4, 5
)

var (
	errBadWant = errors.New("malformed request for events")
	errNoTail  = errors.New("the request is not for a tail, or that has no events")
)

func (w outsideWant) encode() []byte {
	b := schema.AppendUintFields(nil, []uint64{
		wantFrom: uint64(w.From), wantThrough: uint64(w.Through), wantPrevKV: uint64(formOf(w.PrevKV)),
		wantNoPut: uint64(formOf(w.NoPut)), wantNoDelete: uint64(formOf(w.NoDelete)),
	})
	if w.Tail != nil {
		b = schema.AppendBytesField(b, wantTail, w.Tail)
	}
	for _, s := range w.Within {
		if b = schema.AppendBytesField(b, wantStart, s.From); s.To != nil {
			b = schema.AppendBytesField(b, wantEnd, s.To)
		}
	}
	return b
}

func (w *outsideWant) decode(encoded []byte) error {
	f := schema.Fields{Rest: encoded}
	for f.Next() {
		switch f.Number {
		case wantFrom:
			w.From = int64(f.Uint)
		case wantThrough:
			w.Through = int64(f.Uint)
		case wantPrevKV:
			w.PrevKV = f.Uint != 0
		case wantNoPut:
			w.NoPut = f.Uint != 0
		case wantNoDelete:
			w.NoDelete = f.Uint != 0
		case wantTail:
			w.Tail = f.Bytes
		case wantStart:
			w.Within = append(w.Within, schema.Span{From: f.Bytes})
		case wantEnd:
			if len(w.Within) > 0 {
				w.Within[len(w.Within)-1].To = f.Bytes
			}
		}
	}
	if f.Bad || w.From <= 0 || w.Within == nil {
		return errBadWant
	}
	return nil
}

// parseOutside returns a reply's excerpt, or errHugeRevision if the first revision is too large.
func parseOutside(reply []byte, want outsideWant) (x *excerpt, err error) {
	switch f := (schema.Fields{Rest: reply}); {
	case !f.Next():
	case f.Number == replyHugeAt && f.Bytes != nil:
		return nil, errHugeRevision
	case f.Number == replyMeasures:
		t, err := want.tailOf(f.Bytes)
		if err != nil {
			return nil, err
		}
		return excerptOf(t), nil
	case f.Number == replyExcerpt:
		if x, err = parseExcerpt(f.Bytes, want.Want); err == nil {
			x.frame().pooled = false
		}
		return x, err
	}
	return nil, errBadExcerpt
}

// LendOutside answers a partial replica's request for the events of some keys. applied returns once the file has an index, or ctx has ended.
// A reply over excerptBytes waits for the claim, which the caller must release once it has been sent.
func (l *Lender) LendOutside(ctx context.Context, request []byte, claim *memory.Claim, applied func(ctx context.Context, index uint64) error) ([]byte, error) {
	var want outsideWant
	if err := want.decode(request); err != nil {
		return nil, err
	}
	hold, cancel := context.WithTimeout(ctx, outsideHold)
	defer cancel()
	awaitRoom := func(bytes int) error { return claim.Await(ctx, int64(bytes)) }
	for asked := want.From; ; {
		view := l.pinOutside(want)
		mark := view.Mark()
		reply, err := []byte(nil), errNoTail
		if want.Tail != nil && want.From >= mark.Floor {
			reply, err = want.answerForTail(ctx, view, awaitRoom)
		}
		if err == nil {
			l.tails.Keep(uint64(want.From), view, max(want.From-1, mark.Floor), lentTailIdle)
		}
		if errors.Is(err, errNoTail) {
			reply, err = want.answer(view, &l.recent, asked, hold.Err() == nil, awaitRoom)
		}
		switch view.Release(); {
		case !l.ready(): // asked last, as reading may have found damage
			return nil, errNotLending
		case reply != nil || err != nil:
			return reply, err
		case wait.Sleep(hold, outsideLook):
			_ = applied(hold, mark.Index+1)
		}
	}
}

// pinOutside prefers the view that a tail has been read from, so that no compaction ends a stream in the middle of one.
func (l *Lender) pinOutside(want outsideWant) *backend.View {
	if want.Tail != nil {
		if view := l.tails.View(uint64(want.From)); view != nil {
			return view
		}
	}
	return l.grace.pin(want.From, l.pin)
}

// answer moves From over the revisions that have no event for the borrower, who asked from an earlier one.
// It returns nil if there has been none, and the request may wait. A revision over excerptBytes goes by itself.
func (w *outsideWant) answer(view *backend.View, recent *recentKeys, asked int64, mayWait bool, awaitRoom func(bytes int) error) ([]byte, error) {
	events, full, err := w.gather(view, recent)
	if err == nil && full && len(events) == 0 {
		events, err = w.gatherLarge(view, awaitRoom)
	}
	switch huge, isHuge := errors.AsType[hugeRevision](err); {
	case isHuge && huge.revision == asked:
		return schema.AppendBytesField(nil, replyHugeAt, []byte(huge.key)), nil
	case isHuge: // the excerpt ends before it
	case err != nil, mayWait && len(events) == 0 && w.From > view.Mark().Revision && (w.Through == 0 || w.From <= w.Through):
		return nil, err
	}
	excerpt, _, err := appendExcerpt(events, view, w.Want, w.From, largestExcerpt) // which only closes it
	head := protowire.AppendVarint(protowire.AppendTag(nil, replyExcerpt, protowire.BytesType), uint64(len(excerpt)))
	return slices.Insert(excerpt, 0, head...), err
}

// gather returns the events of one excerpt, and moves From past them. If full is set, that revision did not fit.
func (w *outsideWant) gather(view *backend.View, recent *recentKeys) (events []byte, full bool, err error) {
	end := view.Mark().Revision + 1
	if w.Through != 0 {
		end = min(end, w.Through+1)
	}
	if w.From < view.Mark().Floor {
		return nil, false, nil
	}
	recent.extend(view)
	// Each stretch is twice as long as the last, so a borrower that takes most events needs few searches.
	for stretch := int64(1); err == nil && !full && w.From < end && stretch <= 1<<outsideStretches; stretch *= 2 {
		upTo := end
		if first, known := recent.first(w.From, end, w.Within); known {
			w.From, upTo = first, min(first+stretch, end)
		}
		if w.From < upTo {
			events, full, err = w.appendFitting(events, view, upTo, excerptBytes-excerptSlack)
		}
	}
	return events, full, err
}

// gatherLarge is gather for the first revision alone. It measures that, and waits for room, before it holds any of it.
func (w *outsideWant) gatherLarge(view *backend.View, awaitRoom func(bytes int) error) ([]byte, error) {
	e, size := encoder{reader: view}, 0
	err := state.History(view, w.From, w.From+1, func(event state.Event) bool {
		switch {
		case !w.takes(event):
		case size > largestExcerpt:
			e.fail(hugeRevision{w.From, string(event.Kv.Key)})
		default:
			size += e.measure(event, w.PrevKV)
		}
		return e.err == nil
	})
	if err = cmp.Or(err, e.err); err != nil {
		return nil, err
	}
	if err := awaitRoom(size + envelopeBytes); err != nil {
		return nil, err
	}
	events, _, err := w.appendFitting(make([]byte, 0, size+envelopeBytes), view, w.From+1, size)
	return events, err
}

// appendFitting adds whole revisions before end, within mostBytes in all, and moves From past them.
func (w *outsideWant) appendFitting(b []byte, view *backend.View, end int64, mostBytes int) (_ []byte, full bool, err error) {
	e, budget := encoder{reader: view}, passEvents
	revision, before := w.From, len(b)
	err = state.History(view, w.From, end, func(event state.Event) bool {
		if budget--; event.Kv.ModRevision > revision {
			if revision, before = event.Kv.ModRevision, len(b); budget < 0 {
				end = revision
				return false
			}
		}
		if !w.takes(event) {
			return true
		}
		size := e.measure(event, w.PrevKV)
		if full = len(b)+size > mostBytes; full {
			b, end = b[:before], revision
			return false
		}
		b = e.appendMeasured(slices.Grow(b, size))
		return e.err == nil
	})
	w.From = end
	return b, full, cmp.Or(err, e.err)
}

func (w *outsideWant) takes(event state.Event) bool {
	types := selection{noPut: w.NoPut, noDelete: w.NoDelete}
	return !types.filters(event) && w.Within.Holds(event.Kv.Key)
}
