package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Options say how to restore. Every member of a cluster must use the same.
type Options struct {
	// SkipHashCheck accepts a file whose final checksum is missing or wrong.
	SkipHashCheck bool
	// AllowMissingWrites accepts a storage file that was taken from its log without a seal.
	AllowMissingWrites bool
	// EtcdIsGone accepts a file from before a migration's cut, and makes it a store of its own.
	EtcdIsGone bool
	// By default the founding raises the revision and compacts there, so that
	// clients never see it go back, and their watches end instead of resuming
	// over a history that has changed. BumpRevision raises it by this much first.
	BumpRevision uint64
	// AheadOfClock lets the bump pass the time in microseconds, from which a later restore would start.
	AheadOfClock bool
	// SeenRevision is one that the store is known to have reached.
	SeenRevision int64
	// KeepRevision is for a file that has every write that a client has seen.
	KeepRevision bool
	// HoldLeases is for a copy that is served to be read, where no client renews a lease.
	HoldLeases bool
	// Founders maps each voter's name to its peer URLs. If it is empty, the
	// flags of `swapline serve` say.
	Founders map[string][]string
	// Store, unless it is zero, replaces the store ID in the file.
	Store state.StoreID
	// LastStateOf, if set, is a data directory of etcd for [ConfirmLast].
	LastStateOf string
	// NoteLimits, if set, is told how many quotas, caps and rate limits an export leaves behind.
	NoteLimits func(count int)
	// NoteRise, if set, is told the cluster version of a state that is older than this build, and has no hold.
	NoteRise func(compat.Version)
	// Advance, if set, applies later changes to the file's state.
	Advance func(context.Context, *backend.Handle) error
}

const (
	stepClear  vfs.Step = "restore.clear"
	stepRename vfs.Step = "restore.rename"
	stepSync   vfs.Step = "restore.syncdir"

	lockName = "lock"
)

// longestBumpWait is how long founders may have to wait for the clock to pass a bump. It allows for etcd's usual one of a billion.
const longestBumpWait = 1000 * time.Second

var errBumpAhead = errors.New("--bump-revision would start the cluster ahead of the time in microseconds, and a later restore could then repeat its revisions: " +
	"leave it out, since the time is above every revision of a cluster that never did so, or add --ahead-of-clock")

var errBlank = errors.New("it is the blank file of a replica that had no data yet: use another replica's, or a backup")

// Restore makes a data directory from which a member will found a new cluster,
// out of a backup or a snapshot of etcd. The directory must be empty or missing.
// It returns the mark of the restored state.
func Restore(ctx context.Context, path, dataDir string, opts Options) (mark backend.Mark, err error) {
	err = Claim(ctx, dataDir, func(site Site) (err error) {
		mark, err = site.Restore(ctx, path, opts)
		return err
	})
	if err != nil {
		err = fmt.Errorf("cannot restore %s: %w", path, err)
	}
	return mark, err
}

// A Site is a data directory on which no replica starts until a restore has succeeded.
type Site struct{ dir *datadir.Dir }

