package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	// drainTime lets the requests on a replica finish before it is taken away.
	drainTime = 500 * time.Millisecond
	// bufferedEntries allows for the appends that wait in a paused replica's
	// sockets and queues, and that it will apply on waking.
	bufferedEntries = 1000
	// By default Swapline's log holds as many bytes as its file, between these two. etcd's holds less.
	leastDefaultLog = 64 << 20
	mostDefaultLog  = 512 << 20
	// For a voter that is away for up to awaitedAbsence, it keeps up to one part in awaitedShare of the file.
	awaitedAbsence = time.Minute
	awaitedShare   = 3
	// closeBehind is how far behind the leader a replica has caught up.
	closeBehind = 50 * time.Millisecond
	// staleSample discards a comparison of two indexes read too far apart.
	staleSample = time.Second
	// killLead kills a replica just before a slot begins. Every write in that
	// slot then needs the new leader, so its first success times the failover.
	killLead = 5 * time.Millisecond
)

// cast picks the replica that the fault will hit.
func (r *run) cast(ctx context.Context) (err error) {
	if !r.Fault.hitsReplica() && !r.aimed() && (r.Profiles == "" || len(r.bed.Replicas) == 1) {
		return nil
	}
	if r.Fault == DarkZone {
		r.victim, err = r.awaitPreferredLeader(ctx)
		return err
	}
	if r.leader, err = r.bed.Leader(ctx); err != nil {
		return err
	}
	for _, replica := range r.bed.Replicas {
		named := r.Victim == replica.Name || r.Victim == replica.Endpoint
		voter := replica.Node == nil || !replica.Node.ReadReplica
		if replica != r.leader && (named || (r.Victim == "" && voter)) {
			r.victim = replica
		}
	}
	if r.Fault.hitsLeader() {
		r.victim = r.leader
	}
	if r.victim == nil {
		return fmt.Errorf("--victim must name a monitored replica other than the leader, %s", r.leader.Name)
	}
	return nil
}

// victims are the replicas that the fault takes away.
func (r *run) victims() []*testbed.Replica {
	if r.Fault == DarkZone {
		return r.bed.FirstZone()
	}
	return []*testbed.Replica{r.victim}
}

func (r *run) inject(ctx context.Context) error {
	switch r.Fault {
	case KillLeader, SilenceLeader, HangLeader:
		return r.failLeader(ctx)
	case StallLeader, StallFollower:
		return r.stallDisk(ctx)
	case DarkZone:
		return r.darkenZone(ctx)
	case RollingRestart:
		return r.rollThrough(ctx)
	case Restart:
		return r.restart(ctx)
	case PowerCut:
		return r.cutPower(ctx)
	case Reconnect:
		r.result.Timeline.Away = r.now()
		return r.fleet.Reconnect(ctx)
	case Overload:
		return r.overload(ctx)
	default:
		return r.forceSwap(ctx)
	}
}

// forceSwap keeps the victim away until the log has moved on without it. Its
// clients send their requests elsewhere meanwhile, and are back with it the
// moment that it returns.
func (r *run) forceSwap(ctx context.Context) error {
	if err := r.fleet.Avoid(ctx, r.victim.Endpoint); err != nil {
		return err
	}
	if err := r.sleepUntil(ctx, r.now()+drainTime); err != nil {
		return err
	}
	r.result.Timeline.Away = r.now()
	r.enter(Away)
	outage := r.ownOutage
	if r.Fault == Outside {
		outage = r.outsideOutage
	}
	limited, cancel := context.WithTimeout(ctx, r.CatchUp)
	defer cancel()
	if err := outage(limited); err != nil {
		return fmt.Errorf("take %s away: %w", r.victim.Name, err)
	}
	r.result.Timeline.Returned = r.now()
	if err := r.fleet.Avoid(ctx, ""); err != nil {
		return err
	}
	if err := r.fleet.Surge(ctx); err != nil {
		return err
	}
	r.profile(ctx, "swap", r.Settle)
	if r.Defragment && r.Copy == 0 {
		r.background.Go(func() { r.defragment(ctx) })
	}
	if r.Mishap.happens() {
		undo, err := r.strike(ctx)
		if err != nil {
			return err
		}
		defer undo()
	}
	return r.awaitCatchUp(ctx)
}

