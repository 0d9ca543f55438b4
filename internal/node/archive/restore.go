package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// errStartAgain ends a replay that has gone too far, or met a file that it cannot use. It knows better next time.
var errStartAgain = errors.New("the replay must start again")

// Restored says what a restore has reached.
type Restored struct {
	Point
	// Cluster is the one that had this state.
	Cluster uint64
}

// Restore is [backup.Restore] for an archive, which it only reads. It returns the point that it reached:
// the target, or the last before it that the store ever stood at.
func Restore(
	ctx context.Context, from Source, dataDir string, t Target, opts backup.Options, progress *Progress,
) (Restored, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	p := &replay{lastIndex: math.MaxUint64, lastRevision: cmp.Or(t.revision, math.MaxInt64)}
	opts.Advance = p.run
	err := backup.Claim(ctx, dataDir, func(site backup.Site) (err error) {
		p.reading, err = read(ctx, giveUp, from, progress)
		if err != nil {
			return err
		}
		for _, f := range p.files {
			opts.SeenRevision = max(opts.SeenRevision, f.end.Revision)
		}
		if t.cluster != 0 {
			if err := p.keepTo(t.cluster); err != nil {
				return err
			}
		}
		for {
			if err := p.choose(ctx, t.In(0)); err != nil {
				return err
			}
			progress.begin("copying the base", 0)
			base, err := p.local(ctx, p.chain[0])
			if err != nil {
				return err
			}
			if _, err := site.Restore(ctx, base, opts); !errors.Is(err, errStartAgain) {
				return err
			}
		}
	})
	if err != nil {
		return Restored{}, fmt.Errorf("cannot restore %s: %w", from, err)
	}
	return Restored{p.reached, p.chain[0].cluster}, nil
}

// A replay applies a chain's changes to its base.
type replay struct {
	*reading
	chain chain
	// It stops at the first of these.
	lastIndex    uint64
	lastRevision int64

	backend *backend.Handle
	applier *apply.Applier
	reached Point
}

func (p *replay) choose(ctx context.Context, t Target) (err error) {
	if p.chain != nil && p.chain[0].end.Index > p.lastIndex { // the base has begun a job that goes too far
		p.faults[p.chain[0]] = errors.New("it was taken during a large write that made a later revision")
	}
	if p.chain, err = p.plan(ctx, t); err != nil {
		return err
	}
	if !t.time.IsZero() {
		p.lastIndex, err = p.indexAt(ctx, t)
	} else if t.through.kind != "" {
		p.lastIndex = t.through.end.Index
	}
	return cmp.Or(err, p.requireClear(ctx, t, p.chain), context.Cause(ctx))
}

// indexAt returns the index of the last point that is no later than the target.
func (p *replay) indexAt(ctx context.Context, t Target) (uint64, error) {
	base := p.chain[0].end.Index
	for i, f := range slices.Backward(p.chain[1:]) {
		content, err := p.changes(ctx, f)
		if err != nil {
			return 0, err
		}
		if err := content.requireSoundTime(p.files, p.chain, i+1, t.time); err != nil {
			return 0, err
		}
		for _, s := range slices.Backward(content.stretches) {
			if s.noted && t.compare(s.point) <= 0 {
				return max(s.point.Index, base), nil
			}
		}
	}
	return base, nil
}

func (p *replay) run(ctx context.Context, h *backend.Handle) error {
	p.backend, p.applier = h, apply.New(h, func(backend.Reader) error { return nil }) // a replica notes the version when it opens the file
	p.reached = p.chain[0].end
	if !standsAt(h, p.reached) {
		p.faults[p.chain[0]] = errMisnamed
		return errStartAgain
	}
	p.progress.begin("replaying", len(p.chain)-1)
	running, stop := context.WithCancel(ctx)
	defer stop()
	tasks, running := errgroup.WithContext(running)
	tasks.Go(func() error { return p.applier.Run(running, apply.Unobserved{}) })
	tasks.Go(func() error {
		for f := range p.load(running, p.chain[1:]) {
			if p.done() {
				break
			} else if err := p.applyFile(running, f); err != nil {
				return err
			}
		}
		stop()
		return nil
	})
	if err := cmp.Or(tasks.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	p.progress.begin("finishing", 0)
	return p.finishJob(ctx)
}

func (p *replay) done() bool {
	return p.reached.Index >= p.lastIndex || p.reached.Revision >= p.lastRevision
}

func (p *replay) applyFile(ctx context.Context, f loaded) error {
	if f.fault != nil {
		return fmt.Errorf("%s: %w", f.name(), f.fault)
	}
	follows, err := f.follows(p.backend)
	if err != nil {
		return err
	}
	if !follows {
		p.faults[f.file] = errForeign
		return errStartAgain
	}
	for _, s := range f.stretches {
		if err := p.applyStretch(ctx, s); err != nil || p.done() {
			return err
		}
	}
	p.progress.done.Add(1)
	return nil
}

// applyStretch goes an entry at a time where the wanted revision may lie.
func (p *replay) applyStretch(ctx context.Context, s stretch) error {
	entries := s.between(p.reached.Index, p.lastIndex)
	step := len(entries)
	if p.lastRevision != math.MaxInt64 && (!s.noted || s.point.Revision >= p.lastRevision) {
		step = 1
	}
	for ; len(entries) > 0 && !p.done(); entries = entries[step:] {
		if part := entries[0].Command.MirroredThrough(p.lastRevision); part != nil {
			entries[0].Command, s.noted = part, false // the point is of the whole entry
		}
		applied := make(chan struct{})
		p.applier.Enqueue(entries[:step], func([]state.Member) { close(applied) })
		select {
		case <-applied:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		mark := p.mark()
		if mark.Revision > p.lastRevision { // one entry has made several, as the expiry of several leases does
			p.lastIndex = p.reached.Index
			return errStartAgain
		}
		p.reached = Point{s.point.Time, mark.Index, mark.Revision}
	}
	if s.noted && s.point.Index == p.reached.Index && !standsAt(p.backend, s.point) {
		return fmt.Errorf("its changes lead to revision %d, where the replica had %v: restore an earlier point, and report this", p.reached.Revision, s.point)
	}
	return nil
}

// finishJob applies the rest of a large write that is under way. If that passes the wanted revision, the write must not begin.
func (p *replay) finishJob(ctx context.Context) error {
	view := p.backend.Pin()
	job, err := state.JobIn(view)
	if view.Release(); job == 0 || err != nil {
		return err
	}
	if err := backup.FinishJob(ctx, p.backend); err != nil {
		return err
	}
	if p.reached.Revision = p.mark().Revision; p.reached.Revision > p.lastRevision {
		p.lastIndex = job - 1
		return errStartAgain
	}
	return nil
}

func (p *replay) mark() backend.Mark { return p.backend.Mark() }
