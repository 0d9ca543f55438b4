package backup

import (
	"context"
	"errors"
	"log/slog"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/backend"
	"github.com/swapline/swapline/internal/state"
)

// Options say how to restore. Every member of a cluster must use the same.
type Options struct {
	// SkipHashCheck accepts a file whose final checksum is missing or wrong.
	SkipHashCheck bool
	// BumpRevision raises the revision by this much and compacts there, so that
	// clients never see it go back, and their watches end instead of resuming
	// over a history that has changed.
	BumpRevision uint64
}

// buildState fills dir, which must be new, with one state file.
func (s *source) buildState(ctx context.Context, dir string, opts Options) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	h, err := backend.Open(backend.Options{
		Dir: dir, Quota: s.size, Sweep: state.Sweep, Fail: fail,
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	err = s.read(
		func() error { return s.install(ctx, h) },
		func(f etcdFile) error { return f.importInto(ctx, h, s.digest) })
	if err != nil {
		return err
	}
	if err := bump(h, opts.BumpRevision); err != nil {
		return err
	}
	return h.Flush(ctx)
}

// install takes a backup in as a replica takes a snapshot, verifying every entry.
func (s *source) install(ctx context.Context, h *backend.Handle) error {
	staging, err := h.Stage(s.size)
	if err != nil {
		return err
	}
	defer staging.Discard()
	if err := s.copyTo(ctx, staging); err != nil {
		return err
	}
	staged, err := staging.Finish(ctx)
	if err != nil {
		return err
	}
	defer staged.Discard()
	if err := staged.Commit(); err != nil {
		return err
	}
	h.Install(staged)
	return nil
}

func bump(h *backend.Handle, by uint64) error {
	if by == 0 {
		return nil
	}
	const highest = math.MaxInt64 / 2 // leaves room for every later write
	b := h.Begin()
	mark := b.Mark()
	if by > highest || mark.Revision > highest-int64(by) {
		return errors.New("--bump-revision is too large")
	}
	mark.Revision += int64(by)
	mark.Floor = mark.Revision
	b.SetMark(mark)
	b.Publish()
	return nil
}
