//go:build faults || external

package scenarios

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// goClient returns etcd's client with these endpoints.
func (s *stage) goClient(nodes ...*node) *clientv3.Client {
	s.t.Helper()
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, n := range nodes {
		config.Endpoints = append(config.Endpoints, n.ClientURL)
	}
	client, err := clientv3.New(config)
	s.must(err)
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (s *stage) drain(n *node, flags ...string) (output string, _ error) {
	printed, err := exec.CommandContext(s.within(patience), clustertest.Binary(s.t), append([]string{"drain", n.ClientURL}, flags...)...).CombinedOutput()
	return string(printed), err
}

// actAsAgent holds a lease, and counts up a key that it watches, until ctx ends or anything goes wrong.
func actAsAgent(ctx context.Context, client *clientv3.Client, key string) error {
	lease, err := client.Grant(ctx, 5)
	if err != nil {
		return err
	}
	renewals, err := client.KeepAlive(ctx, lease.ID)
	if err != nil {
		return err
	}
	events := client.Watch(ctx, key, clientv3.WithRev(lease.Revision+1))
	for count := 0; ; count++ {
		if _, err := client.Put(ctx, key, strconv.Itoa(count), clientv3.WithLease(lease.ID)); err != nil {
			return fmt.Errorf("put: %w", err)
		}
		if got, err := client.Get(ctx, key); err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != strconv.Itoa(count) {
			return fmt.Errorf("get after put %d: %v, %w", count, got, err)
		}
		got := <-events
		for got.IsProgressNotify() { // which comes before a move
			got = <-events
		}
		if len(got.Events) != 1 || string(got.Events[0].Kv.Value) != strconv.Itoa(count) {
			return fmt.Errorf("watch after put %d: %v, %w", count, got.Events, got.Err())
		}
		select {
		case _, alive := <-renewals:
			if !alive {
				return fmt.Errorf("the lease ended after put %d", count)
			}
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// Each replica is killed once it is drained, so that no grace of a stop can hide what the drain left.
func TestARollingRestartWithDrainFailsNoRequestAndEndsBalanced(t *testing.T) {
	const agents = 90
	s := startAlone(t, 3)
	voters := s.Nodes()
	below, err := s.AddReadReplica()
	s.must(err)
	s.awaitMetric(below, "swapline_tree_depth", 1)

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range agents + 1 {
		client := s.goClient(voters...)
		if i == agents {
			client = s.goClient(below)
		}
		running.Go(func() {
			if err := actAsAgent(ctx, client, fmt.Sprint("agent", i)); ctx.Err() == nil {
				t.Errorf("agent %d: %v", i, err)
			}
		})
	}
	for _, n := range voters {
		if output, err := s.drain(n, "--over=1s"); err != nil || !strings.Contains(output, "safe to stop") {
			t.Fatalf("drain ended with %v: %s", err, output)
		}
		if left := s.metric(n, "swapline_watch_streams") + s.metric(n, "swapline_downstream_replicas") + s.metric(n, "etcd_server_is_leader"); left != 0 {
			t.Fatalf("%s still leads, feeds or serves watches", n.Name)
		}
		ready, err := http.Get(n.ClientURL + "/readyz")
		s.must(err)
		if _ = ready.Body.Close(); ready.StatusCode == http.StatusOK {
			t.Errorf("%s is drained, and says that it is ready", n.Name)
		}
		n.Kill()
		s.run(n)
		s.whole(n)
	}
	s.eventually("the watches even out", func() error {
		for _, n := range voters {
			if share := s.metric(n, "swapline_watch_streams") * float64(len(voters)) / agents; share < 0.8 || share > 1.2 {
				return fmt.Errorf("%s has %.2f of its share", n.Name, share)
			}
		}
		return nil
	})
}

func TestDrainChangesNothingWhileAMajorityNeedsTheVoter(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	followers[0].Kill()
	if output, err := s.drain(leader, "--over=0s", "--timeout=2s"); err == nil || !strings.Contains(output, followers[0].Name) {
		t.Fatalf("drain ended with %v: %s", err, output)
	}
	s.put(leader, "still", "serving")

	s.run(followers[0])
	s.enableRootLogin(leader)
	if output, err := s.drain(leader, "--over=0s"); err == nil || !strings.Contains(output, "user name is empty") {
		t.Fatalf("with no user, drain ended with %v: %s", err, output)
	}
	for range 2 { // the second finds it done
		if output, err := s.drain(leader, "--over=0s", "--user=root:"+rootPassword); err != nil {
			t.Fatalf("drain ended with %v: %s", err, output)
		}
	}
}

func TestDrainReachesAReplicaAtItsLimitOnConnections(t *testing.T) {
	const fewFiles, clients = 400, 250 // half of the files are for connections
	s := start(t, 3)
	_, followers := s.roles()
	full := followers[0]
	for range clients {
		conn, err := net.Dial("tcp", strings.TrimPrefix(full.ClientURL, "http://"))
		s.must(err)
		defer conn.Close()
		s.must(conn.SetDeadline(time.Now().Add(patience)))
		_, err = io.WriteString(conn, http2.ClientPreface)
		s.must(err)
		frames := http2.NewFramer(conn, conn)
		s.must(frames.WriteSettings())
		_, err = frames.ReadFrame() // so the replica has counted it
		s.must(err)
	}
	var files unix.Rlimit
	s.must(unix.Prlimit(full.PID(), unix.RLIMIT_NOFILE, nil, &files))
	s.must(unix.Prlimit(full.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: fewFiles, Max: files.Max}, nil))
	if output, err := s.drain(full, "--over=0s"); err != nil {
		t.Fatalf("at the limit, drain ended with %v: %s", err, output)
	}
}

func TestDrainCommandsThatStartTogetherTakeTurns(t *testing.T) {
	s := start(t, 3)
	safe := make(chan *node, len(s.Nodes()))
	var drains sync.WaitGroup
	t.Cleanup(drains.Wait)
	for _, n := range s.Nodes() {
		drains.Go(func() {
			if output, err := s.drain(n, "--over=0s"); err != nil {
				t.Errorf("the drain of %s ended with %v: %s", n.Name, err, output)
			}
			safe <- n
		})
	}
	for range s.Nodes() {
		n := <-safe
		for _, other := range s.Others(n) {
			s.must(other.WaitHealthy(s.within(patience)))
		}
		s.must(n.Restart())
	}
}

// Half of the callers have no library that would repeat a keep-alive.
func TestNeitherADrainNorAStopFailsASingleKeepAlive(t *testing.T) {
	s := start(t, 5)
	client := s.goClient(s.Nodes()...)
	lease, err := client.Grant(s.within(patience), 600)
	s.must(err)
	_, followers := s.roles()
	plain := s.plainConnectionToAll()
	s.SetLinks(s.Nodes(), s.Nodes(), cluster.Link{Delay: 20 * time.Millisecond})
	renewals := []func(context.Context) error{
		func(ctx context.Context) error { _, err := client.KeepAliveOnce(ctx, lease.ID); return err },
		func(ctx context.Context) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			stream, err := pb.NewLeaseClient(plain).LeaseKeepAlive(ctx)
			if err == nil {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}) // Recv has the reason
				_, err = stream.Recv()
			}
			return err
		},
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range 40 {
		running.Go(func() {
			var err error
			for err == nil {
				err = renewals[i%2](ctx)
			}
			if ctx.Err() == nil {
				t.Errorf("caller %d: %v", i, err)
			}
		})
	}
	if output, err := s.drain(followers[0], "--over=0s"); err != nil {
		t.Fatalf("drain ended with %v: %s", err, output)
	}
	s.must(followers[1].Terminate(s.within(patience)))
}

func (s *stage) plainConnectionToAll() *grpc.ClientConn {
	all, addresses := manual.NewBuilderWithScheme("all"), []resolver.Address{}
	for _, n := range s.Nodes() {
		addresses = append(addresses, resolver.Address{Addr: strings.TrimPrefix(n.ClientURL, "http://")})
	}
	all.InitialState(resolver.State{Addresses: addresses})
	conn, err := grpc.NewClient("all:///", grpc.WithResolvers(all), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy":"round_robin"}`))
	s.must(err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}
