package lease

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/statetest"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// lateness is the most that a lease outlives its TTL while there is a leader.
const lateness = slack + checkInterval + time.Millisecond

// self is the ID of a fixture's member.
const self = 1

// A fixture is Timers on a real store. Time is synctest's, so the limits are exact.
type fixture struct {
	*statetest.Store
	t                        *testing.T
	timers                   *Timers
	leaderless, follower     atomic.Bool
	record                   serviceRecord
	attendance               Attendance
	applying                 wait.Mutex
	lateSomewhere            atomic.Bool
	slowdown                 atomic.Int64
	applied, unapplied       atomic.Uint64
	onPin, onStamp, onExpire func([]state.LeaseStamp) // set before the call that they interrupt
}

func withTimers(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Store: statetest.New(t), t: t}
		serving := func() bool { return !f.leaderless.Load() }
		redials := newRedials(f.Store, serving, &f.record)
		f.timers = NewTimers(TimerOptions{
			Redials:  redials,
			Self:     func() uint64 { return self },
			Readmit:  func(uint64) error { return nil },
			Presence: func(context.Context) Presence { return f.attendance.Ping() },
			Pin: func() *backend.View {
				defer interrupt(&f.onPin, nil)
				return f.Pin()
			},
			HasLeader:     func() bool { return !f.leaderless.Load() },
			IsLeader:      func() bool { return !f.leaderless.Load() && !f.follower.Load() },
			Slowdown:      func() int { return max(int(f.slowdown.Load()), 1) },
			LateSomewhere: f.lateSomewhere.Load,
			Progress: func() (applied, committed uint64) {
				return 1 + f.applied.Load(), 1 + f.applied.Load() + f.unapplied.Load()
			},
			Expire: func(_ context.Context, stamps []state.LeaseStamp) error {
				f.applying.Lock()
				defer f.applying.Unlock()
				interrupt(&f.onExpire, stamps)
				return f.Apply(state.Expire(stamps)).Err
			},
			Stamp: func(_ context.Context, leases []state.LeaseStamp) error {
				f.applying.Lock()
				defer f.applying.Unlock()
				interrupt(&f.onStamp, leases)
				return f.Apply(state.StampLeases(leases)).Err
			},
			ChangeHold: func(_ context.Context, command state.Command) error {
				f.applying.Lock()
				defer f.applying.Unlock()
				return f.Apply(command).Err
			},
			AutoHold: autoHold,
			Logger:   slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		})
		f.Published = func(_ *backend.View, fx state.Effects) { f.timers.Applied(&fx, 0) }
		var running sync.WaitGroup
		running.Go(func() { f.timers.Run(t.Context()) })
		running.Go(func() { redials.Run(t.Context()) })
		t.Cleanup(running.Wait)
		synctest.Wait()
		test(f)
	})
}

// interrupt runs a hook once.
func interrupt(hook *func([]state.LeaseStamp), stamps []state.LeaseStamp) {
	if run := *hook; run != nil {
		*hook = nil
		run(stamps)
	}
}

func (f *fixture) grant(id, ttl int64) { f.Do(&pb.LeaseGrantRequest{ID: id, TTL: ttl}) }

func (f *fixture) renew(id int64) {
	f.Apply(state.KeepAlives([]state.KeepAlive{{ID: id, Credential: state.Server}}))
}

func (f *fixture) remaining(id int64) (left time.Duration, timed bool) {
	left = f.timers.TimeLeft([]int64{id})[0]
	return left, left != Ended && left != Untimed
}

func (f *fixture) leases() (count int) {
	view := f.Pin()
	defer view.Release()
	if err := state.Leases(view, func(state.LeaseChange) { count++ }); err != nil {
		f.t.Fatal(err)
	}
	return count
}

// expectEndAfter checks that the one lease lasts this much longer, and little more.
func (f *fixture) expectEndAfter(left time.Duration) {
	f.t.Helper()
	if time.Sleep(left); f.leases() != 1 {
		f.t.Fatal("the lease ended early")
	}
	if time.Sleep(lateness); f.leases() != 0 {
		f.t.Fatal("the lease did not end")
	}
}

func TestLeaseEndsItsTTLAfterTheLastRenewal(t *testing.T) {
	withTimers(t, func(f *fixture) {
		time.Sleep(time.Hour)
		f.grant(1, 10)
		time.Sleep(9 * time.Second)
		if left, ok := f.remaining(1); !ok || left != time.Second {
			f.t.Errorf("Remaining = %v, %t, want 1s", left, ok)
		}
		f.renew(1)
		f.expectEndAfter(10 * time.Second)
	})
}

