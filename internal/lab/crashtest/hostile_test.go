//go:build crashpoints

package crashtest

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/storage/vfs"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

func always(step string, action fault.Action) fault.Plan {
	return fault.Plan{Rules: []fault.Rule{{Step: step, Action: action}}}
}

// heal makes the victim's disk well. It must then catch up as the member it was.
func (r *rig) heal(member uint64) {
	r.t.Helper()
	r.set(fault.Plan{})
	r.converge()
	r.wantMember(member)
}

// wantNoAcknowledgement fails if the victim acknowledges a write.
func (r *rig) wantNoAcknowledgement() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), writeTimeout)
	defer cancel()
	if revision, err := r.ledger.write(ctx, r.victim, 0); err == nil {
		r.t.Fatalf("revision %d was acknowledged, though no majority can have synced it", revision)
	}
}

// Promises: trouble-1.
func TestFullLogRefusesWritesAndGoesOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.serve()
	r.set(always("log.write", fault.NoSpace))
	r.awaitFired("log.write")
	r.wantNoAcknowledgement()
	r.heal(r.memberOnDisk())
}

// The replica may stop, as it does at a failed flush. Starting it while the disk
// is still full must do no harm, and it must recover once there is room.
//
// Promises: trouble-1.
func TestFullDisk(t *testing.T) {
	t.Parallel()
	plans := map[string]fault.Plan{"log.write": {Full: true}, "flush.commit": always("flush.commit", fault.NoSpace)}
	for step, plan := range plans {
		for _, voters := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/%d voters", step, voters), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, voters)
				r.serve()
				r.victim = r.leader()
				member := r.memberOnDisk()
				// A disk that filled between a batch and its mark might be given no further batch.
				filling := plan
				filling.Rules = append([]fault.Rule{{Step: "log.mark", Action: fault.Slow}}, plan.Rules...)
				r.set(filling)
				r.awaitFired(step)
				if voters > 1 {
					r.write(r.other(r.victim), 2*trimEvery, valueBytes)
				}
				r.victim.Kill()
				r.set(plan)
				r.start()
				r.awaitFired("")
				r.restarts = 1
				r.heal(member)
			})
		}
	}
}

func TestFullDiskDuringStagingOnlyDelaysTheInstall(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	restart := fallBehind(r)
	r.set(fault.Plan{Rules: []fault.Rule{{Step: "stage.write", Action: fault.NoSpace, Skip: 8}}})
	restart()
	r.awaitFired("stage.write")
	r.wantFreshRead()
	r.heal(r.memberOnDisk())
	if installs, err := r.victim.Metric(t.Context(), installsMetric); installs != 1 {
		t.Errorf("%v installs (%v), want 1", installs, err)
	}
}

// Promises: trouble-1.
func TestNoTransferStartsWithoutRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	restart := fallBehind(r)
	r.set(fault.Plan{Crowded: true})
	restart()
	r.await("the refusal", func(context.Context) error {
		if !strings.Contains(r.victim.Log(), "does not fit") {
			return errors.New("it is not in the log")
		}
		return nil
	})
	if passed, err := r.disk().Passed(); err != nil || strings.Contains(strings.Join(passed, " "), "stage.") {
		t.Errorf("passed %v (%v)", passed, err)
	}
	r.heal(r.memberOnDisk())
}

func TestFullDiskFailsOnlyTheDefragmentation(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	defragment(1)(r)
	for _, plan := range []fault.Plan{{Crowded: true}, always("clean.extent", fault.NoSpace)} {
		r.set(plan)
		if err := r.defragment(); err == nil || !strings.Contains(err.Error(), "no space") {
			t.Fatalf("under %+v: %v", plan, err)
		}
		r.write(r.victim, 1, valueBytes)
	}
	r.set(fault.Plan{})
	r.must(r.defragment())
	r.converge()
}

