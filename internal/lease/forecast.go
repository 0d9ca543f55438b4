package lease

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/apply"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// applyPatience is how long keep-alives wait for the applier before their answers
// are forecast, and the time between forecasts. Two fit in a lease's slack.
const applyPatience = 200 * time.Millisecond

// followersBacklog is the most entries that a follower reads ahead of its applier.
// A leader's backlog is bounded by its window of writes.
const followersBacklog = 1 << 16

// ForecastOptions connects a Forecaster to its replica.
type ForecastOptions struct {
	Pin func() *backend.View
	// LogEnd returns the index of the log's last entry, and the term in which this
	// replica leads, or zero if it does not.
	LogEnd func() (index, term uint64)
	// Committed returns some of the committed entries from an index on, or none if there are none.
	Committed func(from uint64) ([]*raftpb.Entry, error)
	// Renewed is told a lease's TTL in seconds before any client is.
	Renewed func(id, ttl int64)
}

// A Forecaster answers keep-alives that are committed while this member's applier
// is busy with something before them, such as a huge delete. Their leases are safe
// already, but a client that hears nothing for a TTL gives its lease up.
type Forecaster struct {
	opts ForecastOptions
	wake wait.Signal

	mu      sync.Mutex
	waiting []*forecast // oldest first

	// scanning guards the backlog, which has the entries after trimmed, up to scanned.
	scanning         sync.Mutex
	backlog          state.Backlog
	trimmed, scanned uint64
}

// A forecast waits for a command to be committed after an index, and in one term.
// An equal command elsewhere in the log may have been applied before this one's clients asked.
type forecast struct {
	command     state.Command
	after, term uint64
	unique      bool // no other command is equal, so any index and term will do
	since       time.Time
	answer      chan<- state.Result
}

// NewForecaster returns a Forecaster, which answers while Run runs.
func NewForecaster(opts ForecastOptions) *Forecaster {
	return &Forecaster{opts: opts, wake: wait.NewSignal()}
}

// Commit puts a command made by [state.KeepAlives] through the log with commit.
// It returns commit's result, or a forecast of it if that comes first.
func (f *Forecaster) Commit(command state.Command, commit func() state.Result) state.Result {
	mine := &forecast{command: command}
	mine.after, mine.term = f.opts.LogEnd()
	return f.race(mine, commit)
}

// Renew is Commit for cluster version 1, where a follower makes entries too. Its log
// may be behind, so it adds a lease that does not exist, to know its entry from all others.
func (f *Forecaster) Renew(w state.AuthMode, ids []int64, commit func(state.Command) state.Result) state.Result {
	command := state.Renew(w, append(slices.Clip(ids), ^rand.Int64()))
	result := f.race(&forecast{command: command, unique: true}, func() state.Result { return commit(command) })
	result.TTLs = result.TTLs[:min(len(result.TTLs), len(ids))]
	return result
}

// Permits reports whether a keep-alive is sure to be allowed in some committed state at or after an index.
func (f *Forecaster) Permits(index uint64, k state.KeepAlive) bool {
	f.scanning.Lock()
	defer f.scanning.Unlock()
	view := f.opts.Pin()
	defer view.Release()
	if f.scanPast(view); f.scanned < index {
		return false
	}
	ttls, _ := f.backlog.Foresee(view, []state.KeepAlive{k})
	return ttls != nil && ttls[0] != state.Unsettled
}

func (f *Forecaster) race(mine *forecast, commit func() state.Result) state.Result {
	answer := make(chan state.Result, 2)
	mine.since, mine.answer = time.Now(), answer
	f.mu.Lock()
	f.waiting = append(f.waiting, mine)
	f.mu.Unlock()
	f.wake.Raise()
	defer f.take(func(w *forecast) bool { return w == mine })
	go func() { answer <- commit() }()
	return <-answer
}

// take removes and returns the first forecast that matches, if any does.
func (f *Forecaster) take(matches func(*forecast) bool) *forecast {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.waiting, matches)
	if i < 0 {
		return nil
	}
	w := f.waiting[i]
	f.waiting = slices.Delete(f.waiting, i, i+1)
	return w
}

// Run makes forecasts until ctx ends.
func (f *Forecaster) Run(ctx context.Context) {
	for {
		switch oldest, found := f.oldest(); {
		case !found:
			select {
			case <-f.wake:
			case <-ctx.Done():
				return
			}
		case time.Since(oldest) < applyPatience:
			if !wait.Sleep(ctx, applyPatience-time.Since(oldest)) {
				return
			}
		default:
			f.scan()
			if !wait.Sleep(ctx, applyPatience) {
				return
			}
		}
	}
}

func (f *Forecaster) oldest() (since time.Time, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting) == 0 {
		return since, false
	}
	return f.waiting[0].since, true
}

func (f *Forecaster) scan() {
	f.scanning.Lock()
	defer f.scanning.Unlock()
	view := f.opts.Pin()
	defer view.Release()
	f.scanPast(view)
}

// scanPast reads the entries that have been committed since the last scan and are not
// in the view. After an error the keep-alives wait for the applier, which meets it too.
func (f *Forecaster) scanPast(view *backend.View) {
	applied := view.Mark().Index
	if applied != f.trimmed {
		f.backlog.Trim(applied)
	}
	_, term := f.opts.LogEnd()
	for f.trimmed, f.scanned = applied, max(f.scanned, applied); term != 0 || f.scanned < applied+followersBacklog; {
		entries, err := f.opts.Committed(f.scanned + 1)
		if err != nil || len(entries) == 0 {
			return
		}
		for _, e := range entries {
			f.scanned = e.GetIndex()
			if f.backlog.Add(view, f.scanned, apply.FromLog(e).Command) != nil {
				f.backlog, f.scanned = state.Backlog{}, 0
				return
			}
			f.answer(view, e)
		}
	}
}

// answer gives a forecast to whoever waits for this entry.
func (f *Forecaster) answer(view *backend.View, e *raftpb.Entry) {
	w := f.take(func(w *forecast) bool {
		return (w.unique || e.GetIndex() > w.after && e.GetTerm() == w.term) && bytes.Equal(e.GetData(), w.command)
	})
	if w == nil {
		return
	}
	all, _ := w.command.KeepAlives() // it was made here
	if ttls, _ := f.backlog.Foresee(view, all); ttls != nil {
		for i, ttl := range ttls {
			if ttl > 0 {
				f.opts.Renewed(all[i].ID, ttl)
			}
		}
		w.answer <- state.Result{TTLs: ttls, Revision: view.Mark().Revision}
	}
}
