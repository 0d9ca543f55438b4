package migrate

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/node/backup"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// A mirror is this cluster's copy of etcd, and the record of how far that has got. Every part of a migration works on it.
type mirror struct {
	opts     Options
	etcd     *etcd.Cluster
	ownCalls ownCalls
	active   atomic.Bool
	record   atomic.Pointer[record]
	progress progress
	// recording is held while the record is read and changed, and shared by proposals that no change may overtake.
	recording sync.RWMutex
	// lifted counts the cuts of whose fences this replica has seen that no part is left.
	lifted atomic.Uint32
	// cleared counts those of [etcd.Cluster.Doubts] that a comparison has followed, and doubted asks for one.
	cleared atomic.Int64
	doubted wait.Signal
	// trusting is held while the trusted processes of etcd are changed and noted.
	trusting sync.Mutex
	// reached is set if etcd answered this replica's last probe.
	reached atomic.Bool
}

// A record is the migration as this replica has applied it.
type record struct {
	state.Migration
	// current ends when the record is replaced.
	current context.Context
	replace context.CancelFunc
}

func (m *mirror) configured() bool { return len(m.opts.Source.Endpoints) > 0 }

// Active reports whether etcd may still decide. Once it is false, it stays so for a replica that has the settings.
func (m *mirror) Active() bool { return m.active.Load() }

// Blank reports whether the mirror has yet to be filled. It does not know who may do what either.
func (m *mirror) Blank() bool { return m.Active() && m.record.Load().Phase < state.Following }

func (m *mirror) diverged() bool { return m.record.Load().Phase == state.Diverged }

// refusal returns why no client can be served, or nil.
func (m *mirror) refusal() error {
	switch {
	case m.Blank():
		return ErrCopying
	case m.diverged():
		return ErrDiverged
	}
	return nil
}

// Awaited reports whether the settings ask for a migration that has not begun. Every view must be observed then.
func (m *mirror) Awaited() bool { return m.Active() && m.record.Load().Phase == state.NoMigration }

// Observe takes the migration from the published view. It returns why the replica must not go on with its settings.
func (m *mirror) Observe() error {
	view := m.pin()
	defer view.Release()
	now, err := state.MigrationOf(view)
	if err != nil {
		return err
	}
	next := &record{Migration: now}
	next.current, next.replace = context.WithCancel(context.Background())
	awaited := now.Phase == state.NoMigration && m.configured()
	old := m.record.Swap(next)
	if m.active.Store(awaited || now.Mirrors()); old != nil {
		old.replace()
	}
	if !awaited {
		return nil
	}
	unused, err := state.Unused(view)
	if err == nil && !unused {
		return errors.New("--migrate-from needs a new store, and this one has data of its own: leave the setting out, or give a new --data-dir")
	}
	return err
}

// accept refuses any etcd but the one that the migration began with.
func (m *mirror) accept(cluster uint64) error {
	switch source := m.record.Load().Source; {
	case cluster == m.opts.Store.Identity().Cluster:
		return errors.New("it is this cluster itself")
	case source != 0 && cluster != source:
		return fmt.Errorf("it is of the cluster %x, and the migration is from %x", cluster, source)
	}
	return nil
}

// inTerm returns a context that ends when the leader changes, and whether this replica leads until then.
func (m *mirror) inTerm(parent context.Context) (_ context.Context, leading bool, cancel func()) {
	way, valid := m.opts.Routes.Get()
	ctx, end := context.WithCancel(parent)
	stop := context.AfterFunc(valid, end)
	return ctx, way.Leading, func() { stop(); end() }
}

// untilCut returns a context that ends once this cluster has taken over.
func (m *mirror) untilCut(parent context.Context) (context.Context, context.CancelFunc) {
	return m.until(parent, state.Migrated)
}

// until returns a context that ends in a phase, or with the cut.
func (m *mirror) until(parent context.Context, phase state.Phase) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		m.awaitRecord(ctx, func(r state.Migration) bool { return r.Phase == phase })
	}()
	return ctx, cancel
}

// update commits a change of the record.
func (m *mirror) update(ctx context.Context, change func(*state.Migration) error) error {
	m.recording.Lock()
	defer m.recording.Unlock()
	from := m.record.Load().Migration
	to := from
	if err := change(&to); err != nil || to == from {
		return err
	}
	if from.Phase == state.Diverged {
		return ErrDiverged
	}
	return m.opts.Propose(ctx, state.Migrate(from, to))
}

