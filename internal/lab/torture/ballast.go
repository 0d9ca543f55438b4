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

	"github.com/swapline/swapline/internal/lab/history"
)

const (
	ballastPrefix = "torture/ballast/"
	ballastValue  = 3 << 10
	// ballastBatch values make one transaction of 200 KB while loading.
	ballastBatch = 64
	// ballastWriters bounds the ballast's writes in flight.
	ballastWriters = 8
	// recentBallast is how many revisions back a put counts as lately.
	recentBallast = 4096
	// ballastPage is how many keys are listed at a time.
	ballastPage = 10_000
)

// ballast is the data that makes the file large, and the clients that rewrite and read it.
type ballast struct {
	w         *Workload
	rewritten [recentBallast]atomic.Int64 // keys that were put lately
}

func (b *ballast) valueSize() int { return cmp.Or(b.w.load.BallastValue, ballastValue) }

func (b *ballast) keys() int64 { return b.w.load.Ballast / int64(b.valueSize()) }

func ballastKey(n int64) []byte { return fmt.Appendf(nil, "%s%09d", ballastPrefix, n) }

// request has a value that does not compress.
func (b *ballast) request(n int64) *pb.PutRequest {
	size := b.valueSize()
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

// load writes the ballast, unless an earlier run has left it there.
func (b *ballast) load(ctx context.Context) error {
	var present int64
	err := b.w.anyReplica(ctx, func(ctx context.Context, r *replica) error {
		reply, err := countBallast(ctx, r)
		present = reply.GetCount()
		return err
	})
	if err != nil || present >= b.keys() {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ballastWriters)
	for first := int64(0); first < b.keys() && ctx.Err() == nil; first += ballastBatch {
		group.Go(func() error {
			batch := new(pb.TxnRequest)
			for n := first; n < min(first+ballastBatch, b.keys()); n++ {
				batch.Success = append(batch.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: b.request(n)}})
			}
			return b.w.anyReplica(ctx, func(ctx context.Context, r *replica) error {
				_, err := r.Txn(ctx, batch)
				return err
			})
		})
	}
	return group.Wait()
}

func (b *ballast) churns() bool { return b.keys() > 0 && b.w.load.BallastRate > 0 }

// churn rewrites random values.
func (b *ballast) churn(random *rand.Rand) {
	b.send(random, b.w.load.BallastRate, func(r *replica) func() {
		n := random.Int64N(b.keys())
		return func() { b.put(r, n) }
	})
}

// read reads random values and ones that were put lately, some in the past.
func (b *ballast) read(random *rand.Rand) {
	b.send(random, (b.w.load.BallastRate+3)/4, func(r *replica) func() {
		read := &history.Ballast{Key: random.Int64N(b.keys())}
		if random.IntN(2) == 0 {
			read.Key = b.rewritten[random.IntN(recentBallast)].Load()
		}
		if random.IntN(4) == 0 {
			read.At = max(1, b.w.newest.Load()-random.Int64N(recentBallast))
		}
		return func() { b.get(r, read) }
	})
}

// send sends the requests that draw makes to random replicas, and skips one that has stopped answering.
func (b *ballast) send(random *rand.Rand, perSecond int, draw func(*replica) (send func())) {
	if !b.churns() {
		return
	}
	pace := rate.NewLimiter(rate.Limit(perSecond), 1+perSecond/50)
	inFlight := make([]atomic.Int64, len(b.w.replicas))
	for pace.Wait(b.w.clients.ctx) == nil {
		r := pick(random, b.w.replicas)
		send := draw(r)
		if inFlight[r.index].Load() > int64(ballastWriters+perSecond/50) {
			continue
		}
		inFlight[r.index].Add(1)
		b.w.clients.Go(func() {
			defer inFlight[r.index].Add(-1)
			send()
		})
	}
}

func (b *ballast) put(r *replica, n int64) {
	put := b.request(n)
	record := &history.Record{Ballast: &history.Ballast{Key: n, Put: true, Sum: crc32.ChecksumIEEE(put.Value)}}
	b.w.record(r, record, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := r.Put(ctx, put)
		return reply.GetHeader(), err
	})
	b.rewritten[record.Revision%recentBallast].Store(n)
}

func (b *ballast) get(r *replica, read *history.Ballast) {
	b.w.record(r, &history.Record{Ballast: read}, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := r.Range(ctx, &pb.RangeRequest{Key: ballastKey(read.Key), Revision: read.At})
		for _, kv := range reply.GetKvs() {
			read.Mod, read.Sum = kv.ModRevision, crc32.ChecksumIEEE(kv.Value)
		}
		return reply.GetHeader(), err
	})
}

// list records the version of every key, so that no put goes unchecked.
func (b *ballast) list(ctx context.Context) error {
	r := b.w.replicas[rand.IntN(len(b.w.replicas))]
	for first := int64(0); first < b.keys(); first += ballastPage {
		end, call := min(first+ballastPage, b.keys()), b.w.log.Now()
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
			b.w.log.Add(&history.Record{Node: r.index, Call: call, Return: b.w.log.Now(), Revision: reply.Header.Revision, Ballast: read})
		}
	}
	return nil
}
