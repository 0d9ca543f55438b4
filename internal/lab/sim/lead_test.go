//go:build !race

package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
	"github.com/swapline/swapline/internal/wait"
)

var hungDisk = fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Stall}}}

func slowDisks(delay time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.disk.setPlan(fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Slow, Delay: delay}}})
	}
}

// settled founds the cluster, and returns its leader once the voters know each other's rhythm.
func (o operator) settled() (leader *machine, followers []*machine) {
	o.install(torture.Load{})
	o.awaitProven(o.voters()...)
	time.Sleep(5 * time.Second)
	leader = o.leaderAmong(o.voters())
	return leader, except(o.voters(), leader)
}

// writeSteadily sends 50 writes a second, and waits for none.
func (o operator) writeSteadily(m *machine) (stop func()) {
	ctx, stop := context.WithCancel(o.ctx)
	go func() {
		for wait.Sleep(ctx, 20*time.Millisecond) {
			go pb.NewKVClient(m.conn()).Put(ctx, &pb.PutRequest{Key: []byte("steady")}) //nolint:errcheck // it is only load
		}
	}()
	return stop
}

func (o operator) termAt(m *machine) uint64 {
	status, err := pb.NewMaintenanceClient(m.conn()).Status(o.ctx, &pb.StatusRequest{})
	o.must(err)
	return status.RaftTerm
}

func (o operator) byID(machines []*machine) []*machine {
	return slices.SortedFunc(slices.Values(machines), func(a, b *machine) int {
		return cmp.Compare(o.votingID(a), o.votingID(b))
	})
}

// moveLead asks once.
func (o operator) moveLead(from, to *machine) error {
	_, err := pb.NewMaintenanceClient(from.conn()).MoveLeader(o.ctx, &pb.MoveLeaderRequest{TargetID: o.votingID(to)})
	return err
}

func (o operator) requireLeader(when string, among ...*machine) {
	if leader := o.leaderAmong(o.running()); len(except(among, leader)) == len(among) {
		o.must(fmt.Errorf("%s leads %s", leader.name, when))
	}
}

func (o operator) running() (machines []*machine) {
	for _, m := range o.voters() {
		if m.Running() {
			machines = append(machines, m)
		}
	}
	return machines
}

// lag gives a voter an applier that keeps moving, and so never stalls, but is seconds behind.
func lag(m *machine) {
	m.applyTime.Store(int64(1300 * time.Millisecond))
	time.Sleep(4 * time.Second)
}

// Promises: lease-4, slow-5.
func TestAVoterWithABacklogStandsLast(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		lagging, sound := o.byID(followers)[0], o.byID(followers)[1] // the lower ID has the first turn
		stop := o.writeSteadily(sound)
		lag(lagging)
		stop()
		time.Sleep(20 * time.Millisecond) // so that the logs are equal
		term := o.termAt(sound)
		leader.expectExit()
		leader.process.Load().end(errDead, false) // which closes its links
		o.must(o.lateWrite(sound))
		o.requireLeader("with a backlog", sound)
		if elections := o.termAt(sound) - term; elections != 1 {
			o.must(fmt.Errorf("it took %d elections", elections))
		}
	})
}

// Promises: lease-4.
func TestALeaderThatIsElectedWithABacklogHandsOver(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		defer o.writeSteadily(leader)()
		lag(followers[0])
		o.must(o.moveLead(leader, followers[0]))
		time.Sleep(time.Second)
		o.requireLeader("with a backlog", leader, followers[1])
	})
}

// Promises: lease-4, slow-4.
func TestEveryHandOverSucceedsOnSlightlySlowDisks(t *testing.T) {
	playSeeded(t, 1, 5, 0, func(o operator) {
		leader, _ := o.settled()
		defer o.writeSteadily(leader)()
		for delay := 110 * time.Millisecond; delay < 300*time.Millisecond; delay += 10 * time.Millisecond {
			slowDisks(delay, o.machines...)
			time.Sleep(3 * time.Second)
			next := pick(o.random, except(o.machines, leader))
			if err := o.moveLead(leader, next); err != nil {
				o.must(fmt.Errorf("with syncs of %v: %w", delay, err))
			}
			leader = next
		}
	})
}

