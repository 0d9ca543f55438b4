package archive

// This file replays an archive from end to end, for a reader who wants each change and not only the last state.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Walk replays all the changes of an archive that follow a base, one leg after another.
// It holds a few files in memory at a time, and keeps the store's state on a disk.
type Walk struct {
	Source Source
	// Scratch is a directory with room for the store.
	Scratch string
	// Early reports whether nothing up to a point is wanted, and Late whether nothing after it is.
	Early, Late func(Point) bool
	// Times are those that Early and Late go by, if any.
	Times []time.Time
	// Follow must apply what each call of [Leg.Replay] gives it. If it fails, so does the walk.
	Follow   func(ctx context.Context, leg *Leg) error
	Progress *Progress
}

// A Leg is a base and the changes that follow it with no entry missing.
type Leg struct {
	// Backend has the base's state.
	Backend *backend.Handle

	walk    *Walk
	reading *reading
	chain   chain
	reached Point
	// from is where the replay last went on after a gap, and spans are the parts before that.
	from  Point
	spans []Span
}

// Walked says how far a walk got.
type Walked struct {
	// Legs are in the order of their replay. Changes are missing between any two, or else they are of two histories.
	Legs []Span
	// Damaged says what is wrong with each file that had to be left out.
	Damaged []string
}

// RequireOneClusterAtATime fails if two of the legs' clusters ran side by side.
func (w Walked) RequireOneClusterAtATime() error {
	for i, leg := range w.Legs {
		for _, other := range w.Legs[:i] {
			if leg.Cluster != other.Cluster && leg.From.Time.Before(other.To.Time) && other.From.Time.Before(leg.To.Time) {
				return fmt.Errorf("the list has the changes of two clusters that ran at the same time, %s and %s: "+
					"search a directory with only one's files", other.Cluster, leg.Cluster)
			}
		}
	}
	return nil
}

// Run walks. It goes on from the next base after a gap or a damaged file.
func (w *Walk) Run(ctx context.Context) (walked Walked, _ error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	r, err := read(ctx, giveUp, w.Source, w.Progress)
	if err != nil {
		return walked, fmt.Errorf("cannot read %s: %w", w.Source, err)
	}
	if err := w.requireClearTimes(ctx, r); err != nil {
		return walked, fmt.Errorf("cannot search %s: %w", w.Source, err)
	}
	reached, bases := map[eraID]uint64{}, r.files.bases()
	for _, base := range bases {
		if w.Late(base.end) || w.passesOver(bases, base) {
			continue
		}
		index, begun := reached[base.eraID()]
		if begun && base.end.Index < index {
			continue
		}
		leg := &Leg{walk: w, reading: r, chain: r.intact().chainFrom(base, w.endsLate), reached: base.end, from: base.end}
		if end := leg.chain.end(); begun && end.Index <= index || w.Early(end) {
			continue
		}
		if err := leg.run(ctx); err != nil {
			return walked, fmt.Errorf("cannot replay %s: %w", w.Source, err)
		}
		if r.faults[base] != nil {
			continue
		}
		reached[base.eraID()] = leg.reached.Index
		leg.endSpan(leg.reached)
		walked.Legs = append(walked.Legs, leg.spans...)
	}
	walked.Damaged = r.damage()
	return walked, nil
}

// requireClearTimes refuses the times that name no single state.
func (w *Walk) requireClearTimes(ctx context.Context, r *reading) error {
	for _, when := range w.Times {
		if links, reaches := r.files.cover(Target{time: when}); reaches {
			if err := r.requireOneState(ctx, when, links); err != nil {
				return err
			}
		}
	}
	return nil
}

// passesOver reports whether a later base is early enough to start from.
func (w *Walk) passesOver(bases catalog, base file) bool {
	latest, found := bases.last(func(f file) bool { return f.sameEra(base) && w.Early(f.end) })
	return found && latest.end.Index > base.end.Index
}

func (w *Walk) endsLate(c chain) bool { return w.Late(c.end()) }

func (l *Leg) endSpan(at Point) {
	span := spanOf(l.chain[0], at)
	span.From = l.from
	l.spans = append(l.spans, span)
}

// run notes a faulty file, and fails for anything else.
func (l *Leg) run(ctx context.Context) error {
	r, base := l.reading, l.chain[0]
	l.walk.Progress.begin("copying the base", 0)
	path, err := r.local(ctx, base)
	if err != nil {
		r.faults[base] = err
		return context.Cause(ctx)
	}
	defer r.source.Release(base.name())
	dir, err := os.MkdirTemp(l.walk.Scratch, "swapline-state-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	err = backup.Visit(ctx, path, dir, func(ctx context.Context, h *backend.Handle) error {
		r.source.Release(base.name())
		if !standsAt(h, base.end) {
			r.faults[base] = errMisnamed
			return nil
		}
		l.Backend = h
		return l.walk.Follow(ctx, l)
	})
	if errors.Is(err, backup.ErrUnreadable) {
		r.faults[base] = err
		return context.Cause(ctx)
	}
	return err
}

// Replay passes take the leg's entries in order, with a time by which the archiving replica had seen them.
// take must have applied them to the Backend when it returns. An entry that skips revisions comes by itself.
func (l *Leg) Replay(ctx context.Context, take func(entries []apply.Entry, seen time.Time) error) error {
	r := l.reading
	r.progress.begin("replaying", len(l.chain)-1)
	var before time.Time
	for f := range r.load(ctx, l.chain[1:]) {
		if f.fault == nil {
			follows, err := f.follows(l.Backend)
			if err != nil {
				return err
			}
			if !follows {
				f.fault = errForeign
			}
		}
		if f.fault != nil {
			r.faults[f.file] = f.fault
			break
		}
		for _, s := range f.stretches {
			if setBack(before, s.point.Time) { // the clock was behind for a moment, and the name is no earlier than the truth
				s.point.Time = f.end.Time
			}
			if err := l.replayStretch(s, take); err != nil {
				return err
			}
		}
		before = f.end.Time
		if f.end.Time.After(l.reached.Time) {
			l.reached.Time = f.end.Time
		}
		r.progress.done.Add(1)
	}
	return context.Cause(ctx)
}

func (l *Leg) replayStretch(s stretch, take func([]apply.Entry, time.Time) error) error {
	entries := s.between(l.reached.Index, l.chain.end().Index)
	if len(entries) == 0 {
		return nil
	}
	for len(entries) > 0 {
		skipAt, count := slices.IndexFunc(entries, skipsRevisions), len(entries)
		if skipAt >= 0 {
			count = max(skipAt, 1)
		}
		if err := take(entries[:count], s.point.Time); err != nil {
			return err
		}
		before, mark := l.reached, l.Backend.Mark()
		entries, l.reached = entries[count:], Point{s.point.Time, mark.Index, mark.Revision}
		if skipAt == 0 && mark.Revision > before.Revision {
			l.endSpan(before)
			l.from = l.reached
		}
	}
	if s.noted && !standsAt(l.Backend, s.point) {
		return fmt.Errorf("its changes lead to revision %d, where the replica had %v: report this",
			l.reached.Revision, s.point)
	}
	return nil
}

func skipsRevisions(e apply.Entry) bool {
	_, skipping := e.Command.MirrorShows()
	return skipping
}
