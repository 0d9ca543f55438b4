// Package migrate has a new cluster follow a running etcd, and then take over from it.
// The leader does all the work, and is the only replica that calls etcd.
//
// Invariants:
//
//  1. Until the log says [state.Migrated], only etcd takes writes. It says so only while etcd is fenced, and has no more than the mirror.
//  2. A fence is lifted only once the log says that its cut has failed. Each cut has a fence of its own, so a late call harms no other.
//  3. All progress is in the replicated state, so any leader can go on from it.
//  4. No client is shown a revision before the mirror has it.
package migrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// Options connects a Migration to its replica.
type Options struct {
	// Source has no endpoints if the settings name no etcd.
	Source etcd.Settings
	// Voter is set if the replica may lead.
	Voter  bool
	Store  *store.Store
	Routes *route.Table
	// Propose commits commands on the leader, and returns once they are applied.
	Propose func(context.Context, ...state.Command) error
	// ReadIndex returns one that covers all that this cluster has committed.
	ReadIndex func(context.Context) (uint64, error)
	// MayEnableAuth returns why authentication would stop some member.
	MayEnableAuth func(context.Context) error
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// A Migration is one replica's part in one.
type Migration struct {
	opts     Options
	etcd     *etcd.Cluster
	active   atomic.Bool
	record   atomic.Pointer[record]
	progress progress
	// seenStamp is one that etcd's users and roles have had.
	seenStamp atomic.Uint64

	// Each of these is held while its part of the state is read and changed.
	recording, leasing, accounting, cutting sync.Mutex
}

// A record is the migration as this replica has applied it.
type record struct {
	state.Migration
	// current ends when the record is replaced.
	current context.Context
	replace context.CancelFunc
}

// New returns a Migration, which needs [Migration.Observe] before anything else.
func New(opts Options) (_ *Migration, err error) {
	m := &Migration{opts: opts}
	m.progress.logger = opts.Logger
	if m.etcd, err = etcd.Open(opts.Source, m.accept); m.configured() {
		m.declareMetrics()
	}
	return m, err
}

func (m *Migration) configured() bool { return len(m.opts.Source.Endpoints) > 0 }

// Active reports whether etcd may still decide. Once it is false, it stays so for a replica that has the settings.
func (m *Migration) Active() bool { return m.active.Load() }

// Blank reports whether the mirror has yet to be filled. It does not know who may do what either.
func (m *Migration) Blank() bool { return m.Active() && m.record.Load().Phase < state.Following }

// Awaited reports whether the settings ask for a migration that has not begun. Every view must be observed then.
func (m *Migration) Awaited() bool { return m.Active() && m.record.Load().Phase == state.NoMigration }

// Observe takes the migration from the published view. It returns why the replica must not go on with its settings.
func (m *Migration) Observe() error {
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
	if now.Mirrors() && m.opts.Voter && !m.configured() {
		return errors.New("this cluster follows an etcd: give every member the same --migrate-from until the cut")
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
func (m *Migration) accept(cluster uint64) error {
	switch source := m.record.Load().Source; {
	case cluster == m.opts.Store.Identity().Cluster:
		return errors.New("it is this cluster itself")
	case source != 0 && cluster != source:
		return fmt.Errorf("it is of the cluster %x, and the migration is from %x", cluster, source)
	}
	return nil
}

// Run does the leader's work whenever this replica leads, until the cut or the end of ctx.
func (m *Migration) Run(ctx context.Context) {
	defer m.etcd.Close()
	for m.configured() && m.Active() && ctx.Err() == nil {
		term, leading, cancel := m.inTerm(ctx)
		term, stop := m.untilCut(term)
		if leading {
			m.lead(term)
		}
		<-term.Done()
		stop()
		cancel()
	}
	<-ctx.Done() // writes that met the fence may have yet to hear so
}

// inTerm returns a context that ends when the leader changes, and whether this replica leads until then.
func (m *Migration) inTerm(parent context.Context) (_ context.Context, leading bool, cancel func()) {
	way, valid := m.opts.Routes.Get()
	ctx, end := context.WithCancel(parent)
	stop := context.AfterFunc(valid, end)
	return ctx, way.Leading, func() { stop(); end() }
}

// untilCut returns a context that ends once this cluster has taken over.
func (m *Migration) untilCut(parent context.Context) (context.Context, context.CancelFunc) {
	return m.until(parent, state.Migrated)
}

// until returns a context that ends in a phase, or with the cut.
func (m *Migration) until(parent context.Context, phase state.Phase) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		m.awaitRecord(ctx, func(r state.Migration) bool { return r.Phase == phase })
	}()
	return ctx, cancel
}

func (m *Migration) lead(ctx context.Context) {
	m.progress.reset()
	for m.progress.note(ctx, "beginning", m.begin(ctx)) != nil {
		if !wait.Sleep(ctx, pollPause) {
			return
		}
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { m.follow(ctx) })
	for name, look := range map[string]func(context.Context) error{
		"copying leases": m.tendLeases, "copying users and roles": m.copyPermissions, "copying passwords": m.copyPasswords,
		"copying compactions": m.copyFloor, "lifting the fence of a failed cut": m.tendFences,
	} {
		tasks.Go(func() { m.poll(ctx, name, look) })
	}
	tasks.Wait()
}

func (m *Migration) begin(ctx context.Context) error {
	if err := m.catchUp(ctx); err != nil || m.record.Load().Phase != state.NoMigration {
		return err
	}
	source, err := m.etcd.Identify(ctx)
	if err != nil {
		return err
	}
	return m.opts.Propose(ctx, state.Migrate(state.Migration{}, state.Migration{Phase: state.Copying, Source: source}))
}

// poll repeats a look at etcd, from the end of the first copy on.
func (m *Migration) poll(ctx context.Context, task string, look func(context.Context) error) {
	m.awaitRecord(ctx, func(r state.Migration) bool { return r.Phase >= state.Following })
	for rest := time.Duration(0); wait.Sleep(ctx, rest) && ctx.Err() == nil; {
		began := time.Now()
		_ = m.progress.note(ctx, task, look(ctx))
		rest = min(max(pollPause, restFactor*time.Since(began)), longestRest)
	}
}

// update commits a change of the record.
func (m *Migration) update(ctx context.Context, change func(*state.Migration) error) error {
	m.recording.Lock()
	defer m.recording.Unlock()
	from := m.record.Load().Migration
	to := from
	if err := change(&to); err != nil || to == from {
		return err
	}
	return m.opts.Propose(ctx, state.Migrate(from, to))
}

// awaitRecord reports whether the record has come to satisfy a test, before the cut and the end of ctx.
func (m *Migration) awaitRecord(ctx context.Context, test func(state.Migration) bool) bool {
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

func (m *Migration) pin() *backend.View { return m.opts.Store.Backend.Pin() }

func (m *Migration) mark() backend.Mark {
	view := m.pin()
	defer view.Release()
	return view.Mark()
}

// catchUp returns once this replica has applied all that its own cluster had committed.
func (m *Migration) catchUp(ctx context.Context) error {
	index, err := m.opts.ReadIndex(ctx)
	if err != nil {
		return err
	}
	return m.opts.Store.Applier.Await(ctx, index)
}

// awaitRevision returns a mark at which the mirror has one of etcd's revisions.
func (m *Migration) awaitRevision(ctx context.Context, revision int64) (backend.Mark, error) {
	m.progress.sawRevision(revision)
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
func (m *Migration) awaitEtcd(ctx context.Context) (backend.Mark, error) {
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