func TestAPreferredVoterWithASlowDiskTakesTheLeadOnceOrIsPassedOver(t *testing.T) {
	for delay, want := range map[time.Duration]uint64{260 * time.Millisecond: 1, 1500 * time.Millisecond: 0} {
		t.Run(delay.String(), func(t *testing.T) {
			playSeeded(t, 1, 5, 0, func(o operator) {
				leader, followers := o.settled()
				defer o.writeSteadily(leader)()
				preferred, term := followers[0], o.termAt(leader)
				o.must(preferred.Terminate(o.ctx))
				preferred.config.Place.Priority = 10
				slowDisks(delay, preferred)
				o.start(preferred)
				for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if err := o.lateWrite(leader); want == 0 {
						o.must(err)
					}
				}
				if elections := o.termAt(leader) - term; elections != want {
					o.must(fmt.Errorf("there were %d elections, want %d", elections, want))
				}
			})
		})
	}
}

func TestAPreferredVoterOfAnIdleClusterLeadsOnlyOnceItsDiskIsQuick(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		preferred, term := followers[0], o.termAt(leader)
		o.must(preferred.Terminate(o.ctx))
		preferred.config.Place.Priority = 10
		slowDisks(time.Second, preferred)
		o.start(preferred)
		time.Sleep(time.Minute)
		if elections := o.termAt(leader) - term; elections != 0 {
			o.must(fmt.Errorf("there were %d elections", elections))
		}
		slowDisks(0, preferred)
		time.Sleep(10 * time.Second)
		o.requireLeader("though the preferred voter's disk is quick again", preferred)
	})
}

// Promises: slow-4.
func TestSlowVotersThatEveryCommitNeedsAreReadyBesideAQuickOne(t *testing.T) {
	playSeeded(t, 1, 5, 0, func(o operator) {
		leader, followers := o.settled()
		defer o.writeSteadily(leader)()
		slowDisks(800*time.Millisecond, followers...)
		time.Sleep(15 * time.Second)
		for range 100 {
			time.Sleep(300 * time.Millisecond)
			o.must(o.checkHealth(pick(o.random, o.machines)))
		}
	})
}

func (o operator) checkHealth(m *machine) error {
	return o.call(func(ctx context.Context) error {
		_, err := pb.NewKVClient(m.conn()).Range(ctx, &pb.RangeRequest{Key: []byte("health")})
		return err
	})
}

func TestAVoterWithAHungDiskIsNotReady(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		defer o.writeSteadily(leader)()
		for _, plan := range []fault.Plan{hungDisk, {}} {
			followers[0].disk.setPlan(plan)
			time.Sleep(5 * time.Second)
			for _, m := range o.machines {
				err := o.checkHealth(m)
				if hung := m == followers[0] && plan.Rules != nil; hung != (err != nil) {
					o.must(errors.Join(fmt.Errorf("%s, whose disk hangs: %t, is healthy: %t", m.name, hung, err == nil), err))
				}
			}
		}
	})
}

// A follower's disk hangs while it has nothing to sync, so only the leader's is seen to.
//
// Promises: slow-4.
func TestReadsGoOnWhileMostDisksHang(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leader, followers := o.settled()
		leader.disk.setPlan(hungDisk)
		saved := o.write(followers[0])
		time.Sleep(1700 * time.Millisecond)         // until just before that is a stall
		o.byID(followers)[1].disk.setPlan(hungDisk) // the other would be the successor
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			o.must(o.call(func(ctx context.Context) error { return o.tryRead(ctx, pick(o.random, o.machines), saved) }))
		}
	})
}

// It stops taking the others' writes as it stops.
func TestALeavingVoterThatIsElectedAgainHandsOverAtOnce(t *testing.T) {
	playStory(t, 0, func(o operator) {
		leaving, others := o.settled()
		id := o.votingID(leaving)
		o.drain(leaving)
		for range 3 {
			time.Sleep(time.Second)
			leader := o.leaderAmong(others)
			_, err := pb.NewMaintenanceClient(leader.conn()).MoveLeader(o.ctx, &pb.MoveLeaderRequest{TargetID: id})
			o.must(err)
			time.Sleep(500 * time.Millisecond)
			began := time.Now()
			o.leaderAmong(others)
			if time.Since(began) > 100*time.Millisecond {
				o.must(fmt.Errorf("it kept the lead for another %v", time.Since(began)))
			}
		}
	})
}
