package torture

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/history"
)

const (
	pingEvery = 100 * time.Millisecond
	// slowPing is the delay, of a ping or of this process's own timer, that counts as silence.
	slowPing    = 25 * time.Millisecond
	statusEvery = 200 * time.Millisecond
	// chorePace spaces out compactions and hashes. A large file stretches it.
	chorePace = time.Second
)

// ping records when a replica is slow to answer a ping, and whether the machine is to blame.
func (w *Workload) ping(r *replica) {
	before := w.hardshipOf(r)
	for heard := w.log.Now(); sleep(w.observers.ctx, pingEvery); {
		ctx, cancel := context.WithTimeout(w.observers.ctx, readTimeout)
		_ = r.ping(ctx)
		cancel()
		now, after := w.log.Now(), w.hardshipOf(r)
		if delay := now - heard - pingEvery; delay > slowPing {
			w.log.Add(&history.Record{Node: r.index, Call: heard, Return: now, Silent: true, Starved: after.explains(delay, before)})
		}
		heard, before = now, after
	}
}

func (w *Workload) hardshipOf(r *replica) hardship {
	if w.load.processOf == nil {
		return hardship{}
	}
	return hardshipOf(w.load.processOf(r.index))
}

// watchOwnClock records when this process was kept from running.
func (w *Workload) watchOwnClock() {
	for woke := w.log.Now(); sleep(w.observers.ctx, pingEvery); woke = w.log.Now() {
		if now := w.log.Now(); now-woke > pingEvery+slowPing {
			w.log.Add(&history.Record{Node: history.Recorder, Call: woke, Return: now, Silent: true})
		}
	}
}

func (w *Workload) sampleStatus(r *replica) {
	for sleep(w.observers.ctx, statusEvery) {
		w.status(r)
	}
}

func (w *Workload) status(r *replica) *history.Record {
	record := new(history.Record)
	return w.record(r, record, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := r.Status(ctx, &pb.StatusRequest{})
		record.Applied = reply.GetRaftAppliedIndex()
		return reply.GetHeader(), err
	})
}

// chorePause is chorePace plus a time for each gigabyte of ballast.
func (w *Workload) chorePause(perGigabyte time.Duration) time.Duration {
	return chorePace + perGigabyte/1024*time.Duration(w.load.Ballast>>20)
}

// compact sometimes goes right up to the witness, which is then at the floor's edge.
func (w *Workload) compact(random *rand.Rand) {
	for !w.load.OthersCompact && sleep(w.clients.ctx, between(random, 0, 2*w.chorePause(3*time.Second))) {
		r := pick(random, w.replicas)
		request := &pb.CompactionRequest{Revision: w.witnessed.Load(), Physical: random.IntN(3) == 0}
		if random.IntN(4) > 0 {
			request.Revision = max(1, request.Revision-random.Int64N(4*pastRevisions))
		}
		w.record(r, &history.Record{Compact: request.Revision}, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
			reply, err := r.Compact(ctx, request)
			return reply.GetHeader(), err
		})
	}
}

func (w *Workload) compareKeyHashes() {
	for sleep(w.clients.ctx, w.chorePause(30*time.Second)) {
		revision := w.witnessed.Load()
		w.atWholeReplicas(func(r *replica) { w.hashKeys(r, revision, w.chorePause(30*time.Second)) })
	}
}

func (w *Workload) hashKeys(r *replica, revision int64, timeout time.Duration) *history.Record {
	hash := &history.Hash{Revision: revision}
	return w.record(r, &history.Record{Hash: hash}, timeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := r.HashKV(ctx, &pb.HashKVRequest{Revision: revision})
		hash.Floor, hash.Sum = reply.GetCompactRevision(), reply.GetHash()
		return reply.GetHeader(), err
	})
}

// atWholeReplicas is everywhere, but for the partial replicas.
func (w *Workload) atWholeReplicas(job func(*replica)) {
	w.everywhere(func(r *replica) {
		if !w.isPartial(r) {
			job(r)
		}
	})
}

// everywhere runs a job for all replicas at once, and waits.
func (w *Workload) everywhere(job func(*replica)) {
	var jobs sync.WaitGroup
	for _, r := range w.replicas {
		jobs.Go(func() { job(r) })
	}
	jobs.Wait()
}
