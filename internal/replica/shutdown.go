package replica

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/cluster/leader"
	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/serve/leasing"
	"github.com/swapline/swapline/internal/serve/write"
	"github.com/swapline/swapline/internal/wait"
)

// A Shutdown lets a replica stop without costing the cluster an election, or a client its answer.
type Shutdown struct {
	life   context.Context
	stop   context.CancelCauseFunc
	node   *raftnode.Node // nil on a read replica, as is expiry
	expiry *leasing.Expiry
	health *health.Judge
	routes *route.Table
	writes *write.Path
	logger *slog.Logger

	// unsettled counts each write that another replica waits for.
	unsettled wait.Group
	// began is when Linger or Grace was first called.
	began atomic.Pointer[time.Time]
	// shunnable is set once a client has called that shuns an endpoint for a while after it was down.
	shunnable atomic.Bool
	// awaitedExcuse keeps a stop from waiting for that at each of its steps.
	awaitedExcuse atomic.Bool
}

// NoteShunningClient makes Linger wait.
func (s *Shutdown) NoteShunningClient() { s.shunnable.Store(true) }

// Linger keeps a replica that was told to stop serving for a while, if such a client has used it.
// In a rolling restart, that client may still shun every replica that has gone before. Only the replica
// that stops knows of the client, so the wait is here and not in the readiness of the one that returns.
func (s *Shutdown) Linger(serving context.Context) {
	drained := s.health.Leaving()
	if !s.shunnable.Load() || drained || s.soleMember() {
		return
	}
	s.begin()
	s.logger.Info("serving on, since Node's client may still shun a replica that has just restarted", "for", lingerTime)
	wait.Sleep(serving, lingerTime)
}

func (s *Shutdown) soleMember() bool {
	if s.node == nil {
		return false
	}
	members, _, _ := s.node.Store.Members() // an unreadable file stops the replica anyway
	return len(members) == 1
}

// begin starts the time that a job has to end.
func (s *Shutdown) begin() {
	if s.began.CompareAndSwap(nil, new(time.Now())) {
		time.AfterFunc(giveBackTime, s.writes.GiveBack)
	}
}

// HandOver tells the others that this replica is leaving, and passes on the lead if it has it.
func (s *Shutdown) HandOver() {
	s.health.SetLeaving(true)
	if s.node == nil {
		return
	}
	disks := min(s.node.Succession.SyncTime()*3/2, longestHandOverSyncs) // the half is for the commit of its excuse
	ctx, cancel := context.WithTimeout(s.life, handOverTimeout+handOverTrips*s.routes.RoundTrip()+disks)
	defer cancel()
	if err := s.node.Succession.HandOver(ctx); err != nil {
		s.logger.Warn("could not hand over the lead", "error", err)
	} else if !s.awaitedExcuse.Swap(true) {
		s.expiry.Excuses.AwaitOwn(ctx)
	}
}

// Grace returns a context that ends once a stopping replica has waited that long for the calls
// that it has taken. Writes among them may be waiting for a job, so the time counts from its end.
func (s *Shutdown) Grace(limit time.Duration) (_ context.Context, stop func()) {
	s.begin()
	return s.writes.Grace(limit, s.began.Load().Add(jobTimeout))
}

// waitsFor marks a call that cannot be repeated, so that settle waits for it.
func (s *Shutdown) waitsFor(handler leader.Handler) leader.Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		if !s.unsettled.Enter() {
			return nil, raftnode.ErrNotLeader
		}
		defer s.unsettled.Leave()
		return handler(ctx, body)
	}
}

// settle refuses further writes from other replicas, and waits for those that
// it has taken. What a leader proposed just before it handed over is committed
// by its successor, and only this replica can tell the clients so.
func (s *Shutdown) settle() {
	grace, stop := s.Grace(settleTimeout + handOverTrips*s.routes.RoundTrip())
	defer stop()
	defer context.AfterFunc(grace, func() { s.stop(nil) })()
	s.unsettled.Close()
	s.writes.AwaitFetched(s.life)
}
