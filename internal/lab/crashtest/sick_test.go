//go:build crashpoints

package crashtest

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

const (
	downstreamsMetric = "swapline_downstream_replicas"
	stallWarning      = "this replica has stalled"
)

// hangs are the plans that stop one part of a replica.
var hangs = map[string]fault.Plan{"log": always("log.sync", fault.Stall), "flusher": always("flush.commit", fault.Stall)}

func slowSyncs(delay time.Duration) fault.Plan {
	return fault.Plan{Rules: []fault.Rule{
		{Step: "log.sync", Action: fault.Slow, Delay: delay}, {Step: "flush.commit", Action: fault.Slow, Delay: delay},
	}}
}

// trickle replaces the load with so few writes that no overlay fills, and nobody gets many entries behind.
func (r *rig) trickle(through *cluster.Node) {
	r.stopLoad()
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			attempt, cancel := context.WithTimeout(ctx, writeTimeout)
			_, _ = r.ledger.write(attempt, through, 0)
			cancel()
		}
	}()
	r.stopLoad = func() { cancel(); <-stopped }
}

func (r *rig) addReadReplica(upstreams ...*cluster.Node) *cluster.Node {
	r.addDisk(filepath.Join(filepath.Dir(r.victim.DataDir), fmt.Sprint("replica-", len(r.disks)+1)))
	n, err := r.AddReadReplica(upstreams...)
	r.must(err)
	r.write(n, 1, 0)
	return n
}

func (r *rig) awaitMetric(n *cluster.Node, name string, want float64) {
	r.t.Helper()
	r.await(fmt.Sprintf("%s of %s to be %v", name, n.Name, want), func(ctx context.Context) error {
		if got, err := n.Metric(ctx, name); err != nil || got != want {
			return errors.Join(err, fmt.Errorf("it is %v", got))
		}
		return nil
	})
}

func (r *rig) awaitOtherLeader(than *cluster.Node) {
	r.t.Helper()
	r.await("another leader", func(ctx context.Context) error {
		if leader, err := r.Leader(ctx); err != nil || leader == than {
			return errors.Join(err, errors.New("there is none"))
		}
		return nil
	})
}

func (r *rig) term(n *cluster.Node) uint64 {
	status, err := n.Status(r.t.Context())
	r.must(err)
	return status.RaftTerm
}

// Nothing commits until the third voter has a file, so the hung one never falls behind.
//
// Promises: slow-2.
func TestHungFollowerIsNoDonor(t *testing.T) {
	t.Parallel()
	for name, head := range map[string]time.Duration{"long hung": 3 * time.Second, "hung as the fetch begins": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.serve()
			leader := r.leader()
			behind := r.other(leader)
			r.victim = behind
			r.lag()
			r.victim = r.other(behind)
			r.set(always("*", fault.Stall))
			r.awaitFired("log.")
			time.Sleep(head)
			r.must(behind.Start())
			r.write(leader, 3, 0)
			r.heal(r.memberOnDisk())
		})
	}
}

// Promises: slow-1.
func TestLeaderWithOneHungPartHandsOver(t *testing.T) {
	t.Parallel()
	for part, plan := range hangs {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.serve()
			r.victim = r.leader()
			r.trickle(r.other(r.victim))
			r.set(plan)
			r.awaitOtherLeader(r.victim)
			r.awaitMetric(r.victim, "swapline_stalled", 1)
			if want := "stalled=" + part; !strings.Contains(r.victim.Log(), want) {
				t.Errorf("its log does not have %q", want)
			}
			r.heal(r.memberOnDisk())
			r.awaitMetric(r.victim, "swapline_fit", 1)
		})
	}
}

// A leader that gave way now would leave no leader, and so stop the reads too.
//
// Promises: slow-1.
func TestHungLeaderStaysIfNoOtherCouldBeElected(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.serve()
	r.victim = r.leader()
	term := r.term(r.victim)
	r.other(r.victim).Kill()
	r.set(hangs["log"])
	r.awaitMetric(r.victim, "swapline_stalled", 1)
	time.Sleep(2 * time.Second)
	r.wantFreshRead()
	if now := r.term(r.victim); now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}