// Claim locks and marks a directory, which must be empty or missing, and has fill restore into it.
func Claim(ctx context.Context, dataDir string, fill func(Site) error) error {
	if err := cmp.Or(context.Cause(ctx), RequireEmpty(dataDir)); err != nil {
		return err
	}
	dir, err := datadir.Open(dataDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := RequireEmpty(dataDir); err != nil { // again, now that it is locked
		return err
	}
	if err = dir.BeginRestore(); err == nil {
		err = fill(Site{dir})
	}
	if err != nil {
		err = errors.Join(err, abandon(dir))
	}
	return err
}

// Reserve marks a directory, which must be empty or missing, for a restore that is still to come.
func Reserve(ctx context.Context, dataDir string) error {
	return Claim(context.WithoutCancel(ctx), dataDir, func(Site) error { return nil })
}

// RequireEmpty fails unless a directory can be restored into. It allows for what an
// unfinished restore leaves, and for the root of a file system.
func RequireEmpty(dataDir string) error {
	entries, err := vfs.ReadDir(dataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	allowed := []string{datadir.RestoringName, lockName, datadir.KeptName, datadir.ServedName, "lost+found"}
	if datadir.Tripwire(dataDir) != "" {
		allowed = append(allowed, datadir.EtcdName)
	}
	for _, e := range entries {
		if !slices.Contains(allowed, e.Name()) {
			return fmt.Errorf("%s is not empty: move it aside, or give another --data-dir", dataDir)
		}
	}
	return err
}

// abandon frees the room that a restore took, and leaves the directory marked, so that no replica starts on it empty.
func abandon(dir *datadir.Dir) error {
	if err := dir.BeginRestore(); err != nil {
		return err
	}
	return dir.Discard(dir.Live())
}

// Restore may be called again after a failure.
func (site Site) Restore(ctx context.Context, path string, opts Options) (mark backend.Mark, err error) {
	dir, work := site.dir, site.dir.Restoring()
	if err := vfs.Do(stepClear, dir.BeginRestore); err != nil {
		return mark, err
	}
	s, err := openSource(ctx, path, opts.SkipHashCheck)
	if err != nil {
		return mark, err
	}
	defer s.file.Close()
	if opts.LastStateOf != "" {
		if err := ConfirmLast(path, opts.LastStateOf); err != nil {
			return mark, err
		}
	}
	if err := s.buildState(ctx, work.State(), opts); err != nil {
		return mark, err
	}
	seed := datadir.Seed{Peers: opts.Founders, Raise: !opts.KeepRevision, Bump: int64(opts.BumpRevision), Seen: opts.SeenRevision, Store: opts.Store}
	if len(seed.Peers) == 0 {
		seed.EtcdVoters, err = s.etcdVoters()
		if err != nil {
			return mark, err
		}
	}
	if seed.Contents, err = work.Contents(ctx); err != nil {
		return mark, err
	}
	if seed.Contents.Index == 0 {
		return mark, errBlank
	}
	if _, mark, err = work.Origin(); err != nil {
		return mark, err
	}
	lead := min(mark.Revision-time.Now().UnixMicro(), seed.Bump) // that the bump has given it
	if seed.Ahead = opts.AheadOfClock && lead > 0; !seed.Ahead && lead > longestBumpWait.Microseconds() {
		return mark, errBumpAhead
	}
	if now := time.Now().UnixMicro(); seed.Raise && mark.Revision < now && now < opts.SeenRevision { // so it would start at the clock
		return mark, fmt.Errorf("the store has had revision %d, which is ahead of this clock, so revisions would repeat: "+
			"correct the clock, or add --bump-revision=%[1]d --mark-compacted --ahead-of-clock", opts.SeenRevision)
	}
	if err := work.SaveIdentity(datadir.Identity{Seed: &seed}); err != nil {
		return mark, err
	}
	if err := vfs.Rename(stepRename, string(work), string(dir.Live())); err != nil {
		return mark, err
	}
	return mark, vfs.SyncDir(stepSync, dir.Path())
}

// ErrUnreadable is wrapped by the error of [Visit] for a backup that is missing or fails its checksum.
var ErrUnreadable = errors.New("the backup cannot be read")

// Visit loads a backup into dir, which must be empty, and lends its state to visit. The caller deletes dir.
func Visit(ctx context.Context, path, dir string, visit func(context.Context, *backend.Handle) error) error {
	s, err := openSource(ctx, path, false)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	defer s.file.Close()
	return s.load(ctx, dir, Options{}, visit)
}

// buildState fills dir, which must be new, with one state file.
func (s *source) buildState(ctx context.Context, dir string, opts Options) error {
	return s.load(ctx, dir, opts, opts.finish)
}

// load opens the source's state in dir, for the time of use.
func (s *source) load(
	ctx context.Context, dir string, opts Options, use func(context.Context, *backend.Handle) error,
) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	h, err := backend.Open(backend.Options{
		Dir: dir, Quota: s.size, Sweep: state.Sweep, Convert: state.Convert, Fail: fail,
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	err = s.read(
		func() error { return s.install(ctx, h, opts) },
		func(f etcdFile) error { return f.importInto(ctx, h, s.digest) })
	if err != nil {
		return err
	}
	return use(ctx, h)
}

// finish makes a loaded state fit to found a cluster.
func (opts Options) finish(ctx context.Context, h *backend.Handle) error {
	if opts.Advance != nil {
		if err := opts.Advance(ctx, h); err != nil {
			return err
		}
	}
	if err := FinishJob(ctx, h); err != nil {
		return err
	}
	if err := unmirror(ctx, h, opts.EtcdIsGone); err != nil {
		return err
	}
	if err := bump(h, opts.BumpRevision); err != nil {
		return err
	}
	if err := opts.noteRise(h); err != nil {
		return err
	}
	if opts.HoldLeases {
		b := h.BeginLarge(ctx)
		if err := cmp.Or(state.HoldFromTheStart(b), b.Commit()); err != nil {
			return err
		}
	}
	return h.Flush(ctx)
}

func (opts Options) noteRise(h *backend.Handle) error {
	view := h.Pin()
	defer view.Release()
	cluster, clusterErr := state.ClusterID(view) // a snapshot of etcd has none
	version, versionErr := state.ClusterVersion(view)
	held, heldErr := state.VersionHeld(view)
	if opts.NoteRise != nil && cluster != 0 && version < compat.Newest && !held {
		opts.NoteRise(version)
	}
	return errors.Join(clusterErr, versionErr, heldErr)
}

// install takes a backup in as a replica takes a snapshot, verifying every entry.
func (s *source) install(ctx context.Context, h *backend.Handle, opts Options) error {
	if !opts.AllowMissingWrites {
		if err := s.requireComplete(); err != nil {
			return err
		}
	}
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
	if err := state.RequireWhole(staged.View()); err != nil {
		return err
	}
	if err := staged.Commit(); err != nil {
		return err
	}
	h.Install(staged)
	return nil
}

// FinishJob applies the rest of a large write that was under way when the backup was taken. A copy from etcd cannot be finished.
func FinishJob(ctx context.Context, h *backend.Handle) error {
	b := h.BeginLarge(ctx)
	if err := cmp.Or(state.RequireCopied(b), state.FinishJob(b)); err != nil {
		return err
	}
	return b.Commit()
}

// unmirror refuses a mirror, unless the operator has said that nothing else takes its writes.
func unmirror(ctx context.Context, h *backend.Handle, etcdIsGone bool) error {
	view := h.Pin()
	err := state.RequireOwnStore(view)
	if view.Release(); !etcdIsGone || !errors.Is(err, state.ErrBeforeTheCut) {
		return err
	}
	b := h.BeginLarge(ctx)
	if err := state.Unmirror(b); err != nil {
		return err
	}
	return b.Commit()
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
	state.SkipTo(b, mark.Revision+int64(by))
	b.Publish()
	return nil
}
