package torture

import (
	"context"
	"encoding/binary"
	"fmt"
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
	// ballastBatch values make one transaction of 200 KB while loading.
	ballastBatch = 64
	// ballastWriters bounds the ballast's writes in flight.
	ballastWriters = 8
)

func (w *Workload) ballastKeys() int64 { return w.load.Ballast / ballastValue }

// ballastPut has a value that does not compress.
func ballastPut(n int64) *pb.PutRequest {
	value := make([]byte, 0, ballastValue)
	for len(value) < ballastValue {
		value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
	}
	return &pb.PutRequest{Key: fmt.Appendf(nil, "%s%09d", ballastPrefix, n), Value: value}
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
	for first := int64(0); first < w.ballastKeys() && ctx.Err() == nil; first += ballastBatch {
		group.Go(func() error {
			batch := new(pb.TxnRequest)
			for n := first; n < min(first+ballastBatch, w.ballastKeys()); n++ {
				batch.Success = append(batch.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: ballastPut(n)}})
			}
			return w.anyReplica(ctx, func(ctx context.Context, r *replica) error {
				_, err := r.Txn(ctx, batch)
				return err
			})
		})
	}
	return group.Wait()
}

// churnBallast rewrites random values, unrecorded. Hashes check the result.
func (w *Workload) churnBallast(random *rand.Rand) {
	if w.ballastKeys() == 0 || w.load.BallastRate == 0 {
		return
	}
	pace := rate.NewLimiter(rate.Limit(w.load.BallastRate), 1+w.load.BallastRate/50)
	inFlight := make([]atomic.Int64, len(w.replicas))
	for pace.Wait(w.clients.ctx) == nil {
		r, n := pick(random, w.replicas), random.Int64N(w.ballastKeys())
		if inFlight[r.index].Load() > int64(ballastWriters+w.load.BallastRate/50) {
			continue
		}
		inFlight[r.index].Add(1)
		w.clients.Go(func() {
			defer inFlight[r.index].Add(-1)
			ctx, cancel := context.WithTimeout(w.clients.ctx, writeTimeout)
			defer cancel()
			_, _ = r.Put(ctx, ballastPut(n)) // faults make some fail
		})
	}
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
