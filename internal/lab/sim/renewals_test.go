//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

func (o operator) grant(at *machine, ttl time.Duration) (id int64) {
	o.await(at, "grant a lease", func(ctx context.Context) error {
		reply, err := pb.NewLeaseClient(at.conn()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(ttl.Seconds())})
		id = reply.GetID()
		return err
	})
	return id
}

// slowestRenewal renews a lease ten times a second at each machine, during a part of a story.
func (o operator) slowestRenewal(lease int64, machines []*machine, during func()) (slowest time.Duration) {
	renewing, stop := context.WithCancel(o.ctx)
	var (
		mu    sync.Mutex
		calls errgroup.Group
	)
	for _, m := range machines {
		calls.Go(func() error {
			for wait.Sleep(renewing, 100*time.Millisecond) {
				began := time.Now()
				if reply, err := torture.Renew(o.ctx, pb.NewLeaseClient(m.conn()), lease); reply.GetTTL() <= 0 {
					return fmt.Errorf("%s answered a keep-alive with %v: %w", m.name, reply, err)
				}
				mu.Lock()
				slowest = max(slowest, time.Since(began))
				mu.Unlock()
			}
			return nil
		})
	}
	during()
	stop()
	o.must(calls.Wait())
	return slowest
}

// Promises: lease-4.
func TestKeepAlivesWaitForNoSyncWhileAMemberIsDown(t *testing.T) {
	const sync = 1500 * time.Millisecond
	playStory(t, 1, func(o operator) {
		leader, followers := o.settled()
		lease := o.grant(leader, time.Minute)
		defer o.writeSteadily(leader)()
		o.crash(followers[0])
		time.Sleep(3 * time.Second)
		slowest := o.slowestRenewal(lease, except(o.machines, followers[0]), func() {
			slowDisks(sync, o.machines...)
			time.Sleep(10 * time.Second)
		})
		if slowest > sync/2 {
			o.must(fmt.Errorf("a keep-alive took %v", slowest))
		}
	})
}

// Promises: lease-4.
func TestKeepAlivesWaitForNoSyncInARollingRestartOnSlowDisks(t *testing.T) {
	const sync = 500 * time.Millisecond
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		lease := o.grant(leader, time.Minute)
		defer o.writeSteadily(followers[0])()
		slowDisks(sync, o.machines...)
		for _, m := range []*machine{leader, followers[1], leader} {
			time.Sleep(10 * time.Second)
			slowest := o.slowestRenewal(lease, except(o.machines, m), func() {
				o.must(m.Terminate(o.ctx))
				o.start(m)
				o.requireAllServe()
			})
			if slowest > sync {
				o.must(fmt.Errorf("a keep-alive took %v while %s restarted", slowest, m.name))
			}
		}
	})
}

// Promises: lease-4.
func TestKeepAlivesWaitForNoSyncInAHandOverBesideAnExcusedVoter(t *testing.T) {
	const sync = 500 * time.Millisecond
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		lease := o.grant(leader, time.Minute)
		defer o.writeSteadily(leader)()
		o.drain(followers[0])
		slowDisks(sync, o.machines...)
		time.Sleep(10 * time.Second)
		slowest := o.slowestRenewal(lease, []*machine{leader, followers[1]}, func() {
			o.must(o.moveLead(leader, followers[1]))
			time.Sleep(5 * time.Second)
		})
		if slowest > sync {
			o.must(fmt.Errorf("a keep-alive took %v", slowest))
		}
	})
}

// Its voters can neither all answer nor excuse it until they have elected another.
func TestKeepAlivesWaitForNoSyncWhenTheLeaderDiesOnSlowDisks(t *testing.T) {
	const sync = 400 * time.Millisecond
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		lease := o.grant(leader, time.Minute)
		slowDisks(sync, o.machines...)
		defer o.writeSteadily(followers[0])()
		time.Sleep(5 * time.Second)
		var slowest time.Duration
		late := o.try(func() {
			slowest = o.slowestRenewal(lease, followers, func() {
				o.crash(leader)
				time.Sleep(10 * time.Second)
			})
		})
		if late == nil && slowest > 2*sync {
			late = fmt.Errorf("a keep-alive took %v", slowest)
		}
		knownbug.Fails(t, late)
	})
}

// The follower gets no loan until it has recovered from its stall, and stands before that.
//
// Promises: lease-1.
func TestAnExcusedVoterThatLeadsAtOnceEndsNoLeaseEarly(t *testing.T) {
	const ttl = 30 * time.Second
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		excused, lease := followers[0], o.grant(leader, ttl)
		defer o.writeSteadily(leader)()
		slowDisks(250*time.Millisecond, o.machines...)
		time.Sleep(ttl * 2 / 3)
		excused.disk.setPlan(hungDisk)
		time.Sleep(4 * time.Second)
		renewed := time.Now()
		if !o.renews(leader, lease) || time.Since(renewed) > 100*time.Millisecond {
			o.must(errors.New("the lease was not renewed directly"))
		}
		slowDisks(250*time.Millisecond, excused)
		time.Sleep(500 * time.Millisecond)
		o.must(o.moveLead(leader, excused))
		time.Sleep(time.Until(renewed.Add(ttl)))
		o.requireLeader("after the hand-over", excused)
		o.must(o.call(leasesLeft(excused, []int64{lease}, 1)))
	})
}

// A tenant holds one lease after another. It lets each run low, renews it once or twice, and then waits for its end.
type tenant struct {
	operator
	ttl time.Duration
}

func (t tenant) anywhere() *machine { return pick(t.random, t.machines) }

