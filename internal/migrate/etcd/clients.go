package etcd

// etcd lists no clients, but its metrics count their calls. The leader is the only replica that calls etcd,
// so what etcd counts beyond the leader's own tally is another client's.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
)

var (
	// servingData are the services that an application needs. Monitoring uses the others.
	servingData = []string{"etcdserverpb.KV", "etcdserverpb.Watch", "etcdserverpb.Lease", "etcdserverpb.Auth", "v3lockpb.Lock", "v3electionpb.Election"}
	// lasting are their methods in which a client can stay.
	lasting = []string{"Watch", "LeaseKeepAlive", "Lock", "Campaign", "Observe"}
)

// A tally counts the calls that this replica makes to etcd.
type tally struct {
	// gate lets a reading have no call under way, so that both sides have counted the same ones.
	gate *semaphore.Weighted
	// recent is held by the calls that have begun since the last reading was asked for.
	recent  atomic.Pointer[semaphore.Weighted]
	watches atomic.Int64

	mu    sync.Mutex
	calls map[string]int64 // by method
}

func newTally() *tally {
	t := &tally{gate: semaphore.NewWeighted(math.MaxInt32), calls: map[string]int64{}}
	t.recent.Store(semaphore.NewWeighted(math.MaxInt32))
	return t
}

func (t *tally) pass(ctx context.Context, call func() error) error {
	if err := t.gate.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	defer t.gate.Release(1)
	if recent := t.recent.Load(); recent.TryAcquire(1) {
		defer recent.Release(1)
	}
	return call()
}

// atRest runs a reading while no call is under way. It first waits for those that have begun, and holds back no others meanwhile.
func (t *tally) atRest(ctx context.Context, reading func(context.Context) error) error {
	const slow = "etcd is slow to answer: %w"
	patient, cancel := context.WithTimeout(ctx, stragglerLimit)
	defer cancel()
	if err := t.recent.Swap(semaphore.NewWeighted(math.MaxInt32)).Acquire(patient, math.MaxInt32); err != nil {
		return fmt.Errorf(slow, err)
	}
	ctx, cancel = context.WithTimeout(ctx, readingLimit)
	defer cancel()
	if err := t.gate.Acquire(ctx, math.MaxInt32); err != nil {
		return fmt.Errorf(slow, err)
	}
	defer t.gate.Release(math.MaxInt32)
	return reading(ctx)
}

func (t *tally) count(method string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls[path.Base(method)]++
}

func (t *tally) countCall(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return t.pass(ctx, func() error {
		t.count(method)
		return invoke(ctx, method, request, reply, conn, options...)
	})
}

func (t *tally) countStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	t.count(method)
	return open(ctx, desc, conn, method, options...)
}

// Traffic is what etcd has counted of other clients, by method.
type Traffic struct{ begun, open map[string]int64 }

// Since describes the calls that are open, or have begun after an earlier reading. It is empty if there are none.
func (t Traffic) Since(earlier Traffic) string {
	var found []string
	for _, method := range slices.Sorted(maps.Keys(t.begun)) {
		if n := t.open[method]; n > 0 && slices.Contains(lasting, method) {
			found = append(found, fmt.Sprintf("%s (%d open)", method, n))
		} else if n := t.begun[method] - earlier.begun[method]; n > 0 {
			found = append(found, fmt.Sprintf("%s (%d new)", method, n))
		}
	}
	return strings.Join(found, ", ")
}

// Traffic reads the metrics of every member.
func (c *Cluster) Traffic(ctx context.Context) (Traffic, error) {
	members, err := c.everyMember(ctx)
	if err != nil {
		return Traffic{}, err
	}
	for _, m := range members {
		if !m.before(countsOneListener) && m.before(countsAllListeners) {
			return Traffic{}, fmt.Errorf("%s is etcd %s, which counts the calls to only one of its client URLs", m.url, m.status.Load().Version)
		}
	}
	var sum Traffic
	err = c.own.atRest(ctx, func(ctx context.Context) (err error) {
		sum, err = c.othersTraffic(ctx, members)
		return err
	})
	return sum, err
}

// othersTraffic takes this replica's calls off what the members have counted.
func (c *Cluster) othersTraffic(ctx context.Context, members []*member) (Traffic, error) {
	readings := make([]Traffic, len(members))
	err := askEach(ctx, len(members), func(ctx context.Context, i int) (err error) {
		readings[i], err = c.readMetrics(ctx, members[i])
		return err
	})
	sum := Traffic{map[string]int64{}, map[string]int64{"Watch": -c.own.watches.Load()}}
	for _, reading := range readings {
		for method, begun := range reading.begun {
			sum.begun[method] += begun
			sum.open[method] += reading.open[method]
		}
	}
	c.own.mu.Lock()
	defer c.own.mu.Unlock()
	for method, calls := range c.own.calls {
		sum.begun[method] -= calls
	}
	return sum, err
}

// everyMember returns one endpoint of each of etcd's members.
func (c *Cluster) everyMember(ctx context.Context) (members []*member, _ error) {
	list, err := Call[*pb.MemberListResponse](ctx, c, &pb.MemberListRequest{Linearizable: true})
	answering := map[uint64]*member{}
	for _, m := range c.members {
		if c.greet(ctx, m) == nil {
			answering[m.status.Load().Header.GetMemberId()] = m
		}
	}
	for _, listed := range list.Members {
		if answering[listed.ID] == nil {
			return nil, fmt.Errorf("its member %q is down, or missing from --migrate-from", listed.Name)
		}
		members = append(members, answering[listed.ID])
	}
	return members, err
}

func (c *Cluster) readMetrics(ctx context.Context, m *member) (Traffic, error) {
	t := Traffic{map[string]int64{}, map[string]int64{}}
	families, err := c.metricsOf(ctx, m)
	if err != nil {
		return t, err
	}
	for name, sign := range map[string]int64{"grpc_server_started_total": 1, "grpc_server_handled_total": -1} {
		for _, counter := range families[name].GetMetric() {
			labels := map[string]string{}
			for _, label := range counter.Label {
				labels[label.GetName()] = label.GetValue()
			}
			if n := sign * int64(counter.Counter.GetValue()); slices.Contains(servingData, labels["grpc_service"]) {
				t.begun[labels["grpc_method"]] += max(n, 0)
				t.open[labels["grpc_method"]] += n
			}
		}
	}
	return t, nil
}