// awaitRecord reports whether the record has come to satisfy a test, before the cut and the end of ctx.
func (m *mirror) awaitRecord(ctx context.Context, test func(state.Migration) bool) bool {
	for {
		r := m.record.Load()
		if met := test(r.Migration); met || r.Phase == state.Migrated {
			return met
		}
		select {
		case <-r.current.Done():
		case <-ctx.Done():
			return false
		}
	}
}

func (m *mirror) pin() *backend.View { return m.opts.Store.Backend.Pin() }

func (m *mirror) mark() backend.Mark { return m.opts.Store.Backend.Mark() }

// catchUp returns once this replica has applied all that its own cluster had committed.
func (m *mirror) catchUp(ctx context.Context) error {
	index, err := m.opts.ReadIndex(ctx)
	if err != nil {
		return err
	}
	return m.opts.Store.Applier.Await(ctx, index)
}

// awaitRevision returns a mark at which the mirror has one of etcd's revisions.
func (m *mirror) awaitRevision(ctx context.Context, revision int64) (backend.Mark, error) {
	m.progress.sawRevision(revision)
	if err := m.awaitCertainty(ctx); err != nil {
		return m.mark(), err
	}
	for {
		mark := m.mark()
		if mark.Revision >= revision {
			return mark, nil
		}
		if err := m.opts.Store.Applier.Await(ctx, mark.Index+1); err != nil {
			return mark, fmt.Errorf("the copy of etcd is %d revisions behind", revision-mark.Revision)
		}
	}
}

// awaitEtcd returns a mark at which the mirror has every write that etcd acknowledged before the call.
func (m *mirror) awaitEtcd(ctx context.Context) (backend.Mark, error) {
	before := m.mark()
	revision, err := m.etcd.Revision(ctx)
	switch {
	case !m.Active():
		return m.mark(), nil
	case err != nil:
		return before, err
	case revision < before.Revision:
		return before, errors.New("etcd has gone back to an earlier revision")
	}
	return m.awaitRevision(ctx, revision)
}

// scratchFile has no name, so no crash leaves it behind.
func (m *mirror) scratchFile() (*os.File, error) {
	file, err := os.CreateTemp(m.opts.Store.Dir.Path(), "etcd-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// A snapshot is one that etcd has just sent.
type snapshot struct {
	backup.EtcdSnapshot
	// mayBeRestored is set unless its member is known to have run all along since it had the mirror's history.
	mayBeRestored bool
	// calls had ended before it was asked for.
	calls callCount
}

func (m *mirror) withSnapshot(
	ctx context.Context, progress func(received, total int64), read func(snapshot) error,
) error {
	file, err := m.scratchFile()
	if err != nil {
		return err
	}
	defer file.Close()
	buffer, calls := bufio.NewWriterSize(file, entryBytes), m.countEndedCalls(ctx)
	mayHaveGoneBack, err := m.etcd.Snapshot(ctx, buffer, progress)
	if err := cmp.Or(err, buffer.Flush()); err != nil {
		return fmt.Errorf("fetch a snapshot: %w", err)
	}
	inDoubt := m.cleared.Load() < m.etcd.Doubts() // or else no connection has broken since the last comparison
	return backup.ReadEtcd(ctx, fmt.Sprint("/proc/self/fd/", file.Fd()), func(s backup.EtcdSnapshot) error {
		return read(snapshot{s, inDoubt && mayHaveGoneBack, calls})
	})
}

// recopy refuses clients' writes and linearizable reads until a new snapshot has been copied.
func (m *mirror) recopy(ctx context.Context) error {
	return m.update(ctx, func(r *state.Migration) error {
		if r.Phase == state.Following || r.Phase == state.Cutting {
			r.Phase = state.Recopying
		}
		return nil
	})
}

func (m *mirror) next() (state.Position, error) {
	view := m.pin()
	defer view.Release()
	next, _, err := state.NextMirrored(view)
	return next, err
}

// copyFloor compacts where etcd has.
func (m *mirror) copyFloor(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	revision, err := m.etcd.Revision(ctx)
	if m.progress.sawRevision(revision); err != nil {
		return err
	}
	mark := m.mark()
	oldest := max(mark.Floor, 1)
	floor, err := m.etcd.FloorBetween(ctx, oldest, mark.Revision)
	if err != nil || floor == oldest {
		return err
	}
	return m.compact(ctx, floor)
}

func (m *mirror) compact(ctx context.Context, floor int64) error {
	command, err := state.Internal(&pb.CompactionRequest{Revision: floor})
	if err == nil {
		err = m.opts.Propose(ctx, command)
	}
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return nil
	}
	return err
}
