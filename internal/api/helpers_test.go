package api_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// shortLog makes a replica that misses shortLogWrites need a whole file.
var shortLog = []string{"--snapshot-count=20", "--snapshot-catchup-entries=5"}

const shortLogWrites = 60

// A harness is a cluster of real processes, and a deadline for one test.
type harness struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
}

func start(t *testing.T, options cluster.Options) harness {
	t.Helper()
	t.Parallel()
	return harnessOf(t, clustertest.Start(t, options))
}

func harnessOf(t *testing.T, c *cluster.Cluster) harness {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return harness{c, t, ctx}
}

// must unwraps a result. A failure ends the test by a panic, which shows where.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (h harness) follower() *cluster.Node { return must(h.Followers(h.ctx))[0] }

func (h harness) client(nodes ...*cluster.Node) *clientv3.Client {
	return h.clientWith(clientv3.Config{TLS: h.ClientTLS()}, nodes...)
}

func (h harness) clientWith(config clientv3.Config, nodes ...*cluster.Node) *clientv3.Client {
	for _, n := range nodes {
		config.Endpoints = append(config.Endpoints, n.ClientURL)
	}
	config.Logger, config.Context = zap.NewNop(), h.ctx
	var client *clientv3.Client
	h.expect("connect", h.answered(func() (err error) {
		client, err = clientv3.New(config)
		return err
	}), nil)
	h.t.Cleanup(func() { _ = client.Close() })
	return client
}

// throughSwap runs change while the node is paused, and returns once the node has installed a file that has it.
func (h harness) throughSwap(lagging *cluster.Node, others *clientv3.Client, change func()) {
	h.t.Helper()
	const installs = "swapline_snapshot_installs_total"
	before := must(lagging.Metric(h.ctx, installs))
	lagging.Pause()
	// Resetting the links drops what was already on its way to the paused node.
	h.Partition(cluster.Reset, lagging)
	change()
	h.outrunLog(others)
	lagging.Resume()
	h.Heal()
	h.expect("install a file", errors.Join(lagging.WaitMetric(h.ctx, installs, before+1), lagging.WaitHealthy(h.ctx)), nil)
}

func (h harness) outrunLog(client *clientv3.Client) {
	for range shortLogWrites {
		must(client.Put(h.ctx, "filler", "v"))
	}
	time.Sleep(time.Second) // for the log to be trimmed
}

// compactAll leaves no revision from which a quiet watch could resume, had it only its events to go by.
func (h harness) compactAll(client *clientv3.Client) {
	must(client.Put(h.ctx, "filler", "v"))
	must(client.Compact(h.ctx, must(client.Put(h.ctx, "filler", "v")).Header.Revision))
	must(client.Get(h.ctx, "filler"))
}

func (h harness) expect(what string, got, want error) {
	h.t.Helper()
	if !errors.Is(rpctypes.Error(got), want) {
		h.t.Fatalf("%s: got error %v, want %v", what, got, want)
	}
}

// second returns the error of a call whose result does not matter.
func second[T any](_ T, err error) error { return err }

// watch returns once the watch exists.
func (h harness) watch(client *clientv3.Client, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	h.t.Helper()
	responses := client.Watch(h.ctx, key, append(options, clientv3.WithCreatedNotify())...)
	if first := <-responses; !first.Created || first.Err() != nil {
		h.t.Fatalf("watch %q: %+v, %v", key, first, first.Err())
	}
	return responses
}

// expectValues reads exactly these values' events from a watch.
func (h harness) expectValues(responses clientv3.WatchChan, want ...string) {
	h.t.Helper()
	for len(want) > 0 {
		response, open := <-responses
		if !open || response.Err() != nil {
			h.t.Fatalf("the watch ended with %v, before %q", response.Err(), want)
		}
		for _, event := range response.Events {
			if len(want) == 0 || string(event.Kv.Value) != want[0] {
				h.t.Fatalf("got event %v, want %q", event, want)
			}
			want = want[1:]
		}
	}
}