func TestKeepAliveSparesALeaseAtEachStageOfItsEnd(t *testing.T) {
	for _, stage := range []string{"before the stamp", "before the expiry"} {
		withTimers(t, func(f *fixture) {
			keepAlive := func() { f.Apply(state.KeepAlives([]state.KeepAlive{{ID: 1}})) }
			renewed, hook := make(chan struct{}), &f.onStamp
			if stage == "before the expiry" {
				hook = &f.onExpire
			}
			*hook = func([]state.LeaseStamp) {
				keepAlive()
				close(renewed)
			}
			f.grant(1, 10)
			keepAlive()
			select {
			case <-renewed:
			case <-time.After(time.Minute):
				f.t.Fatalf("the lease was never %s", stage)
			}
			f.expectEndAfter(10 * time.Second)
		})
	}
}

func TestStampOfADeposedLeaderChangesNoLeasesTime(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		f.Apply(state.KeepAlives([]state.KeepAlive{{ID: 1}}))
		time.Sleep(4 * time.Second)
		f.Apply(state.StampLeases([]state.LeaseStamp{{ID: 1}}))
		f.expectEndAfter(6 * time.Second)
	})
}

func TestLeaseAgesSlowlyWhileRenewalsAreLateAndStillEnds(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		f.slowdown.Store(10)
		time.Sleep(time.Minute + time.Millisecond)
		f.slowdown.Store(1)
		f.expectEndAfter(4 * time.Second)

		f.slowdown.Store(10)
		f.grant(2, 10)
		if time.Sleep(10 * (10*time.Second + lateness)); f.leases() != 0 {
			f.t.Error("an abandoned lease outlived ten times its TTL")
		}
	})
}

func TestLongestTTLDoesNotOverflow(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.timers.mu.Lock()
		f.timers.clock.elapsed = 20 * 365 * 24 * time.Hour
		f.timers.mu.Unlock()
		f.grant(1, 9_000_000_000)
		if time.Sleep(time.Minute); f.leases() != 1 {
			f.t.Error("the lease ended")
		}
	})
}

func TestOutageDoesNotCount(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 100) // which outlasts the wait for clients to dial
		time.Sleep(4 * time.Second)
		synctest.Wait()
		f.leaderless.Store(true)
		time.Sleep(time.Minute)
		synctest.Wait()
		f.leaderless.Store(false)
		f.expectEndAfter(96 * time.Second)
	})
}

func TestTimeBeforeAnOutageWasNoticedIsGivenBack(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.timers.mu.Lock()
		f.timers.clock.blindness = 3 * time.Second
		f.timers.mu.Unlock()
		outage := func(d time.Duration) {
			synctest.Wait()
			f.leaderless.Store(true)
			time.Sleep(d)
			synctest.Wait()
			f.leaderless.Store(false)
		}
		f.grant(1, 100) // which outlasts the wait for clients to dial
		time.Sleep(4 * time.Second)
		outage(time.Minute)
		time.Sleep(4 * time.Second)
		outage(time.Second) // a short one gives back only its own length
		f.expectEndAfter((100 - 4 + 3 - 4 + 1) * time.Second)
	})
}

// Promises: lease-9.
func TestClockGainsATenthOfServiceHoweverOutagesCome(t *testing.T) {
	const step = 50 * time.Millisecond
	for _, slowdown := range []int{1, 2, MostSlowdown} {
		for _, up := range []time.Duration{step, 10 * step, 60 * step} {
			synctest.Test(t, func(t *testing.T) {
				var led bool
				c := clock{hasLeader: func() bool { return led }, slowdown: func() int { return slowdown }, blindness: 14 * step, lastRead: time.Now()}
				run := func(withLeader bool, d time.Duration) {
					for led = withLeader; d > 0; d -= step {
						time.Sleep(step)
						c.now()
					}
				}
				for range MostSlowdown {
					run(true, up)
					run(false, time.Second)
				}
				if c.elapsed < up {
					t.Errorf("ten spans of %v at a slowdown of %d counted for %v", up, slowdown, c.elapsed)
				}
			})
		}
	}
}

// Promises: lease-10.
func TestOneLateMemberAddsOnlyTheGraceToALease(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.lateSomewhere.Store(true)
		f.grant(1, 600)
		f.expectEndAfter(600*time.Second + grace)
	})
}

