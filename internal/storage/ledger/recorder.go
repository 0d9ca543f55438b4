package ledger

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

// mostReading bounds the groups of witnessed replies that are being read, since each pins a view.
const mostReading = 64

// A Recorder is the applier's side of a Ledger. For each entry the applier calls Expect, and then
// Record. What it gathers reaches the ledger with the view that shows it. One goroutine may use it at a time.
type Recorder struct {
	Ledger

	// stamp is the current entry's, if stamped is set, and own says whether an attempt waits for its batch.
	stamp        state.Stamp
	stamped, own bool
	closes       bool

	page    []note
	others  []other
	marker  state.Scope // the last in the page
	reading atomic.Int32
}

// An other is a result that is not plain.
type other struct {
	note
	result state.Result
	// own results go to their attempt, and the rest are kept for peers.
	own bool
}

// Begin forgets a batch of entries that was not published.
func (r *Recorder) Begin() {
	clear(r.others)
	r.page, r.others, r.marker = r.page[:0], r.others[:0], state.Scope{}
}

// Expect is shown each command before it is applied, and reports whether the ledger wants its reply.
func (r *Recorder) Expect(command state.Command) (wanted bool) {
	before := r.stamp.Batch
	if r.stamp, r.stamped = command.Stamp(); !r.stamped {
		return false
	}
	if r.closes = command.Closes(); r.stamp.Batch != before {
		r.mu.Lock()
		r.own = r.attempts[r.stamp.Batch] != nil
		r.mu.Unlock()
	}
	return r.own || r.stamp.Witnessed
}

// Record takes that command's result. If another has a use for it too, it is theirs to finish.
func (r *Recorder) Record(result *state.Result, shared bool) {
	switch {
	case !r.stamped:
		return
	case r.closes:
		if r.stamp.Term != r.marker.Term || r.stamp.After > r.marker.After {
			r.marker = r.stamp.Scope
		}
		return
	case result.Err != nil && errors.Is(result.Err, state.ErrBehindJob):
		return // the leader proposes it again
	}
	n := note{result.Index, r.stamp.Batch, result.Revision, r.stamp.Place, result.Plain}
	r.page = append(r.page, n)
	if n.plain == 0 && (r.own || r.stamp.Witnessed || result.Err != nil) && (!shared || !result.Unfinished()) {
		r.others = append(r.others, other{n, *result, r.own && !shared})
	}
}

// AppendUnfinished adds the results that need a [state.Handover], before Publish.
func (r *Recorder) AppendUnfinished(results []state.Result) []state.Result {
	for i := range r.others {
		if result := &r.others[i].result; result.Unfinished() {
			results = append(results, *result)
		}
	}
	return results
}

// Publish ends a batch of entries, whose last has this index and term. It must come before anybody else gets their results.
func (r *Recorder) Publish(ctx context.Context, index, term uint64) {
	r.enter(index, term)
	var unread []other
	for _, o := range r.others {
		switch {
		case o.own:
		case o.result.BeganJob():
			r.read(ctx, []other{o})
		case o.result.Unfinished():
			unread = append(unread, o)
		default:
			r.keep(o.index, o.result)
		}
	}
	if len(unread) > 0 {
		r.read(ctx, unread)
	}
	r.Begin()
}

func (r *Recorder) enter(index, term uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index, r.term = index, term
	if m := r.marker; m.Term > r.closed.Term || m.Term == r.closed.Term && m.After > r.closed.After {
		r.closed = m
	}
	r.notes.add(r.page)
	var a *Attempt
	for i, n := range r.page {
		if i == 0 || n.batch != r.page[i-1].batch {
			a = r.attempts[n.batch]
		}
		if a != nil {
			a.meet(n)
		}
	}
	for _, o := range r.others {
		if a := r.attempts[o.batch]; o.own && a != nil {
			a.setResult(o.place, o.result)
		} else if o.own {
			o.result.Discard()
		}
	}
}

// read finishes witnessed results away from the applier, and keeps those that are not too large.
func (r *Recorder) read(ctx context.Context, unfinished []other) {
	if r.reading.Add(1) > mostReading {
		r.reading.Add(-1)
		for _, o := range unfinished {
			o.result.Discard()
		}
		return
	}
	go func() {
		defer r.reading.Add(-1)
		for _, o := range unfinished {
			result := o.result.AwaitJob(ctx).FinishWithin(ctx, int(memory.Budget(resultsBytes)/largestResultShare))
			if result.Discard(); result.Index != 0 {
				r.keep(o.index, result)
			}
		}
	}()
}
