package fleet

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/wait"
)

// bystanderGap spaces the bystander's reads at each endpoint.
const bystanderGap = 20 * time.Millisecond

// A bystander is a client that stays connected and is never busy. A worker's latencies include the
// worker's own delays, and the bystander's do not.
type bystander struct {
	target  client.Target
	keys    keyspace
	ctx     context.Context
	cancel  context.CancelFunc
	reading sync.WaitGroup
	// standsIn is set if the agents' client hides its attempts.
	standsIn bool

	mu      sync.Mutex
	avoided string
	failure Failure
	record  *record.Record
}

func newBystander(config Config) *bystander {
	b := &bystander{target: config.Target, keys: keyspace{data: config.Data}, record: record.New()}
	b.standsIn = config.Roaming
	b.ctx, b.cancel = context.WithCancel(context.Background())
	return b
}

func (b *bystander) start(at time.Time) error {
	b.record.Start = at
	redial := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: bystanderGap, Multiplier: 1, MaxDelay: bystanderGap}, MinConnectTimeout: client.CallTimeout,
	})
	for _, endpoint := range b.target.Endpoints {
		stock, err := b.target.Only(endpoint).Client(redial)
		if err != nil {
			return err
		}
		b.reading.Go(func() {
			defer stock.Close()
			for conn := stock.ActiveConnection(); wait.Sleep(b.ctx, bystanderGap); {
				if conn.Connect(); conn.GetState() == connectivity.Ready && !b.isAway(endpoint) {
					b.reading.Go(func() { b.read(conn, endpoint) })
				}
			}
		})
	}
	return nil
}

// read times one attempt, until its answer or refusal.
func (b *bystander) read(conn *grpc.ClientConn, endpoint string) {
	ctx, cancel := context.WithTimeout(b.ctx, client.CallTimeout)
	defer cancel()
	id, began := rand.IntN(b.keys.data.Keys()), time.Now()
	reply, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: b.keys.name(id)})
	ended := time.Now()
	if b.isAway(endpoint) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.standsIn {
		b.record.Observe(record.Wait, began, ended, nil)
	}
	if b.record.Observe(record.Bystander, began, ended, nil); err != nil {
		return
	}
	if problem := b.keys.checkSpan(oneKey(id), reply); problem != nil {
		b.record.WrongAnswer(problem)
	}
}

func (b *bystander) isAway(endpoint string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return endpoint == b.avoided || b.failure.froze(endpoint)
}

func (b *bystander) avoid(endpoint string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.avoided = endpoint
}

func (b *bystander) excuse(failure Failure) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failure = failure
}

// soFar returns a copy of its record.
func (b *bystander) soFar() *record.Record {
	b.mu.Lock()
	defer b.mu.Unlock()
	copied := record.New()
	copied.Merge(b.record)
	return copied
}

func (b *bystander) stop() {
	b.cancel()
	b.reading.Wait()
}
