package write

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestKeepAlivesPassWritesThatFindNoRoom(t *testing.T) {
	for name, setFull := range map[string]func(*hop, *Path, bool){
		"in the overlay": func(h *hop, _ *Path, full bool) { h.full.Store(full) },
		"in the window": func(_ *hop, p *Path, full bool) {
			if all := (piece{cost: cost{writes: windowBytes}}); full {
				p.window.tryEnter(all)
			} else {
				p.window.leave(all)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := &hop{propose: succeed}
			p := h.path(t)
			setFull(h, p, true)
			storetest.Equal(t, "a write with no room "+name, p.Commit(t.Context(), storetest.Put(1)).Err, rpctypes.ErrGRPCRequestTooManyRequests)
			storetest.Must(t, p.Commit(t.Context(), state.KeepAlives(nil)).Err)
			storetest.Must(t, p.ProposeChore(t.Context(), state.Audit()))
			time.AfterFunc(time.Second, func() { setFull(h, p, false) })
			storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err)
		})
	}
}

func TestKeepAlivesEnterTheLogInShortEntriesAndBoundedNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var unapplied atomic.Int64
		p := unshown((&hop{propose: func(command state.Command) state.Result {
			all, err := command.KeepAlives()
			if n := unapplied.Add(int64(len(all))); len(all) > keepAlivesInEntry || n > 20_000 {
				t.Errorf("an entry has %d keep-alives, and %d are not applied", len(all), n)
			}
			time.Sleep(10 * time.Millisecond)
			unapplied.Add(-int64(len(all)))
			result := state.Result{Err: err}
			for _, k := range all {
				result.TTLs = append(result.TTLs, k.ID)
			}
			return result
		}}).path(t))
		all, want := make([]state.KeepAlive, 5000), make([]int64, 5000)
		for i := range all {
			all[i].ID, want[i] = int64(i), int64(i)
		}
		var replicas sync.WaitGroup
		for range 40 {
			replicas.Go(func() {
				if result := p.Renew(t.Context(), all); !slices.Equal(result.TTLs, want) {
					t.Errorf("%d answers are missing or out of order: %v", len(result.TTLs), result.Err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		replicas.Wait()
	})
}

func TestABatchEntersTheWindowInPiecesOfBoundedWork(t *testing.T) {
	const part, long = state.LongWork * 3 / 10, state.LongWork + 1
	var writes []write
	for _, work := range []int64{0, long, long, part, part, 0, part, part} {
		writes = append(writes, write{command: revocation(work), lane: ordinary})
	}
	var counts, jobs []int
	for len(writes) > 0 {
		next := nextPiece(writes, new(file).Work, windowOverhead)
		if next.beginsJob {
			jobs = append(jobs, len(counts))
		}
		counts, writes = append(counts, next.count), writes[next.count:]
	}
	storetest.Equal(t, "the pieces' sizes, and those that are jobs", fmt.Sprint(counts, jobs), "[1 1 1 4 1] [1 2]")
}

func TestAWriteThatWaitsForRoomOutlastsItsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hop{next: unshown((&hop{propose: succeed}).path(t))}
		p := unshown(h.path(t))
		h.full.Store(true)
		time.AfterFunc(time.Second, func() { p.opts.Forwarder.Routes.Set(route.Route{Leader: 2, Term: 2}) })
		storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err)
	})
}

func TestAnExpiryPassesWritesThatWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unshown((&hop{propose: succeed}).path(t))
		all := piece{cost: cost{writes: windowBytes}}
		p.window.tryEnter(all)
		go p.window.enter(t.Context(), &all, time.Now()) // and never leaves
		time.Sleep(time.Second)
		time.AfterFunc(time.Millisecond, func() { p.window.leave(all) })
		storetest.Must(t, p.Propose(t.Context(), state.Expire([]state.LeaseStamp{{ID: 1}})))
	})
}

// Five replicas that each pass on a batch every millisecond pile up 50,000 in ten seconds.
func BenchmarkKeepAlivePassesWritesBehindAJob(b *testing.B) {
	w := window{
		inJob:     func() bool { return true },
		fits:      func(int64) bool { return true },
		entryCost: func() int64 { return windowOverhead },
	}
	var started sync.WaitGroup
	for range 50_000 {
		started.Add(1)
		go func() {
			started.Done()
			w.enter(b.Context(), &piece{cost: cost{writes: windowOverhead}, waitsForJob: true}, time.Now())
		}()
		started.Wait()
		w.review()
	}
	keepAlive := piece{cost: cost{renewals: windowOverhead}}
	for b.Loop() {
		w.enter(b.Context(), &keepAlive, time.Now())
		w.leave(keepAlive)
	}
}