func TestHolderHasTimeToReturnAfterAnOutage(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 3)
		time.Sleep(3*time.Second + time.Millisecond)
		f.leaderless.Store(true)
		time.Sleep(2 * time.Second) // too short for a wait for clients to dial
		f.leaderless.Store(false)
		f.expectEndAfter(grace - checkInterval)
	})
}

func TestStuckApplierEndsNoLease(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		f.unapplied.Store(1)
		time.Sleep(20 * time.Second)
		if left, _ := f.remaining(1); left < 7*time.Second || left > 8*time.Second {
			f.t.Errorf("the lease has %v left, want it to age at a tenth", left)
		}
		if time.Sleep(time.Hour); f.leases() != 1 {
			f.t.Fatal("the lease ended, though its renewal may be waiting")
		}
	})
}

// longWrite keeps the applier at one entry for that long. It begins and ends between two checks.
func (f *fixture) longWrite(takes time.Duration) {
	time.Sleep(time.Millisecond)
	f.unapplied.Store(1)
	time.Sleep(takes)
	f.applied.Add(1)
	f.unapplied.Store(0)
}

func TestAbandonedLeaseThatRanOutInALongWriteEndsWithIt(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 3)
		f.longWrite(time.Minute) // at a tenth, twice the TTL
		if time.Sleep(lateness); f.leases() != 0 {
			f.t.Error("the lease outlived the write in which its TTL ran out")
		}
	})
}

func TestAbandonedLeaseEndsInARunOfLongWrites(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		for range 3 { // two use up the TTL at a tenth, and the last sees the end
			f.longWrite(time.Minute)
			time.Sleep(checkInterval)
		}
		if f.leases() != 0 {
			f.t.Error("the lease did not end")
		}
	})
}

// No check finds the applier idle.
//
// Promises: lease-13.
func TestAbandonedLeaseEndsInLongWritesWithNoGap(t *testing.T) {
	for _, takes := range []time.Duration{210 * time.Millisecond, 450 * time.Millisecond, time.Second, 7 * time.Second} {
		withTimers(t, func(f *fixture) {
			const ttl = 2
			f.grant(1, ttl)
			time.Sleep(time.Millisecond)
			f.unapplied.Store(1)
			for end := time.Now().Add(MostSlowdown*(ttl*time.Second+slack) + 3*takes); time.Now().Before(end); f.applied.Add(1) {
				time.Sleep(takes)
			}
			if f.leases() != 0 {
				f.t.Errorf("the lease did not end in writes of %v", takes)
			}
		})
	}
}

func TestLongWriteProlongsNoLeaseThatIsGrantedOrRenewedAfterIt(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 2)
		f.longWrite(10 * time.Second)
		time.Sleep(checkInterval) // until its end is noticed
		f.renew(1)
		f.expectEndAfter(2 * time.Second)

		time.Sleep(time.Hour) // with no lease, the clock is not read
		f.grant(2, 2)
		f.expectEndAfter(2 * time.Second)
	})
}

func TestHugeExpiryAgesOtherLeasesAsAnyLongWrite(t *testing.T) {
	withTimers(t, func(f *fixture) {
		ended := make(chan struct{})
		f.onExpire = func([]state.LeaseStamp) {
			defer close(ended)
			f.unapplied.Store(1)
			defer f.unapplied.Store(0)
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				f.remaining(2) // the clock moves only if it is read, as by each keep-alive
			}
			f.applied.Add(1)
		}
		f.grant(1, 2)
		f.grant(2, 5)
		<-ended
		if time.Sleep(time.Second); f.leases() != 1 {
			f.t.Error("a lease ran out at full speed while another's keys were deleted")
		}
	})
}

func TestPauseDoesNotCount(t *testing.T) {
	c := clock{slowdown: func() int { return 1 }, hasLeader: func() bool { return true }, lastRead: time.Now().Add(-time.Hour)}
	if got := c.now(); got != longestStep {
		t.Errorf("an hour's pause counted for %v, want %v", got, longestStep)
	}
}

func TestNewLeaderKnowsWhatIsLeft(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.follower.Store(true)
		f.grant(1, 10)
		if time.Sleep(time.Minute); f.leases() != 1 {
			f.t.Fatal("a follower ended the lease")
		}
		f.renew(1)
		time.Sleep(7 * time.Second)
		f.follower.Store(false)
		f.expectEndAfter(3 * time.Second)
	})
}

