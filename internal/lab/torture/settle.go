package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/history"
)

// leaseGrace is how long after its TTL an abandoned lease may last in a healthy cluster.
const leaseGrace = 10 * time.Second

// settle ends a run. Every replica must serve, abandoned leases must end,
// watchers must reach the last write, and the replicas must agree.
func (w *Workload) settle(ctx context.Context) {
	wait := w.chorePause(2*time.Minute) + patience
	w.everywhere(func(r *replica) {
		w.await(ctx, r.index, "serve its own file", wait, func(ctx context.Context) error { return w.readAll(ctx, r) })
	})
	leaseTime := max(longestTTL*time.Second, w.redialWait(ctx)) + leaseGrace
	w.await(ctx, history.Recorder, "end the abandoned leases", leaseTime, w.leasesEnded)
	if !w.shared() {
		w.await(ctx, history.Recorder, "reach one applied index", wait, w.hashWholeState)
	}
	w.everywhere(func(r *replica) {
		w.await(ctx, r.index, "serve at the end", wait, func(ctx context.Context) error { return w.readAll(ctx, r) })
	})
	if w.churnsBallast() {
		w.await(ctx, history.Recorder, "list the ballast", wait, w.listBallast)
	}
	revision := w.newest.Load()
	w.atWholeReplicas(func(r *replica) {
		w.await(ctx, r.index, "hash its keys", wait, func(context.Context) error {
			return w.unlessPartial(r, failure(w.hashKeys(r, max(revision, w.witnessed.Load()), wait)))
		})
	})
	w.finishWatches(ctx)
}

// redialWait returns how much longer leases may wait for clients to dial after an outage. That is about
// as long as the outage, which was within the run. Where the replicas can be asked, it is no more than they announce.
func (w *Workload) redialWait(ctx context.Context) time.Duration {
	const longest = 148 * time.Second
	allowed := min(time.Since(w.began), longest)
	if w.load.Sequel { // an outage may have come before it
		allowed = longest
	}
	if w.rig == nil {
		return allowed
	}
	var announced float64
	for _, voter := range w.rig.Voters() {
		metrics, _ := voter.Metrics(ctx) // one that does not answer announces nothing
		announced = max(announced, metrics["swapline_lease_redial_seconds"])
	}
	return min(allowed, time.Duration(announced*float64(time.Second)))
}

// shared reports whether others use the cluster, so that it may never be at rest.
func (w *Workload) shared() bool { return w.load.OthersCompact }

// await polls, and records a failure if the time runs out.
func (w *Workload) await(ctx context.Context, node int, what string, wait time.Duration, try func(context.Context) error) bool {
	if w.failed.Load() {
		wait = min(wait, leaseGrace) // the verdict is in, and the rest is only for the record
	}
	limited, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var reason error
	err := cluster.Poll(limited, func() error {
		err := try(limited)
		if reason == nil || limited.Err() == nil {
			reason = err
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		w.stuck(node, "did not %s within %v: %v", what, wait, reason)
	}
	return err == nil
}

// readAll reads the whole prefix, linearizably and then from the replica's own file.
func (w *Workload) readAll(ctx context.Context, r *replica) error {
	var revisions []int64
	for _, serializable := range []bool{false, true} {
		read := w.do(r, &request{Txn: history.Txn{Then: []history.Op{get(history.Prefix(w.prefix))}, Serializable: serializable}})
		if err := failure(read); err != nil {
			return err
		}
		revisions = append(revisions, read.Revision)
	}
	if !slices.IsSorted(revisions) {
		return fmt.Errorf("its file is at revision %d, behind %d", revisions[1], revisions[0])
	}
	ballast, err := countBallast(ctx, r)
	if err == nil && ballast.Count < w.ballastKeys() {
		return fmt.Errorf("it has %d of the %d ballast keys", ballast.Count, w.ballastKeys())
	}
	return err
}

func (w *Workload) leasesEnded(ctx context.Context) error {
	reply, err := w.replicas[rand.IntN(len(w.replicas))].LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
	for _, lease := range reply.GetLeases() {
		if lease.ID>>32 == w.firstID>>32 {
			return fmt.Errorf("lease %d is still there", lease.ID)
		}
	}
	return err
}

// hashWholeState records each replica's hash of everything that is replicated.
// The reply names no index, so all must rest at one index before and after.
func (w *Workload) hashWholeState(ctx context.Context) error {
	index, err := w.commonIndex()
	if err != nil {
		return err
	}
	sums, errs := make([]uint32, len(w.replicas)), make([]error, len(w.replicas))
	w.atWholeReplicas(func(r *replica) {
		reply, err := r.Hash(ctx, &pb.HashRequest{})
		sums[r.index], errs[r.index] = reply.GetHash(), w.unlessPartial(r, err)
	})
	if after, err := w.commonIndex(); err != nil || after != index {
		errs = append(errs, errors.New("the applied index keeps moving"))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for _, r := range w.replicas {
		if !w.isPartial(r) {
			w.log.Note(&history.Record{Node: r.index, Hash: &history.Hash{Index: index, Sum: sums[r.index]}})
		}
	}
	return nil
}

// unlessPartial drops the error of a request for a hash, if that has just shown the replica to be partial.
func (w *Workload) unlessPartial(r *replica, err error) error {
	if w.isPartial(r) {
		return nil
	}
	return err
}

func (w *Workload) commonIndex() (uint64, error) {
	indexes := make([]uint64, len(w.replicas))
	w.everywhere(func(r *replica) { indexes[r.index] = w.status(r).Applied })
	if least := slices.Min(indexes); least == 0 || least != slices.Max(indexes) {
		return 0, fmt.Errorf("the applied indexes are %v", indexes)
	}
	return indexes[0], nil
}

// finishWatches writes past every watch's start, and waits for all to get there.
func (w *Workload) finishWatches(ctx context.Context) {
	random := w.newRandom()
	mark := func(past int64) (revision int64) {
		w.await(ctx, history.Recorder, "take a write", patience, func(context.Context) error {
			for revision <= past {
				req := new(request)
				req.Then = []history.Op{w.put(req, history.Span{Key: w.prefix + "end"}, random)}
				record := w.do(pick(random, w.replicas), req)
				if revision = record.Revision; record.Outcome != history.OK {
					return failure(record)
				}
			}
			return nil
		})
		return revision
	}
	w.final.Store(mark(0))
	last := mark(w.newest.Load() + pastRevisions/20)
	if last == 0 {
		return
	}
	giveUp := time.AfterFunc(patience/2, w.watchers.stop)
	defer giveUp.Stop()
	w.watchers.Wait()
	w.await(ctx, history.Recorder, "deliver the last write to the witness", patience, func(context.Context) error {
		if at := w.witnessed.Load(); at < last {
			return fmt.Errorf("it is at revision %d of %d", at, last)
		}
		return nil
	})
}
