package torture

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/history"
)

const (
	ballastPrefix = "torture/ballast/"
	ballastValue  = 3 << 10
	// While loading, a transaction has at most ballastBatch values, and fewer if they are larger than usual.
	ballastBatch = 64
	// ballastWriters bounds the ballast's writes in flight.
	ballastWriters = 8
	// recentBallast is how many revisions back a put counts as lately.
	recentBallast = 4096
	// ballastPage is how many keys are listed at a time.
	ballastPage = 10_000
)

func (w *Workload) ballastSize() int { return cmp.Or(w.load.BallastValue, ballastValue) }

func (w *Workload) ballastKeys() int64 { return w.load.Ballast / int64(w.ballastSize()) }

func ballastKey(n int64) []byte { return fmt.Appendf(nil, "%s%09d", ballastPrefix, n) }

// ballastPut has a value that does not compress.
func (w *Workload) ballastPut(n int64) *pb.PutRequest {
	size := w.ballastSize()
	value := make([]byte, 0, size)
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
	}
	return &pb.PutRequest{Key: ballastKey(n), Value: value[:size]}
}

func countBallast(ctx context.Context, r *replica) (*pb.RangeResponse, error) {
	span := history.Prefix(ballastPrefix)
	return r.Range(ctx, &pb.RangeRequest{Key: []byte(span.Key), RangeEnd: []byte(span.End), CountOnly: true})
}

// loadBallast writes the ballast, unless an earlier run has left it there.
func (w *Workload) loadBallast(ctx context.Context) error {
	var present int64
	err := w.anyReplica(ctx, func(ctx context.Context, r *replica) error {
		reply, err := countBallast(ctx, r)
		present = reply.GetCount()
		return err
	})
	if err != nil || present >= w.ballastKeys() {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ballastWriters)
	together := int64(min(max(ballastBatch*ballastValue/w.ballastSize(), 1), ballastBatch))
	for first := int64(0); first < w.ballastKeys() && ctx.Err() == nil; first += together {
		group.Go(func() error {
			batch := new(pb.TxnRequest)
			for n := first; n < min(first+together, w.ballastKeys()); n++ {
				batch.Success = append(batch.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: w.ballastPut(n)}})
			}
			return w.anyReplica(ctx, func(ctx context.Context, r *replica) error {
				_, err := r.Txn(ctx, batch)
				return err
			})
		})
	}
	return group.Wait()
}

func (w *Workload) churnsBallast() bool { return w.ballastKeys() > 0 && w.load.BallastRate > 0 }

// churnBallast rewrites random values.
func (w *Workload) churnBallast(random *rand.Rand) {
	w.sendBallast(random, w.load.BallastRate, func(r *replica) func() {
		n := random.Int64N(w.ballastKeys())
		return func() { w.putBallast(r, n) }
	})
}

// readBallast reads random values and ones that were put lately, some in the past.
func (w *Workload) readBallast(random *rand.Rand) {
	w.sendBallast(random, (w.load.BallastRate+3)/4, func(r *replica) func() {
		read := &history.Ballast{Key: random.Int64N(w.ballastKeys())}
		if random.IntN(2) == 0 {
			read.Key = w.rewritten[random.IntN(recentBallast)].Load()
		}
		if random.IntN(4) == 0 {
			read.At = max(1, w.newest.Load()-random.Int64N(recentBallast))
		}
		return func() { w.getBallast(r, read) }
	})
}

// sendBallast sends the requests that draw makes to random replicas, and skips one that has stopped answering.
func (w *Workload) sendBallast(random *rand.Rand, perSecond int, draw func(*replica) (send func())) {
	if !w.churnsBallast() {
		return
	}
	pace := rate.NewLimiter(rate.Limit(perSecond), 1+perSecond/50)
	inFlight := make([]atomic.Int64, len(w.replicas))
	for pace.Wait(w.clients.ctx) == nil {
		r := pick(random, w.replicas)
		send := draw(r)
		if inFlight[r.index].Load() > int64(ballastWriters+perSecond/50) {
			continue
		}
		inFlight[r.index].Add(1)
		w.clients.Go(func() {
			defer inFlight[r.index].Add(-1)
			send()
		})
	}
}

func (w *Workload) putBallast(r *replica, n int64) {
	put := w.ballastPut(n)
	record := &history.Record{Ballast: &history.Ballast{Key: n, Put: true, Sum: crc32.ChecksumIEEE(put.Value)}}
	w.record(r, record, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := r.Put(ctx, put)
		return reply.GetHeader(), err
	})
	w.rewritten[record.Revision%recentBallast].Store(n)
}

func (w *Workload) getBallast(r *replica, read *history.Ballast) {
	w.record(r, &history.Record{Ballast: read}, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := r.Range(ctx, &pb.RangeRequest{Key: ballastKey(read.Key), Revision: read.At})
		for _, kv := range reply.GetKvs() {
			read.Mod, read.Sum = kv.ModRevision, crc32.ChecksumIEEE(kv.Value)
		}
		return reply.GetHeader(), err
	})
}

// listBallast records the version of every key, so that no put goes unchecked.
func (w *Workload) listBallast(ctx context.Context) error {
	r := w.replicas[rand.IntN(len(w.replicas))]
	for first := int64(0); first < w.ballastKeys(); first += ballastPage {
		end, call := min(first+ballastPage, w.ballastKeys()), w.log.Now()
		reply, err := r.Range(ctx, &pb.RangeRequest{Key: ballastKey(first), RangeEnd: ballastKey(end), KeysOnly: true})
		if err != nil {
			return err
		}
		mods := map[string]int64{}
		for _, kv := range reply.Kvs {
			mods[string(kv.Key)] = kv.ModRevision
		}
		for n := first; n < end; n++ {
			read := &history.Ballast{Key: n, Mod: mods[string(ballastKey(n))]}
			w.log.Add(&history.Record{Node: r.index, Call: call, Return: w.log.Now(), Revision: reply.Header.Revision, Ballast: read})
		}
	}
	return nil
}

// anyReplica tries a repeatable request on random replicas until one accepts it.
func (w *Workload) anyReplica(ctx context.Context, try func(context.Context, *replica) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return cluster.Poll(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, patience/4)
		defer cancel()
		return try(ctx, w.replicas[rand.IntN(len(w.replicas))])
	})
}

func (w *Workload) currentRevision(ctx context.Context) (revision int64, err error) {
	err = w.anyReplica(ctx, func(ctx context.Context, r *replica) error {
		reply, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(w.prefix)})
		revision = reply.GetHeader().GetRevision()
		return err
	})
	return revision, err
}
