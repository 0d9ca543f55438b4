package client_test

// These tests run on a virtual clock, against replicas that do as they are told.

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// A puppet is a replica that takes no IDs.
type puppet struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	stage    *stage
	listener *bufconn.Listener
	// A dark one sends nothing. A slow one answers only probes. A stale one has an old state.
	dark, slow, stale atomic.Bool
}

type stage struct {
	client.Config
	puppets map[string]*puppet
	// used has had the last read.
	used                atomic.Pointer[puppet]
	reads, puts, writes atomic.Int32
	renewalStreams      atomic.Int32
	down, overloaded    atomic.Bool
	// A congested network delays all that the puppets send.
	congested atomic.Bool

	mu    sync.Mutex
	dials []time.Time
}

func (p *puppet) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	p.stage.reads.Add(1)
	if p.slow.Load() {
		select {
		case <-time.After(10 * time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	p.stage.used.Store(p)
	if p.stale.Load() && request.Serializable {
		return &pb.RangeResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 1}}, nil
	}
	return &pb.RangeResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 2}}, nil
}

func (p *puppet) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	if p.stage.puts.Add(1) == 1 || p.stage.overloaded.Load() {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return nil, rpctypes.ErrGRPCTimeout
}

func (p *puppet) Watch(stream pb.Watch_WatchServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		reply := &pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: 1, Revision: 2}, WatchId: -1}
		if create := request.GetCreateRequest(); create != nil {
			reply.WatchId, reply.Created = create.WatchId, true
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
}

type puppetConn struct {
	net.Conn
	puppet *puppet
}

func (c puppetConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		if err == nil && c.puppet.stage.congested.Load() {
			time.Sleep(time.Second)
		}
		if err != nil || !c.puppet.dark.Load() {
			return n, err
		}
	}
}

func (c puppetConn) Write(b []byte) (int, error) {
	c.puppet.stage.writes.Add(1)
	return c.Conn.Write(b)
}

func (s *stage) dial(ctx context.Context, _, address string) (net.Conn, error) {
	s.mu.Lock()
	s.dials = append(s.dials, time.Now())
	s.mu.Unlock()
	if s.down.Load() {
		return nil, errors.New("refused")
	}
	conn, err := s.puppets[address].listener.DialContext(ctx)
	return puppetConn{conn, s.puppets[address]}, err
}

// onStage runs a test with a client of five puppets, which has made one read.
func onStage(t *testing.T, test func(t *testing.T, s *stage, c *client.Client)) {
	waittest.Bubble(t, func(t *testing.T) {
		s := &stage{puppets: map[string]*puppet{}}
		s.Config = client.Config{NoDiscovery: true, Dial: s.dial, Logger: slog.New(slog.DiscardHandler)}
		for _, address := range []string{"a:1", "b:1", "c:1", "d:1", "e:1"} {
			p := &puppet{stage: s, listener: bufconn.Listen(1 << 20)}
			// With fixed windows it sends no pings, as a replica does not.
			server := grpc.NewServer(grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(1<<20))
			pb.RegisterKVServer(server, p)
			pb.RegisterWatchServer(server, p)
			pb.RegisterLeaseServer(server, forgetfulLessor{stage: s})
			grpc_health_v1.RegisterHealthServer(server, health.NewServer())
			go func() { _ = server.Serve(p.listener) }()
			t.Cleanup(server.Stop)
			s.puppets[address], s.Endpoints = p, append(s.Endpoints, address)
		}
		test(t, s, s.connect(t))
	})
}

// connect returns one more client, which has made one read.
func (s *stage) connect(t *testing.T) *client.Client {
	c, err := client.New(s.Config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	timeRead(t, c, new(pb.RangeRequest))
	return c
}

// openWatch returns once a watch is confirmed.
// etcd's own watcher waits on a global channel, which would stop the virtual clock.
func openWatch(t *testing.T, conn grpc.ClientConnInterface) {
	t.Helper()
	stream, err := pb.NewWatchClient(conn).Watch(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: create})
	if _, err := stream.Recv(); err != nil {
		t.Fatal(err)
	}
}

func timeRead(t *testing.T, c *client.Client, request *pb.RangeRequest) time.Duration {
	t.Helper()
	began := time.Now()
	reply, err := pb.NewKVClient(c.ActiveConnection()).Range(t.Context(), request)
	if err != nil || reply.Header.Revision != 2 {
		t.Errorf("the read got %v and %v", reply, err)
	}
	return time.Since(began)
}