func TestRenewalAheadOfAnExpiryInTheLogWins(t *testing.T) {
	withTimers(t, func(f *fixture) {
		renewed := make(chan struct{})
		f.onExpire = func([]state.LeaseStamp) { f.renew(1); close(renewed) }
		f.grant(1, 5)
		<-renewed
		f.expectEndAfter(5 * time.Second)
	})
}

func TestRebuildYieldsToWhatTheApplierReportsMeanwhile(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		f.grant(2, 10)
		f.grant(3, 5)
		time.Sleep(4 * time.Second)
		f.onPin = func([]state.LeaseStamp) { // the rebuild now holds a view from before these
			f.renew(1)
			f.Do(&pb.LeaseRevokeRequest{ID: 2})
		}
		f.timers.Rebuild()
		synctest.Wait()
		if left, _ := f.remaining(3); left != 5*time.Second {
			f.t.Errorf("a rebuilt timer has %v left, want its full TTL", left)
		}
		if _, ok := f.remaining(2); ok {
			f.t.Error("the rebuild revived a revoked lease's timer")
		}
		time.Sleep(6 * time.Second)
		f.expectEndAfter(4 * time.Second) // with the view's older stamp, lease 1 would never end
	})
}

func TestSwapDuringARebuildStartsAnother(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.onPin = func([]state.LeaseStamp) {
			f.Published = nil // the lease arrives inside a file
			f.grant(1, 10)
			f.timers.Rebuild()
		}
		f.timers.Rebuild()
		f.expectEndAfter(10 * time.Second)
	})
}

func TestFleetExpiresInSmallEntries(t *testing.T) {
	withTimers(t, func(f *fixture) {
		const fleet = 40_000
		grants := make([]proto.Message, fleet)
		for i := range grants {
			grants[i] = &pb.LeaseGrantRequest{ID: int64(i + 1), TTL: 5}
		}
		var largest atomic.Int64
		f.Published = func(_ *backend.View, fx state.Effects) {
			if fx.Leases[0].TTL == 0 {
				largest.Store(max(largest.Load(), int64(len(fx.Leases))))
			}
			f.timers.Observe(fx.Leases)
		}
		f.Do(grants...)
		time.Sleep(5*time.Second + lateness)
		if left := f.leases(); left != 0 || largest.Load() != expiryBatch {
			f.t.Errorf("%d leases are left and one entry ended %d, want 0 and %d", left, largest.Load(), expiryBatch)
		}
	})
}

func TestMassExpiryKeepsSeveralBatchesInFlightAndPassesOneThatFails(t *testing.T) {
	withTimers(t, func(f *fixture) {
		const rounds, commit = 2, time.Second
		grants := make([]proto.Message, rounds*expiriesInFlight*expiryBatch)
		for i := range grants {
			grants[i] = &pb.LeaseGrantRequest{ID: int64(i + 1), TTL: 5}
		}
		expire := f.timers.opts.Expire
		f.timers.opts.Expire = func(ctx context.Context, stamps []state.LeaseStamp) error {
			if time.Sleep(commit); stamps[0].ID == 1 {
				return errors.Join(errors.New("lease 1 is refused"), expire(ctx, stamps[1:]))
			}
			return expire(ctx, stamps)
		}
		f.Do(grants...)
		if time.Sleep(5*time.Second + lateness + rounds*commit); f.leases() != 1 {
			f.t.Errorf("%d leases are left, want only the refused one", f.leases())
		}
	})
}

func TestLeasesThatRunOutInAStreamEndInSmallBatches(t *testing.T) {
	withTimers(t, func(f *fixture) {
		const leases, each, commit = 4000, 40, 10 * time.Millisecond
		var large atomic.Int64
		expire := f.timers.opts.Expire
		f.timers.opts.Expire = func(ctx context.Context, stamps []state.LeaseStamp) error {
			if len(stamps) > 4*each {
				large.Add(1)
			}
			time.Sleep(commit)
			return expire(ctx, stamps)
		}
		for first := 0; first < leases; first += each {
			grants := make([]proto.Message, each)
			for i := range grants {
				grants[i] = &pb.LeaseGrantRequest{ID: int64(first + i + 1), TTL: 5}
			}
			f.Do(grants...)
			time.Sleep(commit)
		}
		time.Sleep(5*time.Second + lateness)
		if left := f.leases(); left != 0 || large.Load() > 1 {
			f.t.Errorf("%d leases are left and %d batches were large, want none and at most the first", left, large.Load())
		}
	})
}
