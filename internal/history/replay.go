package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/archive"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// begunEarlier is the cause of a job that was under way in the base, which does not say whose it is.
const begunEarlier state.Cause = "large write begun before the base"

// FromArchive gives out the changes in an archive. It keeps a copy of the store under scratch meanwhile.
func FromArchive(
	ctx context.Context, from archive.Source, scratch string, filter Filter, out Output, progress *archive.Progress,
) (archive.Walked, error) {
	walk := archive.Walk{Source: from, Scratch: scratch, Early: filter.early, Late: filter.late, Progress: progress}
	walk.Times = slices.DeleteFunc([]time.Time{filter.Since.Time, filter.Until.Time}, time.Time.IsZero)
	walk.Follow = func(ctx context.Context, leg *archive.Leg) error {
		return follow(ctx, leg, filter, out)
	}
	return walk.Run(ctx)
}

// A replayer applies one leg of an archive, and gives out what each entry did.
type replayer struct {
	filter  Filter
	out     Output
	backend *backend.Handle
	applier *apply.Applier

	// These describe the state so far.
	revision     int64
	authOn       bool
	authRevision uint64
	// job is the command that began the last job. Its steps make its changes, and have no caller.
	job state.Command

	// authors are those of the run that is being applied, in order.
	authors []author
}

// An author is a command, as the maker of the revisions after the last author's and through its own.
type author struct {
	through int64
	command state.Command
}

func follow(ctx context.Context, leg *archive.Leg, filter Filter, out Output) error {
	r := &replayer{filter: filter, out: out, backend: leg.Backend}
	r.applier = apply.New(leg.Backend, func(backend.Reader) error { return nil })
	if _, err := r.noteState(); err != nil {
		return err
	}
	applying, stop := context.WithCancel(ctx)
	defer stop()
	tasks, applying := errgroup.WithContext(applying)
	tasks.Go(func() error { return r.applier.Run(applying, apply.Unobserved{}) })
	tasks.Go(func() error {
		defer stop()
		return leg.Replay(applying, func(entries []apply.Entry, seen time.Time) error {
			return r.take(applying, entries, seen)
		})
	})
	return tasks.Wait()
}

// noteState reports whether users or rights have changed since the last call.
func (r *replayer) noteState() (accountsChanged bool, err error) {
	view := r.backend.Pin()
	defer view.Release()
	wasOn, before := r.authOn, r.authRevision
	r.revision = view.Mark().Revision
	r.authOn, r.authRevision, err = auth.Status(view)
	return r.authOn != wasOn || r.authRevision != before, err
}

// take applies entries in runs, and reads each run's changes from the state that it leaves.
func (r *replayer) take(ctx context.Context, entries []apply.Entry, seen time.Time) error {
	for len(entries) > 0 {
		run := entries[:runLength(entries)]
		entries = entries[len(run):]
		if err := r.apply(ctx, run); err != nil {
			return err
		}
		if err := r.giveKeys(seen); err != nil {
			return err
		}
		if err := r.giveAccounts(run[0].Command, seen); err != nil {
			return err
		}
	}
	return nil
}

// runLength ends a run before a compaction, which would remove its changes before they are read.
// A command that may change accounts is a run by itself, so that the state shows whether it did. So is a job's step.
func runLength(entries []apply.Entry) int {
	alone := func(c state.Command) bool { return c.ChangesAccounts() || c.IsStep() }
	if alone(entries[0].Command) {
		return 1
	}
	rest := slices.IndexFunc(entries[1:], func(e apply.Entry) bool { return e.Command.Compacts() || alone(e.Command) })
	if rest < 0 {
		return len(entries)
	}
	return 1 + rest
}

// apply returns once a run has been applied, with its authors noted.
func (r *replayer) apply(ctx context.Context, run []apply.Entry) error {
	r.authors = r.authors[:0]
	first, revision := run[0].Index, r.revision
	note := func(result state.Result) {
		command := run[result.Index-first].Command
		switch {
		case result.BeganJob():
			r.job = slices.Clone(command)
		case command.IsStep():
			command = r.job
		}
		if _, skipping := command.MirrorShows(); result.Revision > revision && !skipping { // which ends a gap
			revision = result.Revision
			r.authors = append(r.authors, author{revision, command})
		}
		result.Discard()
	}
	for i := range run {
		run[i].Done = note
	}
	applied := make(chan struct{})
	r.applier.Enqueue(run, func([]state.Member) { close(applied) })
	select {
	case <-applied:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// signed returns a change that says only who made it, and when. Without a command, it is of the base's job.
func (r *replayer) signed(command state.Command, seen time.Time) Change {
	if command == nil {
		return Change{Time: seen, Cause: begunEarlier}
	}
	credential, cause := command.Origin()
	return Change{Time: seen, By: auth.CallerOf(credential, r.authOn), Cause: cause}
}

// giveKeys gives out the changes of keys that the last run made.
func (r *replayer) giveKeys(seen time.Time) error {
	if len(r.authors) == 0 {
		return nil
	}
	var given int
	for {
		// A reader who pages through the output can outlast a view. The state stays as it is meanwhile.
		err := r.giveKeysAfter(&given, seen)
		if !errors.Is(err, backend.ErrPinExpired) {
			return err
		}
	}
}

// giveKeysAfter passes over so many of the run's changes under the prefix, and counts on.
func (r *replayer) giveKeysAfter(given *int, seen time.Time) error {
	view := r.backend.Pin()
	defer view.Release()
	mark, authors, skipped := view.Mark(), r.authors, *given
	var failure error
	err := state.History(view, max(r.revision+1, mark.Floor), mark.Revision+1, func(e state.Event) bool {
		if !r.filter.hasKey(e.Kv.Key) {
			return true
		}
		if skipped > 0 {
			skipped--
			return true
		}
		for authors[0].through < e.Kv.ModRevision {
			authors = authors[1:]
		}
		failure = r.giveKey(view, e, r.signed(authors[0].command, seen))
		if failure == nil {
			*given++
		}
		return failure == nil
	})
	return cmp.Or(failure, err)
}

func (r *replayer) giveKey(view backend.Reader, e state.Event, change Change) error {
	change.Revision = e.Kv.ModRevision
	if !r.filter.admits(&change) {
		return nil
	}
	previous, err := state.Previous(view, e)
	if err != nil {
		return err
	}
	change.describe(e.Event, previous)
	return r.out(&change)
}

// giveAccounts gives out the change of users or rights that a run's only command made, if it made one.
func (r *replayer) giveAccounts(command state.Command, seen time.Time) error {
	if command.IsStep() {
		command = r.job
	}
	change := r.signed(command, seen) // by the rules from before it
	changed, err := r.noteState()
	change.Revision = r.revision
	if err != nil || !changed || !r.filter.Accounts || !r.filter.admits(&change) {
		return err
	}
	change.describeAccounts(command)
	return r.out(&change)
}