func (r *run) ownOutage(ctx context.Context) error {
	if r.Fault == Pause {
		r.victim.Node.Pause()
		defer r.victim.Node.Resume()
	} else {
		r.bed.Cluster.Partition(cluster.Reset, r.victim.Node)
		defer r.bed.Reconnect(r.LinkRate, r.victim.Node)
	}
	var first *pb.StatusResponse
	return cluster.Poll(ctx, func() error {
		status, err := r.leader.Status(ctx)
		if err != nil {
			return err
		}
		first = cmp.Or(first, status)
		if status.Header.GetRevision() < first.Header.GetRevision()+r.writesToMiss(status.DbSize) {
			return errors.New("the log has not moved on far enough")
		}
		if r.Lapse > 0 {
			return r.sleepUntil(ctx, r.plannedReturn())
		}
		return nil
	})
}

// plannedReturn is when the outage should be over, with a little to spare, and no sooner than a lease can end.
func (r *run) plannedReturn() time.Duration {
	if r.Lapse == 0 {
		return 0
	}
	at := r.Warmup
	if r.Fault == Outside {
		at += r.Steady + drainTime + r.Outage
	} else if r.Fault.Swaps() {
		outage := 1.05 * float64(r.writesToMiss(int64(r.Data))) / r.pace().Writes
		at += r.Steady + drainTime + time.Duration(outage*float64(time.Second))
	}
	if r.Fault == DarkZone {
		at += r.Steady + r.Outage
	}
	return max(at, r.leaseTTL())
}

// writesToMiss is the length of an outage. Counting revisions and not entries
// makes it the same for every system, whatever else it puts in its log.
func (r *run) writesToMiss(file int64) int64 {
	missed := int64(2*r.retention() + r.retention()/2)
	if r.Retain == 0 {
		kept := min(max(file, leastDefaultLog), mostDefaultLog)
		inAbsence := r.pace().Writes * awaitedAbsence.Seconds() * float64(r.dataset().MeanBytes())
		kept = max(kept, min(file/awaitedShare, int64(inAbsence)))
		missed = (kept + kept/4) / int64(r.dataset().MeanBytes())
	}
	if r.Fault == Pause {
		missed += bufferedEntries
	}
	return missed
}

// awaitCatchUp waits until the victims have applied what the leader had a
// moment before. If they never do, the run goes on and fails its gate.
func (r *run) awaitCatchUp(ctx context.Context) error {
	r.enter(CatchingUp)
	for looked, deadline := r.now(), r.now()+r.CatchUp; r.now() < deadline; {
		if r.now()-looked > giveUpEvery {
			if err := r.heldSoFar(ctx); err != nil {
				return err
			}
			looked = r.now()
		}
		ahead, aheadErr := r.bystander().Status(ctx)
		sampled := r.now()
		if err := r.sleepUntil(ctx, sampled+closeBehind); err != nil {
			return err
		}
		lags := func(victim *testbed.Replica) bool {
			behind, err := victim.Status(ctx)
			return err != nil || behind.RaftAppliedIndex < ahead.RaftAppliedIndex
		}
		if aheadErr == nil && !slices.ContainsFunc(r.victims(), lags) && r.now()-sampled < staleSample {
			r.result.Timeline.CaughtUp = r.now()
			break
		}
	}
	return nil
}

// momentToFail leaves the requests of the steady stretch time to finish.
func (r *run) momentToFail() time.Duration {
	return r.now().Truncate(record.SlotLength) + 2*record.SlotLength - killLead
}

// beginOutage returns at the moment for a replica to fail.
func (r *run) beginOutage(ctx context.Context) error {
	if err := r.sleepUntil(ctx, r.momentToFail()); err != nil {
		return err
	}
	r.result.Timeline.Away = r.now()
	r.enter(Away)
	return nil
}

// restart times a follower from the start of its process to its first
// linearizable answer.
func (r *run) restart(ctx context.Context) error {
	if err := r.beginOutage(ctx); err != nil {
		return err
	}
	r.victim.Node.Kill()
	r.result.Timeline.Returned = r.now()
	if err := r.victim.Node.Start(); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, r.CatchUp)
	defer cancel()
	if err := r.victim.Node.WaitHealthy(limited); err != nil { // /health makes a linearizable read
		return err
	}
	r.result.Timeline.Serving = r.now()
	return r.awaitCatchUp(ctx)
}
