package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/apply"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/backup"
)

// errOvershot reports an entry that made the wanted revision and later ones too, as the expiry of several leases does.
var errOvershot = errors.New("one entry went past the revision")

// Restore is [backup.Restore] for an archive, which it only reads. It returns the point that it reached:
// the target, or the last before it that the store ever stood at.
func Restore(ctx context.Context, dir, dataDir string, t Target, opts backup.Options) (Point, error) {
	p, err := newReplay(ctx, dir, t)
	if err != nil {
		return Point{}, fmt.Errorf("cannot restore %s: %w", dir, err)
	}
	opts.Checked, opts.Advance = true, p.run
	for {
		if _, err := backup.Restore(ctx, filepath.Join(dir, p.chain[0].name()), dataDir, opts); !errors.Is(err, errOvershot) {
			return p.reached, err
		}
	}
}

// A replay applies a chain's changes to its base.
type replay struct {
	dir   string
	chain chain
	// It stops at the first of these.
	lastIndex    uint64
	lastRevision int64

	backend *backend.Handle
	applier *apply.Applier
	reached Point
}

func newReplay(ctx context.Context, dir string, t Target) (*replay, error) {
	r, err := read(dir)
	if err != nil {
		return nil, err
	}
	p := &replay{dir: dir, lastIndex: math.MaxUint64, lastRevision: math.MaxInt64}
	if p.chain, err = r.plan(ctx, t); err != nil {
		return nil, err
	}
	if t.revision != 0 {
		p.lastRevision = t.revision
	} else if !t.time.IsZero() {
		p.lastIndex, err = p.indexAt(t)
	}
	return p, err
}

// indexAt returns the index of the last point that is no later than the target.
func (p *replay) indexAt(t Target) (uint64, error) {
	base := p.chain[0].end.Index
	for _, f := range slices.Backward(p.chain[1:]) {
		stretches, err := readChanges(p.dir, f)
		if err != nil {
			return 0, err
		}
		for _, s := range slices.Backward(stretches) {
			if s.noted && t.compare(s.point) <= 0 {
				return max(s.point.Index, base), nil
			}
		}
	}
	return base, nil
}

func (p *replay) run(ctx context.Context, h *backend.Handle) error {
	p.backend, p.applier = h, apply.New(h, func(compat.Version) error { return nil }) // a replica notes the version when it opens the file
	if p.reached = p.chain[0].end; !p.stands(p.reached) {
		return damaged("it does not hold what its name says")
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	tasks, running := errgroup.WithContext(running)
	ahead := make(chan []stretch, 1)
	tasks.Go(func() error { return p.applier.Run(running, apply.Unobserved{}) })
	tasks.Go(func() error { return p.readAhead(running, ahead) })
	tasks.Go(func() error {
		defer stop()
		for stretches := range ahead {
			for _, s := range stretches {
				if err := p.applyStretch(running, s); err != nil || p.done() {
					return err
				}
			}
		}
		return nil
	})
	return errors.Join(tasks.Wait(), context.Cause(ctx))
}

func (p *replay) readAhead(ctx context.Context, to chan<- []stretch) error {
	defer close(to)
	for _, f := range p.chain[1:] {
		stretches, err := readChanges(p.dir, f)
		if err != nil {
			return fmt.Errorf("%s: %w", f.name(), err)
		}
		select {
		case to <- stretches:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (p *replay) done() bool {
	return p.reached.Index >= p.lastIndex || p.reached.Revision >= p.lastRevision
}

// applyStretch goes an entry at a time where the wanted revision may lie.
func (p *replay) applyStretch(ctx context.Context, s stretch) error {
	entries := slices.DeleteFunc(s.entries, func(e apply.Entry) bool { return e.Index <= p.reached.Index || e.Index > p.lastIndex })
	step := len(entries)
	if p.lastRevision != math.MaxInt64 && (!s.noted || s.point.Revision >= p.lastRevision) {
		step = 1
	}
	for ; len(entries) > 0 && !p.done(); entries = entries[step:] {
		applied := make(chan struct{})
		p.applier.Enqueue(entries[:step], func([]state.Member) { close(applied) })
		select {
		case <-applied:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		mark := p.mark()
		if mark.Revision > p.lastRevision {
			p.lastIndex = p.reached.Index
			return errOvershot
		}
		p.reached = Point{s.point.Time, mark.Index, mark.Revision}
	}
	if s.noted && s.point.Index == p.reached.Index && !p.stands(s.point) {
		return fmt.Errorf("its changes lead to revision %d, where the replica had %v: restore an earlier point, and report this", p.reached.Revision, s.point)
	}
	return nil
}

func (p *replay) mark() backend.Mark {
	view := p.backend.Pin()
	defer view.Release()
	return view.Mark()
}

func (p *replay) stands(at Point) bool {
	mark := p.mark()
	return mark.Index == at.Index && mark.Revision == at.Revision
}