func TestAListLeavesADarkZoneWithinASecond(t *testing.T) {
	for range 20 { // each client draws its own order
		onStage(t, func(t *testing.T, s *stage, c *client.Client) {
			s.used.Load().dark.Store(true)
			s.puppets["a:1"].dark.Store(true)
			if took := timeRead(t, c, &pb.RangeRequest{RangeEnd: []byte("z")}); took >= time.Second {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestSlowReadsAreHedgedAndThenMove(t *testing.T) {
	for probe, first := range map[time.Duration]time.Duration{time.Second: 250, 0: 1750} {
		onStage(t, func(t *testing.T, s *stage, _ *client.Client) {
			s.IdleProbe = probe
			c := s.connect(t)
			s.used.Load().slow.Store(true)
			for _, limit := range []time.Duration{first * time.Millisecond, 50 * time.Millisecond, 0} {
				if took := timeRead(t, c, new(pb.RangeRequest)); took > limit {
					t.Errorf("a read took %v, want %v", took, limit)
				}
				synctest.Wait()
			}
		})
	}
}

func (s *stage) countDials() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.dials)
}

func TestABriefStallMakesFewOfAFleetDial(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, _ *client.Client) {
		const size = 100
		var fleet []*client.Client
		for range size {
			fleet = append(fleet, s.connect(t))
		}
		for _, p := range s.puppets {
			p.slow.Store(true)
		}
		before := s.countDials()
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		var readers sync.WaitGroup
		for _, c := range fleet {
			readers.Go(func() { _, _ = c.Get(ctx, "k") }) // it times out
		}
		readers.Wait()
		if dials := s.countDials() - before; dials > size/2 { // a tenth, on average
			t.Errorf("%d of %d clients dialled", dials, size)
		}
	})
}

func TestAConnectedClientSeldomDialsReplicasThatAreFull(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		s.down.Store(true)
		busy, before := s.used.Load(), s.countDials()
		var readers sync.WaitGroup
		for range 60 { // each second one read is slow, and ten succeed
			busy.slow.Store(true)
			readers.Go(func() { timeRead(t, c, new(pb.RangeRequest)) })
			synctest.Wait()
			busy.slow.Store(false)
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				timeRead(t, c, new(pb.RangeRequest))
			}
		}
		readers.Wait()
		if dials := s.countDials() - before; dials > 100 {
			t.Errorf("it dialled %d times in a minute", dials)
		}
	})
}

func TestACongestedNetworkGetsFewDials(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		s.congested.Store(true)
		before := s.countDials()
		for range 60 {
			timeRead(t, c, new(pb.RangeRequest))
			time.Sleep(time.Second)
		}
		if dials := s.countDials() - before; dials > 5 {
			t.Errorf("60 reads made %d dials", dials)
		}
		s.congested.Store(false)
		time.Sleep(2 * time.Second) // the virtual clock stops with the test, so the last delays must be over
	})
}

func TestABusyReplicaIsNotLeftWhileItGetsAnythingDone(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		busy := s.used.Load()
		var readers sync.WaitGroup
		busy.slow.Store(true)
		for range 5 {
			readers.Go(func() { timeRead(t, c, new(pb.RangeRequest)) })
		}
		synctest.Wait()
		busy.slow.Store(false)
		timeRead(t, c, new(pb.RangeRequest))
		readers.Wait()
		synctest.Wait()
		timeRead(t, c, new(pb.RangeRequest))
		if s.used.Load() != busy {
			t.Error("the client has moved")
		}
	})
}

func TestASlowClusterGetsFewHedges(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		for _, p := range s.puppets {
			p.slow.Store(true)
		}
		var readers sync.WaitGroup
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			readers.Go(func() { timeRead(t, c, new(pb.RangeRequest)) })
		}
		readers.Wait()
		if reads := s.reads.Load(); reads > 1+300+30+10 {
			t.Errorf("300 reads became %d", reads)
		}
	})
}

func TestASerializableReadNeverGoesBackAfterAMove(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		for _, p := range s.puppets {
			p.stale.Store(true)
		}
		s.used.Load().dark.Store(true)
		for range 5 {
			timeRead(t, c, &pb.RangeRequest{Serializable: true})
		}
	})
}

func TestAWriteWithNoIDIsSentAgainOnlyIfItHadNoEffect(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		if _, err := c.Put(t.Context(), "k", "v"); !client.OutcomeUnknown(err) || s.puts.Load() != 2 {
			t.Errorf("it got %v after %d sends", err, s.puts.Load())
		}
	})
}

func TestAnOverloadedClusterGetsFewRetries(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		s.overloaded.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var writers sync.WaitGroup
		for range 1000 {
			time.Sleep(time.Millisecond)
			writers.Go(func() {
				if _, err := c.Put(ctx, "k", "v"); !errors.Is(err, rpctypes.ErrTooManyRequests) {
					t.Errorf("a write got %v", err)
				}
			})
		}
		writers.Wait()
		if puts := s.puts.Load(); puts > 1000+100+110 {
			t.Errorf("1,000 writes became %d", puts)
		}
	})
}

func TestAnIdleClientIsCheapAndStillNoticesADarkReplica(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		sentIn := func(span time.Duration) int32 {
			time.Sleep(time.Second)
			before := s.writes.Load()
			time.Sleep(span)
			return s.writes.Load() - before
		}
		if sent := sentIn(time.Hour); sent > 0 {
			t.Errorf("with no watch it sent %d packets", sent)
		}
		openWatch(t, c.ActiveConnection())
		if sent := sentIn(time.Hour); sent > 3600/13 {
			t.Errorf("with a watch it sent %d packets in an hour", sent)
		}
		s.used.Load().dark.Store(true)
		time.Sleep(17 * time.Second)
		if took := timeRead(t, c, new(pb.RangeRequest)); took > 0 {
			t.Errorf("it has not moved: a read took %v", took)
		}
	})
}

func TestRedialsAreCappedAndSpread(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, _ *client.Client) {
		s.down.Store(true)
		s.Endpoints, s.dials = s.Endpoints[:1], nil
		c, err := client.New(s.Config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		time.AfterFunc(time.Minute, func() { s.down.Store(false) })
		if took := timeRead(t, c, new(pb.RangeRequest)); took > time.Minute+3*time.Second {
			t.Errorf("it was back after %v", took)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		gaps := map[time.Duration]bool{}
		for i := 1; i < len(s.dials); i++ {
			gaps[s.dials[i].Sub(s.dials[i-1])] = true
		}
		if len(s.dials) > 50 || len(gaps) < len(s.dials)/2 {
			t.Errorf("it dialled %d times, with %d different gaps", len(s.dials), len(gaps))
		}
	})
}
