package migrate

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/state"
)

var phaseNames = map[state.Phase]string{
	state.NoMigration: "starting", state.Copying: "copying", state.Following: "following",
	state.Recopying: "copying", state.Cutting: "cutting", state.Migrated: "done", state.Diverged: "diverged",
}

// A Report is the leader's account of a migration. It names no key and no user.
type Report struct {
	// Phase is starting, copying, following, cutting, done or diverged.
	Phase string
	// Revision is the last of etcd's that has been copied, and EtcdRevision the newest that etcd was seen to have.
	Revision, EtcdRevision int64
	// FetchedBytes of a snapshot of SnapshotBytes have come, while one is copied.
	FetchedBytes, SnapshotBytes int64 `json:",omitzero"`
	// Problems are what keeps failing, and is tried again.
	Problems []string `json:",omitzero"`
	// Compared is set by a check or a cut, and Pause by a cut.
	Compared *Compared     `json:",omitzero"`
	Pause    time.Duration `json:",omitzero"`
}

// Done reports whether this cluster has taken over.
func (r Report) Done() bool { return r.Phase == phaseNames[state.Migrated] }

// Cutting reports whether a cut has begun, and has neither been made nor failed.
func (r Report) Cutting() bool { return r.Phase == phaseNames[state.Cutting] }

// Diverged reports whether the migration has failed for good, with [ErrDiverged].
func (r Report) Diverged() bool { return r.Phase == phaseNames[state.Diverged] }

// Serves reports whether this cluster takes clients.
func (r Report) Serves() bool {
	return r.Phase != phaseNames[state.NoMigration] && r.Phase != phaseNames[state.Copying] && !r.Diverged()
}

// progress is what only the leader knows.
type progress struct {
	logger *slog.Logger

	mu                        sync.Mutex
	revision, received, total int64
	problems                  map[string]problem // by task
}

type problem struct {
	text         string
	seen, logged time.Time
}

func (p *progress) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.problems = map[string]problem{}
}

// note takes the outcome of a task's last step, and returns it.
func (p *progress) note(ctx context.Context, task string, err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := problem{logged: p.problems[task].logged}
	if err != nil && ctx.Err() == nil {
		if now.text, now.seen = task+": "+plain(err), time.Now(); time.Since(now.logged) > logPause {
			now.logged = now.seen
			p.logger.Warn("a step of the migration from etcd failed, and will be tried again", "step", task, "error", plain(err))
		}
	}
	p.problems[task] = now
	return err
}

func (p *progress) sawRevision(revision int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.revision = max(p.revision, revision)
}

func (p *progress) fetched(received, total int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.received, p.total = received, total
}

func (m *mirror) report() Report {
	r, p := m.record.Load(), &m.progress
	report := Report{Phase: phaseNames[r.Phase], Revision: r.Revision, EtcdRevision: r.Revision}
	if report.Diverged() {
		report.Problems = []string{"following etcd: " + plain(ErrDiverged)}
	}
	if report.Done() || report.Diverged() {
		return report
	}
	next, _ := m.next() // an unreadable file stops the replica anyway
	p.mu.Lock()
	defer p.mu.Unlock()
	report.Revision = next.Revision - 1
	report.EtcdRevision, report.FetchedBytes, report.SnapshotBytes = max(p.revision, report.Revision), p.received, p.total
	for _, problem := range p.problems {
		if problem.text != "" && (r.Phase != state.Following || time.Since(problem.seen) < problemMemory) {
			report.Problems = append(report.Problems, problem.text)
		}
	}
	slices.Sort(report.Problems)
	return report
}

func (m *mirror) declareMetrics() {
	declare := metric.In(m.opts.Metrics)
	declare.GaugeFunc("swapline_migration_active", "1 until this cluster has taken over from the etcd in --migrate-from.",
		func() float64 { return metric.Flag(m.Active()) })
	declare.GaugeFunc("swapline_migration_lag_revisions", "On the leader, how many of etcd's revisions are yet to be copied.", func() float64 {
		report := m.report()
		return float64(report.EtcdRevision - report.Revision)
	})
}
