// Package migrate has a new cluster follow a running etcd, and then take over from it, while clients use either.
// The cluster's copy of etcd is the mirror, and taking over is the cut. The leader does all the work, and is the only
// replica that calls etcd, unless it cannot. The other voters read etcd's metrics.
//
// The rules, and what would break without each:
//
//  1. Until the log says [state.Migrated], only etcd takes writes. The log says so only while etcd is fenced, and has
//     no more than the mirror. Or the two stores would differ.
//  2. A fence is lifted only once the log says that its cut has failed, and each cut has a fence of its own. Or a
//     late call could let both stores take writes.
//  3. All progress is in the replicated state. Or a new leader could not go on.
//  4. No client is shown a revision before the mirror has it, and the rights that etcd had then. Or a read could
//     miss an acknowledged write, or pass a revocation.
//  5. If etcd may have lost what the mirror has, the migration ends. Or clients would see two histories as one.
package migrate

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/members"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/migrate/etcd"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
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
	// Peers are the other members, and MoveLeader passes the lead to one.
	Peers      members.Peers
	MoveLeader func(ctx context.Context, to uint64) error
	// WaivePriority says whether this voter does without its priority for the lead. It is nil if the voter has none.
	WaivePriority func(bool)
	// Stop ends the replica.
	Stop    func(error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// A Migration is one replica's part in one.
type Migration struct {
	*mirror
	*proxy
	*cutter
	keys     *keyCopier
	leases   *leaseCopier
	accounts *accountCopier
	// confirm returns nil once the leader has found the mirror to have all that etcd has.
	confirm func(context.Context) error
}

// New returns a Migration, which needs Observe before anything else.
func New(opts Options, confirm func(context.Context) error) (_ *Migration, err error) {
	m := &mirror{opts: opts, doubted: wait.NewSignal()}
	m.progress.logger = opts.Logger
	if m.etcd, err = etcd.Open(opts.Source, m.accept, m.vet); m.configured() {
		m.declareMetrics()
	}
	leases, accounts := &leaseCopier{mirror: m}, newAccountCopier(m)
	return &Migration{
		mirror: m, keys: &keyCopier{m, accounts}, leases: leases, accounts: accounts, proxy: &proxy{mirror: m, leases: leases, accounts: accounts},
		cutter: &cutter{mirror: m, leases: leases, comparer: &comparer{m, leases, accounts}}, confirm: confirm,
	}, err
}

// Run does the leader's work whenever this replica leads, until the cut or the end of ctx.
func (m *Migration) Run(ctx context.Context) {
	defer m.accounts.askers.Wait()
	defer m.etcd.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if m.configured() && m.opts.WaivePriority != nil {
		tasks.Go(func() { m.tendPriority(ctx) })
	}
	var trusting sync.WaitGroup
	defer trusting.Wait()
	if m.opts.Voter && !m.configured() {
		m.requireCut(ctx)
	} else if m.opts.Voter {
		m.recallTrust()
		trusting.Go(func() { m.tendTrust(ctx, m.confirm) })
	}
	for m.configured() && m.Active() && !m.diverged() && ctx.Err() == nil {
		term, leading, cancel := m.inTerm(ctx)
		term, stop := m.until(term, state.Diverged)
		if leading {
			m.lead(term)
		}
		<-term.Done()
		stop()
		cancel()
	}
	<-ctx.Done() // writes that met the fence may have yet to hear so
}

// requireCut stops a voter that lacks the settings, once it is sure that the cut has not been made. Its file may be from before that.
func (m *Migration) requireCut(ctx context.Context) {
	for m.awaitRecord(ctx, state.Migration.Mirrors) && wait.Sleep(ctx, retryPause) {
		if m.catchUp(ctx) == nil && m.Active() {
			m.opts.Stop(errors.New("this cluster follows an etcd: give every member the same --migrate-from until the cut"))
			return
		}
	}
}

func (m *Migration) lead(ctx context.Context) {
	m.progress.reset()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.tendReach(ctx) })
	for m.progress.note(ctx, "beginning", m.begin(ctx)) != nil {
		if !wait.Sleep(ctx, pollPause) {
			return
		}
	}
	tasks.Go(func() { m.keys.follow(ctx) })
	tasks.Go(func() { m.comparer.tendDoubts(ctx) })
	tasks.Go(func() { m.poll(ctx, "copying users and roles", m.accounts.copyPermissions, m.accounts.awaited) })
	for name, look := range map[string]func(context.Context) error{
		"copying leases": m.leases.tendLeases, "copying passwords": m.accounts.copyPasswords,
		"copying compactions": m.copyFloor, "lifting the fence of a failed cut": m.tendFences,
	} {
		tasks.Go(func() { m.poll(ctx, name, look, nil) })
	}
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

// poll repeats a look at etcd, from the end of the first copy on. A signal cuts its rest short.
func (m *Migration) poll(ctx context.Context, task string, look func(context.Context) error, sooner wait.Signal) {
	m.awaitRecord(ctx, func(r state.Migration) bool { return r.Phase >= state.Following })
	for ctx.Err() == nil {
		began := time.Now()
		_ = m.progress.note(ctx, task, look(ctx))
		select {
		case <-time.After(min(max(pollPause, restFactor*time.Since(began)), longestRest)):
		case <-sooner:
		case <-ctx.Done():
		}
	}
}