// Promises: slow-3.
func TestReadReplicaLeavesAStalledVoter(t *testing.T) {
	t.Parallel()
	for part, plan := range hangs {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.serve()
			leader, reader := r.leader(), r.addReadReplica()
			r.trickle(leader)
			r.await("a follower to feed the read replica", func(ctx context.Context) error {
				for _, r.victim = range r.Voters() {
					if fed, _ := r.victim.Metric(ctx, downstreamsMetric); fed > 0 && r.victim != leader {
						return nil
					}
				}
				return errors.New("none does")
			})
			r.set(plan)
			r.awaitMetric(r.victim, downstreamsMetric, 0)
			r.victim = reader
			r.wantFreshRead()
			r.setAll(fault.Plan{})
			r.converge()
		})
	}
}

// Of the voters only the former leader is spared no longer, so it is the likeliest new upstream.
//
// Promises: slow-3.
func TestNoReadReplicaMovesToALeaderThatResignedForItsDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.serve()
	r.victim = r.leader()
	successor, reader := r.other(r.victim), r.addReadReplica()
	r.trickle(successor)
	r.awaitMetric(r.victim, downstreamsMetric, 0)
	r.set(hangs["flusher"])
	r.awaitOtherLeader(r.victim)
	// Under a leader, a read replica looks for another place every few seconds.
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if fed, _ := r.victim.Metric(t.Context(), downstreamsMetric); fed > 0 {
			t.Fatal("the stalled voter feeds the read replica")
		}
	}
	r.victim = reader
	r.wantFreshRead()
	r.setAll(fault.Plan{})
	r.converge()
}

// Promises: slow-3.
func TestReadReplicaLeavesAStalledReadReplica(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.serve()
	voter := r.victim
	r.trickle(voter)
	inner := r.addReadReplica()
	leaf := r.addReadReplica(inner)
	r.awaitMetric(inner, downstreamsMetric, 1)
	r.victim = inner
	r.set(hangs["flusher"])
	r.awaitMetric(inner, downstreamsMetric, 0)
	r.victim = leaf
	r.wantFreshRead()
	r.setAll(fault.Plan{})
	r.converge()
}

// Promises: slow-4.
func TestSlowDisksElectAndCommit(t *testing.T) {
	t.Parallel()
	const slow, slower = 1200 * time.Millisecond, 2300 * time.Millisecond
	// The first is the leader's.
	for _, syncs := range [][]time.Duration{
		{slow, slow, slow}, {slow, slow, slow, slow, slow}, {slower, slower, slower}, {0, 0, slower}, {0, 0, 0, slow, slower},
	} {
		t.Run(fmt.Sprint(syncs), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, len(syncs))
			r.serve()
			r.stopLoad()
			leader := r.leader()
			for i, delay := range syncs {
				r.must(r.disks[(leader.Index+i)%len(syncs)].Set(slowSyncs(delay)))
			}
			leader.Kill()
			r.victim = r.other(leader)
			r.write(r.victim, 2, 0)
			r.setAll(fault.Plan{})
			r.start()
			r.converge()
		})
	}
}

// Promises: slow-4.
func TestEvenlySlowDisksMakeNobodyUnfit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.serve()
	leader := r.leader()
	reader := r.addReadReplica()
	term := r.term(leader)
	r.trickle(leader)
	r.setAll(slowSyncs(2500 * time.Millisecond))
	r.write(reader, 3, 0)
	if now := r.term(leader); now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
	if i := slices.IndexFunc(r.Nodes(), func(n *cluster.Node) bool { return strings.Contains(n.Log(), stallWarning) }); i >= 0 {
		t.Errorf("%s took itself for stalled", r.Node(i).Name)
	}
	r.setAll(fault.Plan{})
	r.converge()
}