func TestABatchOfTooMuchWorkGetsADefiniteAnswerForEachWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var applied, confirmed atomic.Int64
		leader := unshown((&hop{propose: func(state.Command) state.Result {
			time.Sleep(100 * time.Millisecond)
			applied.Add(1)
			return state.Result{}
		}}).path(t))
		r := newRequest(t.Context(), 100)
		began := time.Now()
		leader.submit(r, slices.Repeat([]state.Command{revocation(state.LongWork)}, len(r.outcomes)))
		if r.await(); time.Since(began) >= leader.limit() {
			t.Errorf("the answer took %v, so a replica that forwarded the batch has given up on all of it", time.Since(began))
		}
		for _, o := range r.outcomes {
			if o.Err == nil {
				confirmed.Add(1)
			} else {
				storetest.Equal(t, "an error", o.Err, rpctypes.ErrGRPCRequestTooManyRequests)
			}
		}
		storetest.Equal(t, "writes confirmed", confirmed.Load(), applied.Load())
	})
}

func TestTheWindowHoldsTheSameTimeOfSmallWritesAtAnySpeed(t *testing.T) {
	p := (&hop{}).path(t)
	for _, commit := range []time.Duration{0, 40 * time.Millisecond} {
		for _, entry := range []time.Duration{4 * time.Microsecond, 20 * time.Microsecond} {
			p.opts.Speed = func() (_, _ time.Duration) { return entry, commit }
			var held time.Duration
			put := []write{{command: storetest.Put(1), size: 300, lane: ordinary}}
			w := window{inJob: p.job.running, fits: func(int64) bool { return true }}
			for w.tryEnter(nextPiece(put, new(file).Work, p.entryCost())) {
				held += entry
			}
			storetest.Equal(t, fmt.Sprintf("the work in a full window, at %v an entry", entry), held.Round(time.Millisecond), commit+standingTime)
		}
	}
}

func TestWritesThatWaitBecomeCheaperWithTheApplier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, entry := (&hop{}).path(t), time.Millisecond
		p.opts.Speed = func() (_, _ time.Duration) { return entry, 0 }
		put := []write{{command: storetest.Put(1), size: 300, lane: ordinary}}
		var entered atomic.Int64
		const burst = 3 * windowBytes / mostEntryCost
		for range burst {
			next := nextPiece(put, new(file).Work, p.entryCost())
			go func() {
				if p.window.enter(t.Context(), &next, time.Now()) {
					entered.Add(1)
				}
			}()
		}
		synctest.Wait()
		storetest.Equal(t, "writes in the window", entered.Load(), burst/3)

		entry = 4 * time.Microsecond
		p.window.leave(piece{cost: cost{writes: windowBytes}})
		synctest.Wait()
		storetest.Equal(t, "writes that have entered", entered.Load(), burst)
	})
}

// slowLog takes a long time over each commit, however many share it. The applier turns out to be quick.
type slowLog struct {
	*hop
	applied atomic.Bool
}

func (l *slowLog) Propose(_ context.Context, commands []state.Command) ([]state.Result, error) {
	time.Sleep(1200 * time.Millisecond)
	l.applied.Store(true)
	return make([]state.Result, len(commands)), nil
}

func (l *slowLog) speed() (entry, commit time.Duration) {
	if l.applied.Load() {
		return 100 * time.Microsecond, longestWindow
	}
	return time.Millisecond, longestWindow
}

func TestOneBatchOfSmallWritesMayFillTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &slowLog{hop: new(hop)}
		p := unshown(log.path(t))
		p.opts.Upstream, p.opts.Speed = log, log.speed
		p.accounts[ordinary].small = memory.NewPool(1 << 30).NewAccount()
		burst := slices.Repeat([]state.Command{storetest.Put(1)}, 8000)
		r := newRequest(t.Context(), len(burst))
		r.source = relayed
		p.submit(r, burst)
		r.await()

		refused := slices.DeleteFunc(r.outcomes, func(o outcome) bool { return o.Err == nil })
		storetest.Equal(t, "refused writes", len(refused), 0)
	})
}

// Promises: lease-4.
func TestAFleetsKeepAlivesShareOneSlowCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit, fleet = 1600 * time.Millisecond, 40_000
		p := unshown((&hop{propose: func(command state.Command) state.Result {
			all, err := command.KeepAlives()
			time.Sleep(commit)
			return state.Result{TTLs: make([]int64, len(all)), Err: err}
		}}).path(t))
		p.renewals.commitTime = func() time.Duration { return commit }
		var replicas sync.WaitGroup
		began := time.Now()
		for first := 0; first < fleet; first += 1000 {
			replicas.Go(func() {
				if err := p.Renew(t.Context(), keepAlivesFrom(first, 1000)).Err; err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if replicas.Wait(); time.Since(began) >= 2*commit {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}
