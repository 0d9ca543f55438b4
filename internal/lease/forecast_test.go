package lease

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
)

// A stuckLeader commits entries and applies none of them. It leads in term 1, and has lease 1.
type stuckLeader struct {
	*Forecaster
	mu      sync.Mutex
	applied uint64
	log     []*raftpb.Entry // what is committed after applied
	renewed atomic.Int64    // the TTL that the timers were last told
}

func (l *stuckLeader) commit(term uint64, command state.Command) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.log = append(l.log, &raftpb.Entry{Index: new(l.applied + uint64(len(l.log)) + 1), Term: &term, Data: command})
}

func withStuckLeader(t *testing.T, test func(*testing.T, *stuckLeader)) {
	synctest.Test(t, func(t *testing.T) {
		store := statetest.New(t)
		l := &stuckLeader{applied: store.Do(&pb.LeaseGrantRequest{ID: 1, TTL: 10}).Index}
		l.Forecaster = NewForecaster(ForecastOptions{
			Withheld: func() uint64 { return 0 },
			Pin:      store.Pin,
			Renewed:  func(_, ttl int64) { l.renewed.Store(ttl) },
			LogEnd: func() (index, term uint64) {
				l.mu.Lock()
				defer l.mu.Unlock()
				return l.applied + uint64(len(l.log)), 1
			},
			Committed: func(from uint64) ([]*raftpb.Entry, error) {
				l.mu.Lock()
				defer l.mu.Unlock()
				rest := l.log[from-l.applied-1:]
				return slices.Clone(rest[:min(len(rest), 1)]), nil
			},
		})
		var running sync.WaitGroup
		running.Go(func() { l.Run(t.Context()) })
		t.Cleanup(running.Wait)
		test(t, l)
	})
}

func TestOnlyAKeepAlivesOwnCommittedEntryIsForecast(t *testing.T) {
	const appliedAfter, appliedTTL = time.Minute, 99
	keepAlive := state.KeepAlives([]state.KeepAlive{{ID: 1}})
	nothing := func(*stuckLeader) {}
	for name, c := range map[string]struct {
		before, after func(*stuckLeader) // the keep-alive's arrival
		want          int64
	}{
		"it is committed":           {nothing, func(l *stuckLeader) { l.commit(1, nil); l.commit(1, keepAlive) }, 10},
		"it is not committed":       {nothing, nothing, appliedTTL},
		"an equal one came earlier": {func(l *stuckLeader) { l.commit(1, keepAlive) }, nothing, appliedTTL},
		"another leader has one":    {nothing, func(l *stuckLeader) { l.commit(2, keepAlive) }, appliedTTL},
		"an expiry is ahead of it": {
			func(l *stuckLeader) { l.commit(1, state.Expire([]state.LeaseStamp{{ID: 1}})) },
			func(l *stuckLeader) { l.commit(1, keepAlive) }, state.Unsettled,
		},
	} {
		withStuckLeader(t, func(t *testing.T, l *stuckLeader) {
			c.before(l)
			began := time.Now()
			got := l.Commit(keepAlive, func() state.Result {
				c.after(l)
				time.Sleep(appliedAfter)
				return state.Result{TTLs: []int64{appliedTTL}}
			})
			if took := time.Since(began); got.TTLs[0] != c.want || c.want != appliedTTL && took > slack {
				t.Errorf("%s: got %v after %v, want %d", name, got.TTLs, took, c.want)
			}
			if told := l.renewed.Load(); (told == 10) != (c.want == 10) {
				t.Errorf("%s: the timers were told a TTL of %d", name, told)
			}
			time.Sleep(appliedAfter)
		})
	}
}

// The first release knows of no answer but a TTL.
func TestARenewalOfTheFirstVersionIsForecastWholeOrNotAtAll(t *testing.T) {
	const appliedTTL = 99
	renewal := state.Renew(state.AuthOff, []int64{1, 2})
	enable, _ := state.Internal(&pb.AuthEnableRequest{})
	for name, c := range map[string]struct {
		ahead state.Command
		want  []int64
	}{
		"nothing":                    {nil, []int64{10, 0}},
		"an expiry":                  {state.Expire([]state.LeaseStamp{{ID: 1}}), []int64{appliedTTL, appliedTTL}},
		"enabling of authentication": {enable, []int64{appliedTTL, appliedTTL}},
	} {
		withStuckLeader(t, func(t *testing.T, l *stuckLeader) {
			l.commit(1, c.ahead)
			got := l.Commit(renewal, func() state.Result {
				l.commit(1, renewal)
				time.Sleep(time.Minute)
				return state.Result{TTLs: []int64{appliedTTL, appliedTTL}}
			})
			if !slices.Equal(got.TTLs, c.want) {
				t.Errorf("behind %s: got %v, want %v", name, got.TTLs, c.want)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAForecastRenewalOnlyEverLengthensATimer(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		time.Sleep(4 * time.Second)
		f.timers.Prolong(1, 10)
		f.timers.Prolong(1, 2)
		f.timers.Prolong(2, 10)
		if left, _ := f.timers.Remaining(1); left != 10*time.Second || f.timers.count() != 1 {
			f.t.Errorf("it has %v left, and there are %d timers", left, f.timers.count())
		}
		if time.Sleep(10*time.Second + lateness); f.leases() != 0 {
			f.t.Error("the lease has not expired")
		}
	})
}
