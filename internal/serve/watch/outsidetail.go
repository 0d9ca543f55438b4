package watch

// A revision that is too large for an excerpt reaches an outside watcher as a tail. The upstream measures it,
// and each stream then asks for a piece at a time, as its client takes them. The upstream keeps only a view meanwhile.

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// appendMeasures adds what was measured of a tail.
func (t *tail) appendMeasures(b []byte) []byte {
	for _, n := range [...]int64{t.floor, int64(t.first), int64(t.last), int64(t.events), int64(t.bytes), int64(t.largest)} {
		b = schema.AppendInt(b, n)
	}
	return b
}

// selection is that of a want with one span.
func (w *outsideWant) selection() selection {
	keys := w.Within[0]
	return selection{span: span{string(keys.From), string(keys.To)}, prevKV: w.PrevKV, noPut: w.NoPut, noDelete: w.NoDelete}
}

// tailOf returns the want's tail that has these measures.
func (w *outsideWant) tailOf(measures []byte) (*tail, error) {
	d := schema.Decoder{Rest: measures}
	t := &tail{selection: w.selection(), revision: w.From, outside: true}
	t.floor, t.first, t.last = d.Int(), uint32(d.Int()), uint32(d.Int())
	t.events, t.bytes, t.largest = int(d.Int()), int(d.Int()), int(d.Int())
	if d.Bad || t.largest <= 0 || t.largest > min(t.bytes, largestExcerpt) {
		return nil, errBadExcerpt
	}
	return t, nil
}

// answerForTail measures the want's revision, or reads the piece that it names.
func (w *outsideWant) answerForTail(ctx context.Context, view *backend.View, awaitRoom func(bytes int) error) ([]byte, error) {
	if len(w.Tail) == 0 {
		return w.measureTail(ctx, view)
	}
	t, err := w.tailOf(w.Tail)
	if err != nil {
		return nil, err
	}
	if err := awaitRoom(2 * t.pieceBytes()); err != nil { // the reply is a copy
		return nil, err
	}
	piece, next, err := t.readPiece(view, t.first, make([]byte, 0, t.pieceBytes()))
	return schema.AppendBytesField(schema.AppendUintField(nil, replyNextPlace, uint64(next)), replyPiece, piece), err
}

func (w *outsideWant) measureTail(ctx context.Context, view *backend.View) ([]byte, error) {
	var t *tail
	e, turn := encoder{reader: view}, cores.Turn{Rank: cores.Upkeep}
	err := state.History(view, w.From, w.From+1, func(event state.Event) bool {
		if turn.Step(); w.takes(event) {
			if t == nil {
				t = newTail(view, w.selection(), event)
			}
			t.add(event, e.measure(event, w.PrevKV))
		}
		return e.err == nil && ctx.Err() == nil
	})
	if err = cmp.Or(err, e.err, ctx.Err()); err != nil || t == nil {
		return nil, cmp.Or(err, errNoTail)
	}
	return schema.AppendBytesField(nil, replyMeasures, t.appendMeasures(nil)), nil
}

// excerptOf returns an excerpt whose one event stands for a tail, and is taken by the same watchers.
func excerptOf(t *tail) *excerpt {
	x := &excerpt{from: t.revision, through: t.revision, tail: t}
	x.events = []lentEvent{{revision: t.revision, deleted: t.noPut, keyEnd: int32(len(t.start))}}
	x.forms[0] = &chunk{bytes: []byte(t.start)}
	return x
}

// piece is [tail.readPiece] at the upstream. It outlasts a change of that.
func (ask AskOutside) piece(t tail, from uint32, closed *atomic.Bool) (piece []byte, next uint32, _ error) {
	t.first = from
	want := outsideWant{
		Want:    Want{From: t.revision, PrevKV: t.prevKV, Within: schema.SpanSet{t.keys()}},
		Through: t.revision, NoPut: t.noPut, NoDelete: t.noDelete, Tail: t.appendMeasures(nil),
	}
	for ctx, unserved := context.Background(), startStopwatch(); !closed.Load() && unserved.read() < outsideTimeout; wait.Sleep(ctx, outsidePause) {
		reply, err := ask(ctx, want.encode())
		if f := (schema.Fields{Rest: reply}); err == nil && f.Next() && f.Number == replyNextPlace {
			if next = uint32(f.Uint); f.Next() && f.Number == replyPiece {
				return f.Bytes, next, nil
			}
		}
	}
	return nil, 0, errUnreadable
}
