package lease

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// applyPatience is how long keep-alives wait for the applier before their answers
	// are forecast. Two fit in a lease's slack.
	applyPatience = 200 * time.Millisecond
	// scanPause is the time between forecasts, for as long as the applier is that late.
	scanPause = 5 * time.Millisecond
)

// ForecastOptions connects a Forecaster to its replica.
type ForecastOptions struct {
	Pin func() *backend.View
	// LogEnd returns the index of the log's last entry, and the term in which this
	// replica leads, or zero if it does not.
	LogEnd func() (index, term uint64)
	// Committed returns some of the committed entries from an index on, or none if there are none.
	Committed func(from uint64) ([]*raftpb.Entry, error)
	// Withheld returns [state.Backlog.Withheld] as of now.
	Withheld func() uint64
	// Renewed is told a lease's TTL in seconds before any client is.
	Renewed func(id, ttl int64)
}

// A Forecaster answers keep-alives that are committed while the leader's applier
// is busy with something before them, such as a huge delete. Their leases are safe
// already, but a client that hears nothing for a TTL gives its lease up.
type Forecaster struct {
	opts ForecastOptions
	wake wait.Signal

	mu      sync.Mutex
	waiting []*forecast // oldest first

	// These belong to Run. The backlog has the entries after trimmed, up to scanned.
	backlog          state.Backlog
	trimmed, scanned uint64
	// unapplied are the keep-alives that were forecast. They show how late the applier is.
	unapplied []arrival
}

// An arrival says when the keep-alives at an index came.
type arrival struct {
	index uint64
	at    time.Time
}

// A forecast waits for a command to be committed after an index, and in one term.
// An equal command elsewhere in the log may have been applied before this one's clients asked.
type forecast struct {
	command     state.Command
	after, term uint64
	since       time.Time
	answer      chan<- state.Result
}

// NewForecaster returns a Forecaster, which answers while Run runs.
func NewForecaster(opts ForecastOptions) *Forecaster {
	return &Forecaster{opts: opts, wake: wait.NewSignal()}
}

// Commit puts a command made by [state.KeepAlives] or [state.Renew] through the log with commit.
// It returns commit's result, or a forecast of it if that comes first.
func (f *Forecaster) Commit(command state.Command, commit func() state.Result) state.Result {
	answer := make(chan state.Result, 2)
	mine := &forecast{command: command, since: time.Now(), answer: answer}
	mine.after, mine.term = f.opts.LogEnd()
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
			if !wait.Sleep(ctx, scanPause) {
				return
			}
		}
	}
}

// oldest returns since when keep-alives have waited for the applier, if any wait for an answer.
func (f *Forecaster) oldest() (since time.Time, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting) == 0 {
		return since, false
	}
	if since = f.waiting[0].since; len(f.unapplied) > 0 && f.unapplied[0].at.Before(since) {
		since = f.unapplied[0].at
	}
	return since, true
}

// scan reads the entries that have been committed since the last scan and are not
// applied. After an error the keep-alives wait for the applier, which meets it too.
func (f *Forecaster) scan() {
	view := f.opts.Pin()
	defer view.Release()
	if applied := view.Mark().Index; applied != f.trimmed {
		f.backlog.Trim(applied)
		f.trimmed, f.unapplied = applied, slices.DeleteFunc(f.unapplied, func(a arrival) bool { return a.index <= applied })
	}
	for f.scanned = max(f.scanned, view.Mark().Index); ; {
		entries, err := f.opts.Committed(f.scanned + 1)
		if err != nil || len(entries) == 0 {
			return
		}
		for _, e := range entries {
			f.scanned = e.GetIndex()
			if e.GetType() == raftpb.EntryNormal {
				f.backlog.Add(f.scanned, e.GetData())
				f.answer(view, e)
			}
		}
	}
}

// answer gives a forecast to whoever waits for this entry.
func (f *Forecaster) answer(view *backend.View, e *raftpb.Entry) {
	all, mayBeUnsettled, err := state.Command(e.GetData()).Renewals()
	if err != nil {
		return
	}
	w := f.take(func(w *forecast) bool {
		return e.GetIndex() > w.after && e.GetTerm() == w.term && bytes.Equal(e.GetData(), w.command)
	})
	if w == nil {
		return
	}
	f.unapplied = append(f.unapplied, arrival{e.GetIndex(), w.since})
	f.backlog.Withheld = f.opts.Withheld() // which is asked only after the keep-alives have come
	if ttls, _ := f.backlog.Foresee(view, all); ttls != nil {
		if !mayBeUnsettled && slices.Contains(ttls, state.Unsettled) {
			return
		}
		for i, ttl := range ttls {
			if ttl > 0 {
				f.opts.Renewed(all[i].ID, ttl)
			}
		}
		w.answer <- state.Result{TTLs: ttls, Revision: view.Mark().Revision}
	}
}
