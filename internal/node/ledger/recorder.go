package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/state"
)

// A Recorder is the applier's side of a Ledger. For each entry the applier calls Expect, and then
// Record. What it gathers reaches the ledger with the view that shows it. One goroutine may use it at a time.
type Recorder struct {
	Ledger

	// stamp is the current entry's, if stamped is set, and own says whether an attempt waits for its batch.
	stamp        state.Stamp
	stamped, own bool
	closes       bool
	hasID        bool

	page   []note
	others []other
	marker state.Scope // the last in the page
	// job is the stamped command whose job is running, if any.
	job   *other
	fresh []reply
}

// An other is a result that is not plain.
type other struct {
	note
	result state.Result
	// An own result goes to its attempt, and a shared one to its proposal.
	own, shared bool
}

// Begin forgets a batch of entries that was not published.
func (r *Recorder) Begin() {
	clear(r.others)
	clear(r.fresh)
	r.page, r.others, r.fresh, r.marker = r.page[:0], r.others[:0], r.fresh[:0], state.Scope{}
}

// Expect is shown each command before it is applied, and reports whether the ledger wants its reply.
func (r *Recorder) Expect(command state.Command) (wanted bool) {
	before := r.stamp.Batch
	r.hasID = command.HasID()
	if r.stamp, r.stamped = command.Stamp(); !r.stamped {
		return r.hasID
	}
	if r.closes = command.Closes(); r.stamp.Batch != before {
		r.mu.Lock()
		r.own = r.attempts[r.stamp.Batch] != nil
		r.mu.Unlock()
	}
	return true
}

// Record takes that command's result. If another has a use for it too, it is theirs to finish.
func (r *Recorder) Record(result *state.Result, shared bool) {
	if first, forgotten := result.ForgottenReply(); forgotten {
		r.restoreReply(result, first)
	}
	switch {
	case !r.stamped:
		if r.hasID && result.Unfinished() { // its reply is to outlast a compaction, in case the write comes again
			r.others = append(r.others, other{note: note{index: result.Index}, result: *result, shared: shared})
		}
		return
	case r.closes:
		if r.stamp.Term != r.marker.Term || r.stamp.After > r.marker.After {
			r.marker = r.stamp.Scope
		}
		return
	case result.Err != nil && errors.Is(result.Err, state.ErrBehindJob):
		return // the leader proposes it again
	case result.Err != nil && errors.Is(result.Err, state.ErrOtherValue):
		return // its sender does, whole
	}
	n := note{result.Index, r.stamp.Batch, result.Revision, r.stamp.Place, result.Plain}
	r.page = append(r.page, n)
	if n.plain == 0 {
		r.others = append(r.others, other{n, *result, r.own && !shared, shared})
	}
}

// AppendUnfinished adds the results that need a [state.Handover], before Publish.
func (r *Recorder) AppendUnfinished(results []state.Result) []state.Result {
	for i := range r.others {
		if o := &r.others[i]; o.own && o.result.Unfinished() || !o.shared && o.result.BeganJob() {
			results = append(results, o.result)
		}
	}
	return results
}

// Publish ends a batch of entries, whose last has this index and term. It must come before anybody else gets their results.
func (r *Recorder) Publish(ctx context.Context, index, term uint64) {
	r.followJob(ctx)
	now := time.Now()
	for _, o := range r.others {
		if r.keep(o.note, o.result, now); !o.own && !o.shared {
			o.result.Discard()
		}
	}
	r.enter(index, term, now)
	r.Begin()
}

// followJob holds back the result that begins a job, and puts in its outcome when that comes.
// If a file passes the job's end there is none, and an attempt has to ask a peer.
func (r *Recorder) followJob(ctx context.Context) {
	if i := slices.IndexFunc(r.others, func(o other) bool { return o.result.BeganJob() }); i >= 0 {
		r.job = new(r.others[i])
		r.others = slices.Delete(r.others, i, i+1)
	}
	if job := r.job; job != nil && job.result.JobEnded() {
		if r.job, job.result = nil, job.result.AwaitJob(context.WithoutCancel(ctx)); job.result.Index != 0 {
			r.others = append(r.others, *job)
		}
	}
}

// keep copies what a peer may need of a result.
func (r *Recorder) keep(n note, result state.Result, now time.Time) {
	if result.LeastRecipeBytes() > repliesBytes { // its copying would hold up the applier, only to push out all the others
		return
	}
	kept := reply{index: n.index, batch: n.batch, at: now, recipe: result.Recipe()}
	if kept.recipe == nil {
		var err error
		if kept.encoded, err = result.AppendBinary(make([]byte, 0, usualResultBytes)); err != nil {
			return
		}
	}
	r.fresh = append(r.fresh, kept)
}

// usualResultBytes hold the result of a grant or a deletion.
const usualResultBytes = 48

func (r *Recorder) enter(index, term uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index, r.term = index, term
	if m := r.marker; m.Term > r.closed.Term || m.Term == r.closed.Term && m.After > r.closed.After {
		r.closed = m
	}
	r.notes.add(r.page)
	for _, reply := range r.fresh {
		r.replies.add(reply)
	}
	r.replies.trim(now)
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
