package wide

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/bench"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

const (
	// clientsPerReplica keeps any one gRPC connection from being the limit.
	clientsPerReplica = 4
	quota             = 64 << 30
	// slots is how many keys each machine of a loaded dataset has.
	slots = 100
)

// session is a fresh cluster, and stock clients spread evenly over it.
type session struct {
	Options
	bed     *testbed.Testbed
	clients []*clientv3.Client
}

func onCluster(run func(context.Context, *session) (Outcome, error)) func(context.Context, Options) (Outcome, error) {
	return func(ctx context.Context, options Options) (Outcome, error) {
		bed, err := testbed.Open(ctx, options.Servers, testbed.Settings{Quota: quota})
		if err != nil {
			return Outcome{}, err
		}
		defer bed.Close()
		if err := bed.Complete(ctx); err != nil {
			return Outcome{}, err
		}
		s := &session{Options: options, bed: bed}
		for i := range clientsPerReplica * len(bed.Replicas) {
			client, err := bed.Target.Only(bed.Replicas[i%len(bed.Replicas)].Endpoint).Client()
			if err != nil {
				return Outcome{}, err
			}
			defer client.Close()
			s.clients = append(s.clients, client)
		}
		outcome, err := run(ctx, s)
		return outcome, errors.Join(err, bed.Crashed())
	}
}

// timing is how a batch of tasks went.
type timing struct {
	elapsed time.Duration
	each    record.Histogram
}

func (t timing) outcome(format string, counts ...int) Outcome {
	rate := float64(t.each.Count) / t.elapsed.Seconds()
	return Outcome{describe(format, counts...), t.elapsed, fmt.Sprintf("%s/s, p99 %s", bench.Count(rate), bench.Short(t.each.Quantile(0.99)))}
}

func describe(format string, counts ...int) string {
	var texts []any
	for _, count := range counts {
		texts = append(texts, bench.Count(count))
	}
	return fmt.Sprintf(format, texts...)
}

// parallel does count tasks with some in flight at a time, and stops at the
// first error.
func (s *session) parallel(ctx context.Context, inFlight, count int, task func(ctx context.Context, c *clientv3.Client, i int) error) (timing, error) {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	var mu sync.Mutex
	var t timing
	began := time.Now()
	for worker := range inFlight {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				sent := time.Now()
				if err := task(ctx, s.clients[worker%len(s.clients)], i); err != nil {
					return err
				}
				mu.Lock()
				t.each.Add(time.Since(sent))
				mu.Unlock()
			}
			return nil
		})
	}
	err := group.Wait()
	t.elapsed = time.Since(began)
	return t, err
}

// load writes about that many keys, with values of the usual sizes, and waits
// until every replica has them.
func (s *session) load(ctx context.Context, keys int) (dataset.Dataset, error) {
	data := dataset.Dataset{Groups: max(keys/slots, 2), KeysPerGroup: slots}
	if err := data.Load(ctx, s.bed.Admin, 0, 1, func(int) {}); err != nil {
		return data, err
	}
	return data, s.bed.AwaitLevel(ctx)
}

// expectKeys counts the benchmark's keys.
func expectKeys(ctx context.Context, c *clientv3.Client, want int) error {
	reply, err := c.Get(ctx, dataset.Prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	return expect("keys in the store", reply.Count, int64(want))
}

// expect fails with a wrong answer unless the two are equal.
func expect[T comparable](what string, got, want T) error {
	if got != want {
		return fmt.Errorf("wrong answer: %s: got %v, want %v", what, got, want)
	}
	return nil
}

// expectValue checks a dataset's value against the key and write that it should be of.
func expectValue(value []byte, key int, serial uint64) error {
	stamp, err := dataset.Check(value)
	if err != nil {
		return fmt.Errorf("wrong answer: %w", err)
	}
	return errors.Join(expect("a value's key", stamp.Key, key), expect("a value's write", stamp.Serial, serial))
}

func numbered(i int) string { return fmt.Sprintf("%s%09d", dataset.Prefix, i) }