// wantFreshRead waits for a linearizable read through the victim, which must
// show every write that was acknowledged before it.
func (r *rig) wantFreshRead() {
	r.t.Helper()
	r.await("a read through "+r.victim.Name, func(ctx context.Context) error {
		before := r.ledger.acknowledged()
		reply, err := pb.NewKVClient(r.victim.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte(counterKey)})
		for _, revision := range before {
			if err == nil && reply.Header.Revision < revision {
				r.t.Fatalf("read revision %d after %d was acknowledged", reply.Header.Revision, revision)
			}
		}
		return err
	})
}

// Promises: slow-1.
func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.serve()
	r.victim = r.leader()
	r.set(always("*", fault.Stall))
	r.await("another leader", func(ctx context.Context) error {
		if leader, err := r.Leader(ctx); err != nil || leader == r.victim {
			return errors.Join(err, errors.New("there is none"))
		}
		return nil
	})
	r.write(r.other(r.victim), 3*trimEvery, valueBytes)
	r.wantFreshRead()
	r.heal(r.memberOnDisk())
}

// Promises: slow-2.
func TestFollowerWithABadDiskHoldsNothingUp(t *testing.T) {
	t.Parallel()
	slow := fault.Plan{Rules: []fault.Rule{{Step: "*", Action: fault.Slow, Delay: 100 * time.Millisecond}}}
	for name, plan := range map[string]fault.Plan{"stalled": always("*", fault.Stall), "slow": slow} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3)
			r.serve()
			leader := r.leader()
			r.victim = r.other(leader)
			r.set(plan)
			r.awaitFired("log.")
			r.write(leader, 3*trimEvery, valueBytes)
			r.wantFreshRead()
			r.heal(r.memberOnDisk())
		})
	}
}

// Promises: trouble-7.
func TestSecondProcessIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.serve()
	member := r.memberOnDisk()
	twin := newRig(t, 1).victim // for its unused ports
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary(t), "serve", "--data-dir", r.victim.DataDir,
		"--listen-client-urls", twin.ClientURL, "--listen-peer-urls", twin.PeerURL).CombinedOutput()
	if err == nil || !strings.Contains(string(output), vfs.ErrLocked.Error()) {
		t.Fatalf("the second process ended with %v, and said: %s", err, output)
	}
	r.heal(member)
}

// No write is acknowledged while only a minority can sync it, whether or not the
// leader is in that minority.
//
// Promises: write-1.
func TestMinorityCannotAcknowledge(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ voters, firstStalled int }{{1, 0}, {3, 0}, {3, 1}, {5, 0}, {5, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, c.voters)
			r.serve()
			r.victim = r.leader()
			for i := range c.voters/2 + 1 {
				r.must(r.disks[(r.victim.Index+c.firstStalled+i)%c.voters].Set(always("log.sync", fault.Stall)))
			}
			r.wantNoAcknowledgement()
			r.setAll(fault.Plan{})
			r.converge()
		})
	}
}

func (r *rig) setAll(plan fault.Plan) {
	for _, d := range r.disks {
		r.must(d.Set(plan))
	}
}

// Syncs are slow, so one that an acknowledgement had not waited for would still
// be running at the cut. Then only a majority comes back, without the leader.
// The counters stay, so one that ran ahead of its log would cost that majority a disk.
//
// Promises: write-1.
func TestPowerCutAtAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, voters)
			for range 5 {
				r.serve()
				leader := r.leader()
				r.setAll(fault.Plan{Rules: []fault.Rule{{Step: "log.sync", Action: fault.Slow, Delay: 50 * time.Millisecond}}})
				r.write(leader, 1, valueBytes)
				r.KillAll()
				r.setAll(fault.Plan{})
				for _, d := range r.disks {
					r.must(d.PowerCut())
				}
				r.resumeMajorityAfter(leader)
			}
			r.serve()
			r.converge()
		})
	}
}

// resumeMajorityAfter starts the smallest majority, of the nodes that follow n.
func (r *rig) resumeMajorityAfter(n *cluster.Node) {
	for range len(r.disks)/2 + 1 {
		n = r.other(n)
		r.must(n.Start())
	}
	r.victim = n
	r.wantFreshRead()
	r.write(n, 1, 0)
	r.checkKeys(n, r.ledger.acknowledged())
}