func (t tenant) holdOne() {
	var lease int64
	asked := time.Now()
	if t.call(func(ctx context.Context) error {
		request := &pb.LeaseGrantRequest{TTL: int64(t.ttl.Seconds())}
		reply, err := pb.NewLeaseClient(t.anywhere().conn()).LeaseGrant(ctx, request)
		lease = reply.GetID()
		return err
	}) != nil {
		return
	}
	safeUntil := asked.Add(t.ttl)
	for range 1 + t.random.IntN(2) {
		time.Sleep(between(t.random, t.ttl/2, t.ttl*5/4))
		if sent := time.Now(); t.renews(t.anywhere(), lease) {
			safeUntil = sent.Add(t.ttl)
		}
	}
	revoked := false
	if t.random.IntN(3) == 0 {
		revoked, safeUntil = t.revokes(lease), time.Now() // one that fails may still apply
	}
	giveUp := time.Now().Add(10 * time.Minute)
	for ; !revoked && !t.lacks(t.anywhere(), lease); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.must(fmt.Errorf("lease %x does not end", lease))
		}
	}
	if early := time.Until(safeUntil); early > 0 {
		t.must(fmt.Errorf("lease %x ended %v early", lease, early))
	}
	for _, m := range t.shuffled(t.machines) {
		if t.renews(m, lease) {
			t.must(fmt.Errorf("%s renewed lease %x after its end", m.name, lease))
		}
	}
}

func (t tenant) revokes(lease int64) bool {
	return t.call(func(ctx context.Context) error {
		_, err := pb.NewLeaseClient(t.anywhere().conn()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease})
		return err
	}) == nil
}

// lacks does not ask for the time to live, since the answer to that can lengthen the members' timers.
func (t tenant) lacks(m *machine, lease int64) (lacks bool) {
	_ = t.call(func(ctx context.Context) error { // an error says nothing
		reply, err := pb.NewLeaseClient(m.conn()).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
		lacks = err == nil && !slices.ContainsFunc(reply.Leases, func(l *pb.LeaseStatus) bool { return l.ID == lease })
		return err
	})
	return lacks
}

// unsettle takes a voter away for a while, and soon after its return gives it the lead, by a hand-over or by a failure.
func (o operator) unsettle() {
	away := pick(o.random, o.voters())
	others := except(o.machines, away)
	switch o.random.IntN(5) {
	case 0:
		o.restart(away)
	case 1: // only the lead moves
	default:
		cut := pick(o.random, []cluster.Cut{cluster.Reset, cluster.BlackHole})
		o.connect([]*machine{away}, others, cluster.Link{Cut: cut})
		time.Sleep(between(o.random, time.Second, 10*time.Second))
		o.connect([]*machine{away}, others, cluster.Link{})
	}
	o.pause(pick(o.random, []time.Duration{time.Second, 6 * time.Second}))
	if o.random.IntN(4) > 0 {
		o.makeLeader(away, o.voters())
	} else {
		o.restart(o.leaderAmong(o.voters()))
	}
	o.requireAllServe()
	time.Sleep(between(o.random, 5*time.Second, 20*time.Second))
}

// Promises: lease-1, lease-2, lease-13.
func TestDirectRenewalsEndNoLeaseEarlyAndBringNoneBack(t *testing.T) {
	const tenants, ttl = 30, 20 * time.Second
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			seed := uint64(voters)
			playSeeded(t, seed, voters, 0, func(o operator) {
				o.settled()
				slowDisks(250*time.Millisecond, o.machines...)
				faults, stop := context.WithCancel(o.ctx)
				var holding errgroup.Group
				for i := range uint64(tenants) {
					one := tenant{operator{o.world, o.ctx, rand.New(rand.NewPCG(seed, i))}, ttl}
					holding.Go(func() error {
						return o.try(func() {
							for one.pause(ttl); faults.Err() == nil; time.Sleep(time.Second) {
								one.holdOne()
							}
						})
					})
				}
				for range 12 {
					o.unsettle()
				}
				stop()
				o.must(holding.Wait())
			})
		})
	}
}

// leadAfterPauses hands the lead to a voter 1.5 s after the last of its short pauses, on slow disks.
// It returns an error if an abandoned lease then ends late.
func (o operator) leadAfterPauses(pauses int) error {
	const ttl = 30 * time.Second
	leader, followers := o.settled()
	defer o.writeSteadily(leader)()
	slowDisks(210*time.Millisecond, o.machines...)
	abandoned, granted := o.grant(leader, ttl), time.Now()
	o.slowestRenewal(o.grant(leader, time.Hour), followers[1:], func() {
		time.Sleep(ttl / 2)
		for range pauses {
			followers[0].Pause()
			time.Sleep(400 * time.Millisecond)
			followers[0].Resume()
			time.Sleep(1500 * time.Millisecond)
		}
		o.must(o.moveLead(leader, followers[0]))
	})
	time.Sleep(time.Until(granted.Add(ttl + 10*time.Second)))
	return o.call(leasesLeft(leader, []int64{abandoned}, 0))
}

// Promises: lease-12.
func TestALeaseKeepsItsAgeUnderAVoterThatMissedOneDirectRenewal(t *testing.T) {
	playStory(t, 0, func(o operator) { o.must(o.leadAfterPauses(1)) })
}

func TestALeaseKeepsItsAgeUnderAVoterThatMissedDirectRenewalsTwice(t *testing.T) {
	playStory(t, 0, func(o operator) { knownbug.FailsAtTimes(t, o.leadAfterPauses(2)) })
}
