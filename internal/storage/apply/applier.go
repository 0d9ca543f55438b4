// Package apply runs the applier: the one goroutine that changes what a
// replica's reads see. It applies committed entries and publishes swapped-in
// files, in one order, so no entry can land on a file that has been replaced.
package apply

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// Entry is one committed command.
type Entry struct {
	Index, Term uint64
	Command     state.Command
	// Done, if set, gets the result once reads can see it. It must not block.
	Done func(state.Result)
}

// Observer is told of each change, on the applier and before any waiter. It
// must not block.
type Observer interface {
	Applied(view *backend.View, effects state.Effects)
	Swapped()
	// Audited is given the view at exactly the index of an audit marker.
	Audited(view *backend.View)
}

// task is a run of consecutive entries.
type task struct {
	entries []Entry
	// done gets the new membership, or nil if the entries left it alone.
	done func(members []state.Member)
}

type swap struct {
	file *backend.Staged
	done chan struct{}
}

// Applier feeds one backend.
type Applier struct {
	progress
	backend *backend.Handle
	// noteVersion is told of a cluster version before the file holds it.
	noteVersion func(compat.Version) error
	swaps       chan swap
	wake        wait.Signal

	mu    sync.Mutex
	queue []task // bounded by its producers, who wait for done

	turn cores.Turn // restarts when the queue empties
}

// New returns an Applier that continues from what the backend holds.
func New(b *backend.Handle, noteVersion func(compat.Version) error) *Applier {
	a := &Applier{backend: b, noteVersion: noteVersion, swaps: make(chan swap), wake: wait.NewSignal(), turn: cores.Turn{Rank: cores.Upkeep}}
	a.advance(a.mark().Index)
	return a
}

// Enqueue schedules entries, which must follow the ones before. It never
// blocks. done is called on the applier, also if a swap made them needless.
func (a *Applier) Enqueue(entries []Entry, done func(members []state.Member)) {
	a.mu.Lock()
	a.queue = append(a.queue, task{entries, done})
	a.mu.Unlock()
	a.wake.Raise()
}

// Install publishes a committed file, ahead of any queued entries, and
// returns once reads see it.
func (a *Applier) Install(ctx context.Context, file *backend.Staged) error {
	s := swap{file, make(chan struct{})}
	select {
	case a.swaps <- s:
		<-s.done
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Found writes a new cluster's first state. Nothing may have been enqueued.
// Unless revision is zero, the cluster starts there, with no history.
func (a *Applier) Found(cluster uint64, members []state.Member, revision int64, version compat.Version) error {
	b := a.backend.Begin()
	if revision != 0 {
		state.SkipTo(b, revision)
	}
	if err := state.Found(b, cluster, members); err != nil {
		return err
	}
	if err := state.SetClusterVersion(b, version); err != nil {
		return err
	}
	if err := a.noteVersion(version); err != nil {
		return err
	}
	b.Publish()
	a.advance(a.mark().Index)
	return nil
}

// Run applies until ctx ends or the file proves damaged.
func (a *Applier) Run(ctx context.Context, observer Observer) error {
	ready := a.wake
	var room <-chan struct{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case s := <-a.swaps:
			a.backend.Install(s.file)
			observer.Swapped()
			a.advance(a.mark().Index)
			close(s.done)
			if room != nil {
				room = a.backend.Room() // the old file's flush is of no interest now
			}
		case <-ready:
			ready, room = nil, a.backend.Room()
		case <-room:
			ready, room = a.wake, nil
			if err := a.applyNext(observer); err != nil {
				return err
			}
		}
	}
}

func (a *Applier) applyNext(observer Observer) error {
	t, ok := a.pop()
	if !ok {
		return nil
	}
	var members []state.Member
	for entries := a.skipInstalled(t.entries); len(entries) > 0; {
		end := slices.IndexFunc(entries, func(e Entry) bool { return e.Command.IsAudit() }) + 1
		if end == 0 {
			end = len(entries)
		}
		changed, err := a.apply(entries[:end], observer)
		if err != nil {
			return err
		}
		if entries = entries[end:]; changed != nil {
			members = changed
		}
	}
	t.done(members)
	return nil
}

// skipInstalled drops the entries whose effects came with a swapped-in file.
func (a *Applier) skipInstalled(entries []Entry) []Entry {
	for len(entries) > 0 && entries[0].Index <= a.Applied() {
		if done := entries[0].Done; done != nil {
			done(state.Result{Err: rpctypes.ErrGRPCTimeout})
		}
		entries = entries[1:]
	}
	return entries
}

// apply publishes entries as one view, and returns the membership if they changed it.
func (a *Applier) apply(entries []Entry, observer Observer) ([]state.Member, error) {
	if entries[0].Index != a.Applied()+1 {
		panic(fmt.Sprintf("entry %d does not follow applied index %d", entries[0].Index, a.Applied()))
	}
	var (
		effects state.Effects
		results []state.Result
	)
	b := a.backend.Begin()
	for _, e := range entries {
		a.turn.Step()
		result, err := state.Apply(b, e.Index, e.Term, e.Command, e.Done != nil, &effects)
		if err != nil {
			return nil, fmt.Errorf("apply entry %d: %w", e.Index, err)
		}
		if e.Done != nil {
			results = append(results, result)
		}
	}
	if effects.Version != 0 {
		if err := a.noteVersion(effects.Version); err != nil {
			return nil, err
		}
	}
	b.Publish()

	view := a.backend.Pin()
	defer view.Release()
	observer.Applied(view, effects)
	if entries[len(entries)-1].Command.IsAudit() {
		observer.Audited(view)
	}
	a.advance(view.Mark().Index)
	for _, e := range entries {
		if e.Done != nil {
			e.Done(results[0])
			results = results[1:]
		}
	}
	if !effects.MembersChanged {
		return nil, nil
	}
	return state.Members(view)
}

func (a *Applier) pop() (task, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.queue) == 0 {
		return task{}, false
	}
	t := a.queue[0]
	a.queue[0] = task{}
	if a.queue = a.queue[1:]; len(a.queue) > 0 {
		a.wake.Raise()
	} else {
		a.turn = cores.Turn{Rank: cores.Upkeep}
	}
	return t, true
}

func (a *Applier) mark() backend.Mark {
	view := a.backend.Pin()
	defer view.Release()
	return view.Mark()
}
