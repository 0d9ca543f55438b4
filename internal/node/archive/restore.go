package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// errStartAgain ends a replay that has gone too far, or met a file that it cannot use. It knows better next time.
var errStartAgain = errors.New("the replay must start again")

// Restore is [backup.Restore] for an archive, which it only reads. It returns the point that it reached:
// the target, or the last before it that the store ever stood at.
func Restore(ctx context.Context, dir, dataDir string, t Target, opts backup.Options, progress *Progress) (Point, error) {
	p := &replay{lastIndex: math.MaxUint64, lastRevision: cmp.Or(t.revision, math.MaxInt64)}
	opts.Advance = p.run
	err := backup.Claim(ctx, dataDir, func(site backup.Site) (err error) {
		if p.reading, err = read(dir, progress); err != nil {
			return err
		}
		for _, f := range p.files {
			opts.SeenRevision = max(opts.SeenRevision, f.end.Revision)
		}
		for {
			if err := p.choose(ctx, t); err != nil {
				return err
			}
			progress.begin("copying the base", 0)
			if _, err := site.Restore(ctx, filepath.Join(dir, p.chain[0].name()), opts); !errors.Is(err, errStartAgain) {
				return err
			}
		}
	})
	if err != nil {
		return Point{}, fmt.Errorf("cannot restore %s: %w", dir, err)
	}
	return p.reached, nil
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
		p.lastIndex, err = p.indexAt(t)
	} else if t.through.kind != "" {
		p.lastIndex = t.through.end.Index
	}
	return cmp.Or(err, p.requireClear(t, p.chain))
}

// indexAt returns the index of the last point that is no later than the target.
func (p *replay) indexAt(t Target) (uint64, error) {
	base := p.chain[0].end.Index
	for _, f := range slices.Backward(p.chain[1:]) {
		content, err := readChanges(p.dir, f)
		if err != nil {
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

// A loaded file is ready to be applied.
type loaded struct {
	file
	*changes
}

func (p *replay) run(ctx context.Context, h *backend.Handle) error {
	p.backend, p.applier = h, apply.New(h, func(backend.Reader) error { return nil }) // a replica notes the version when it opens the file
	if p.reached = p.chain[0].end; !p.stands(p.reached) {
		p.faults[p.chain[0]] = damaged("it does not hold what its name says")
		return errStartAgain
	}
	p.progress.begin("replaying", len(p.chain)-1)
	running, stop := context.WithCancel(ctx)
	defer stop()
	tasks, running := errgroup.WithContext(running)
	ahead := make(chan loaded, 1)
	tasks.Go(func() error { return p.applier.Run(running, apply.Unobserved{}) })
	tasks.Go(func() error { return p.readAhead(running, ahead) })
	tasks.Go(func() error {
		for f := range ahead {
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

func (p *replay) readAhead(ctx context.Context, to chan<- loaded) error {
	defer close(to)
	for _, f := range p.chain[1:] {
		content, err := readChanges(p.dir, f)
		if err != nil {
			return fmt.Errorf("%s: %w", f.name(), err)
		}
		select {
		case to <- loaded{f, content}:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (p *replay) done() bool {
	return p.reached.Index >= p.lastIndex || p.reached.Revision >= p.lastRevision
}

func (p *replay) applyFile(ctx context.Context, f loaded) error {
	view := p.backend.Pin()
	own, err := state.Epochs(view)
	if view.Release(); err != nil {
		return err
	}
	if epoch.Compare(own, f.historyAt(own.Last)) != epoch.Equal {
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
	entries := make([]apply.Entry, 0, len(s.entries))
	for _, e := range s.entries {
		if p.reached.Index < e.GetIndex() && e.GetIndex() <= p.lastIndex {
			entries = append(entries, apply.FromLog(e))
		}
	}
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
	if s.noted && s.point.Index == p.reached.Index && !p.stands(s.point) {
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

func (p *replay) stands(at Point) bool {
	mark := p.mark()
	return mark.Index == at.Index && mark.Revision == at.Revision
}
