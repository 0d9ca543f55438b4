package write

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// jobTime is well past a write's patience and its time limit.
const jobTime = 20 * time.Second

// A file takes a revocation's work to be its lease's ID.
type file struct {
	full   atomic.Bool
	rounds atomic.Int64
	// rewrite stands for every command.
	rewrite state.Command
}

func (f *file) AsRewrite(state.Command) state.Command { return f.rewrite }

func (*file) Weigh(command state.Command) (int, error) { return len(command), nil }
func (f *file) Fits(int64) bool                        { return !f.full.Load() }

func (*file) KeepAliveEntries(all []state.KeepAlive) []state.Command {
	return state.KeepAliveEntries(nil, all, keepAlivesInEntry) // with no credentials, it reads nothing
}

func (*file) Work(command state.Command) int64 {
	if !command.Wide() {
		return command.Work(nil, state.LongWork)
	}
	_, req, _ := command.Decode()
	revoke, _ := req.(*pb.LeaseRevokeRequest)
	return revoke.GetID()
}

func (f *file) Steps(context.Context, int, int64) ([]state.Command, error) {
	f.rounds.Add(1)
	return nil, nil
}

func revocation(work int64) state.Command {
	command, _ := state.Internal(&pb.LeaseRevokeRequest{ID: work})
	return command
}

var (
	grant, _ = state.Internal(&pb.LeaseGrantRequest{TTL: 5})
	login, _ = state.OpenSession(auth.ClockReading{}, "claim", "", time.Hour)
)

func succeed(state.Command) state.Result { return state.Result{} }

func unshown(p *Path) *Path {
	p.opts.Show = func(uint64) {}
	return p
}

func (p *Path) beginJob() {
	p.NoteJob(1)
	time.AfterFunc(jobTime, func() { p.NoteJob(0) })
}

func TestOnlyWritesOfKeysWaitForAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := (&hop{propose: succeed}).path(t)
		follower, began := unshown((&hop{next: unshown(leader)}).path(t)), time.Now()
		leader.beginJob()
		follower.beginJob()
		var clients sync.WaitGroup
		for i, command := range []state.Command{storetest.Put(1), state.KeepAlives(nil), grant, login} {
			clients.Go(func() {
				storetest.Must(t, follower.Commit(t.Context(), command).Err)
				storetest.Equal(t, fmt.Sprintf("command %d has waited", i), time.Since(began) >= jobTime, i == 0)
			})
		}
		clients.Wait()
	})
}

func TestAWriteThatSlippedBehindAJobIsProposedAgainAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := new(hop), time.Now()
		p := h.path(t)
		var proposed []time.Duration
		h.propose = func(state.Command) state.Result {
			if proposed = append(proposed, time.Since(began)); len(proposed) > 1 {
				return state.Result{}
			}
			p.beginJob()
			return state.Result{Err: state.ErrBehindJob}
		}
		storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err)
		storetest.Equal(t, "the times of its proposals", fmt.Sprint(proposed), fmt.Sprint([]time.Duration{0, jobTime}))
	})
}

func TestAnExpiryGetsInBetweenTwoJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := new(hop), time.Now()
		p := unshown(h.path(t))
		h.propose = func(command state.Command) state.Result {
			if time.Sleep(time.Millisecond); !command.KeepsLeases() {
				storetest.Equal(t, "the job before it", p.Job(), 0)
				p.beginJob()
			}
			return state.Result{}
		}
		var clients sync.WaitGroup
		for range 3 {
			clients.Go(func() { storetest.Must(t, p.Commit(t.Context(), revocation(state.LongWork+1)).Err) })
			time.Sleep(time.Second)
		}
		storetest.Must(t, p.Propose(t.Context(), state.Expire(nil)))
		storetest.Equal(t, "the jobs that it waited for", time.Since(began)/jobTime, 1)
		clients.Wait()
	})
}

func TestAWriteThatWaitedForAJobFindsTheNextLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := (&hop{propose: succeed}).path(t)
		p.beginJob()
		routes := p.opts.Forwarder.Routes
		time.AfterFunc(jobTime/2, func() { routes.Set(route.Route{Term: 2}) })
		time.AfterFunc(jobTime/2+time.Second, func() { routes.Set(route.Route{Leader: 1, Term: 2, Leading: true}) })
		storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err)
	})
}

func TestWhoeverLeadsProposesTheSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hop{propose: succeed}
		p := h.path(t)
		p.opts.Forwarder.Routes.Set(route.Route{Leader: 2, Term: 1})
		go p.RunJobs(t.Context())
		p.NoteJob(1)
		for term, leading := range []bool{false, true, false, true} {
			p.opts.Forwarder.Routes.Set(route.Route{Leader: 1, Term: uint64(term), Leading: leading})
			synctest.Wait()
			h.rounds.Store(0)
			time.Sleep(time.Second)
			storetest.Equal(t, "it plans steps", h.rounds.Load() > 0, leading)
		}
	})
}

func TestWritesThatPileUpBehindAJobGetNoGrantOrLoginRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unshown((&hop{propose: succeed}).path(t))
		p.beginJob()
		var clients sync.WaitGroup
		defer clients.Wait()
		for range poolBytes / overhead {
			clients.Go(func() { p.Commit(t.Context(), revocation(1)) })
		}
		time.Sleep(time.Second)
		storetest.Equal(t, "one more write", p.Commit(t.Context(), revocation(1)).Err, rpctypes.ErrGRPCRequestTooManyRequests)
		storetest.Must(t, p.Commit(t.Context(), grant).Err)
		storetest.Must(t, p.Commit(t.Context(), login).Err)
	})
}

func TestWritesThatPileUpBehindAJobLeaveCallsForReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unshown((&hop{propose: succeed}).path(t))
		p.unanswered.Store(mostBehindJob - 10)
		p.beginJob()
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 10 {
			clients.Go(func() { storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err) })
		}
		time.Sleep(time.Second)
		storetest.Equal(t, "one more write", p.Commit(t.Context(), storetest.Put(1)).Err, rpctypes.ErrGRPCRequestTooManyRequests)
		storetest.Must(t, p.Commit(t.Context(), grant).Err)
		clients.Wait()
		storetest.Equal(t, "calls counted afterwards", p.unanswered.Load(), mostBehindJob-10)
	})
}

// fullQuota is never decided, as while a job keeps compactions waiting.
type fullQuota struct{}

func (fullQuota) Undecided() bool { return true }

func TestAGrantThatWaitsForTheQuotaDoesNotWaitOutAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := unshown((&hop{propose: succeed}).path(t)), time.Now()
		p.opts.Quota = fullQuota{}
		time.AfterFunc(time.Second, p.beginJob)
		storetest.Must(t, p.Commit(t.Context(), grant).Err)
		storetest.Equal(t, "its wait", time.Since(began).Truncate(time.Second), time.Second)
	})
}
