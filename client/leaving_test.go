package client_test

// These tests are about when the client leaves a replica, and when it stays.

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/client"
)

func always(*actor, context.Context) error { return nil }

// cutOff has these actors hold each write for as long as a replica does.
func (p *play) cutOff(addresses ...string) {
	p.answers(pb.KV_Put_FullMethodName, func(a *actor, ctx context.Context) error {
		if !slices.Contains(addresses, a.address) {
			return nil
		}
		select {
		case <-time.After(11 * time.Second):
		case <-ctx.Done():
		}
		return rpctypes.ErrGRPCTimeout
	})
}

// countFailures makes a call twenty times, twice a second.
func (p *play) countFailures(deadline time.Duration, call func(context.Context) error) (failures int) {
	for range 20 {
		ctx, cancel := context.WithTimeout(p.Context(), deadline)
		if call(ctx) != nil {
			failures++
		}
		cancel()
		time.Sleep(500 * time.Millisecond)
	}
	return failures
}

func put(c *client.Client) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := c.Put(ctx, "k", "v")
		return err
	}
}

func TestShortDeadlinesLeaveAFailedReplicaToo(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.cutOff()
		c := p.connect()
		p.actors["a:1"].dark.Store(true)
		if failures := p.countFailures(20*time.Millisecond, put(c)); failures > 2 {
			p.Errorf("%d writes failed at a dark replica", failures)
		}
	})
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.cutOff("a:1")
		if failures := p.countFailures(450*time.Millisecond, put(p.connect())); failures > 2 {
			p.Errorf("%d writes failed at a replica that is cut off", failures)
		}
	})
}

func TestAnswersThatNeedNoMajorityKeepNobodyAtACutOffReplica(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.cutOff("a:1")
		p.answers(pb.Maintenance_Status_FullMethodName, always)
		c := p.connect()
		go func() {
			for p.Context().Err() == nil {
				_, _ = pb.NewMaintenanceClient(c.ActiveConnection()).Status(p.Context(), new(pb.StatusRequest))
				select {
				case <-time.After(100 * time.Millisecond):
				case <-p.Context().Done():
				}
			}
		}()
		if failures := p.countFailures(5*time.Second, put(c)); failures > 0 {
			p.Errorf("%d writes failed", failures)
		}
		began := time.Now()
		p.check(put(c)(p.Context()))
		if time.Since(began) > 0 {
			p.Errorf("it has not moved: a write took %v", time.Since(began))
		}
	})
}

func TestAWriteGetsPastTwoReplicasThatAreCutOff(t *testing.T) {
	perform(t, []string{"a:1", "b:1", "c:1"}, func(p *play) {
		p.cutOff("a:1", "b:1")
		c := p.connect()
		time.Sleep(time.Minute)
		p.actors["c:1"].down.Store(true) // so that the first hedge goes to the other
		go func() {
			for dials := len(p.dialled()); !slices.Contains(p.dialled()[dials:], "b:1"); {
				time.Sleep(time.Millisecond)
			}
			p.actors["c:1"].down.Store(false)
		}()
		began := time.Now()
		if err := put(c)(p.Context()); err != nil || time.Since(began) > 5*time.Second {
			p.Errorf("the write took %v, with %v", time.Since(began), err)
		}
	})
}

// Slow reads have used up the allowance for hedges.
func TestAWriteIsHedgedInTheEndWithNoAllowanceLeft(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		var slow atomic.Bool
		p.IdleProbe = time.Second
		p.cutOff("a:1")
		p.answers(pb.KV_Range_FullMethodName, func(*actor, context.Context) error {
			if slow.Load() {
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		})
		c := p.connect()
		slow.Store(true)
		for range 12 {
			_, err := c.Get(p.Context(), "k")
			p.check(err)
		}
		began := time.Now()
		if err := put(c)(p.Context()); err != nil || time.Since(began) > 2*time.Second {
			p.Errorf("the write took %v, with %v", time.Since(began), err)
		}
	})
}

// Promises: trouble-4.
func TestOneCallersLostRightMovesNobody(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		var revoked atomic.Bool
		p.watches(func(_ *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
			if revoked.Swap(true) {
				return call.SendMsg(refusedWatch(rpctypes.ErrGRPCPermissionDenied))
			}
			_ = confirm(call, request)
			time.Sleep(time.Second)
			return status.Error(codes.Unavailable, "resume it")
		})
		stream := p.watch(p.Context(), p.connect().ActiveConnection(), new(pb.WatchCreateRequest))
		dials := len(p.dialled())
		_, err := stream.Recv()
		time.Sleep(time.Second)
		if err == nil || len(p.dialled()) > dials {
			p.Errorf("the stream ended with %v, after dials of %v", err, p.dialled()[dials:])
		}
	})
}

func TestAnIdleStreamHearsThatThereIsNoLeader(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		lost := time.Now().Add(time.Minute)
		p.parts[pb.Lease_LeaseKeepAlive_FullMethodName] = func(*actor, grpc.ServerStream) error {
			time.Sleep(time.Until(lost))
			return rpctypes.ErrGRPCNoLeader
		}
		ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(p.Context()), 70*time.Second)
		defer cancel()
		stream, err := pb.NewLeaseClient(p.newConn()).LeaseKeepAlive(ctx)
		p.check(err)
		if _, err := stream.Recv(); rpctypes.ErrorDesc(err) != rpctypes.ErrNoLeader.Error() {
			p.Errorf("the stream ended with %v", err)
		}
	})
}

func TestAWaitForALockEndsOnlyAtAReplicaThatWasLeftAndIsCutOff(t *testing.T) {
	const lock = "/v3lockpb.Lock/Lock"
	for _, staysCutOff := range []bool{true, false} {
		perform(t, []string{"a:1", "b:1"}, func(p *play) {
			p.cutOff("a:1")
			p.answers(lock, func(_ *actor, ctx context.Context) error {
				select {
				case <-time.After(time.Minute):
				case <-ctx.Done():
				}
				return nil
			})
			p.answers(pb.Auth_AuthStatus_FullMethodName, func(a *actor, _ context.Context) error {
				if staysCutOff && a.address == "a:1" {
					return rpctypes.ErrGRPCTimeout
				}
				return nil
			})
			c := p.connect()
			time.AfterFunc(time.Second, func() { _ = put(c)(p.Context()) })
			err := c.ActiveConnection().Invoke(p.Context(), lock, new(emptypb.Empty), new(emptypb.Empty))
			if (status.Code(err) == codes.Unavailable) != staysCutOff {
				p.Errorf("cut off: %v. The wait ended with %v", staysCutOff, err)
			}
		})
	}
}

func TestSerializableReadsGoOnAfterAMoveWithNoMajority(t *testing.T) {
	for _, c := range []struct {
		name            string
		revision        int64
		denied, answers bool
	}{{"current", 2, false, true}, {"behind", 1, false, false}, {"perhaps behind on rights", 2, true, false}} {
		perform(t, []string{"a:1", "b:1"}, func(p *play) {
			p.answers(pb.KV_Put_FullMethodName, func(*actor, context.Context) error { return rpctypes.ErrGRPCPermissionDenied })
			p.parts[pb.KV_Range_FullMethodName] = func(a *actor, call grpc.ServerStream) error {
				var request pb.RangeRequest
				switch _ = call.RecvMsg(&request); {
				case a.address == "a:1":
					return call.SendMsg(&pb.RangeResponse{Header: header(2)})
				case request.Serializable:
					return call.SendMsg(&pb.RangeResponse{Header: header(c.revision)})
				}
				return rpctypes.ErrGRPCTimeout
			}
			store := p.connect()
			if c.denied {
				_ = put(store)(p.Context())
			}
			p.actors["a:1"].kill()
			ctx, cancel := context.WithTimeout(p.Context(), time.Second)
			defer cancel()
			if _, err := store.Get(ctx, "k", clientv3.WithSerializable()); (err == nil) != c.answers {
				p.Errorf("at a replica that is %s, the read got %v", c.name, err)
			}
		})
	}
}

func TestADarkReplicaIsLeftWithinASecondOnceACongestionIsOver(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, c *client.Client) {
		s.congested.Store(true)
		for range 10 {
			timeRead(t, c, new(pb.RangeRequest))
			time.Sleep(time.Second)
		}
		s.congested.Store(false)
		time.Sleep(5 * time.Second)
		timeRead(t, c, new(pb.RangeRequest))
		s.used.Load().dark.Store(true)
		if took := timeRead(t, c, &pb.RangeRequest{RangeEnd: []byte("z")}); took >= time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// A handshake has as many bytes as a minute of a quiet client's calls.
func TestACongestedNetworkGetsNoHandshake(t *testing.T) {
	onStage(t, func(t *testing.T, s *stage, _ *client.Client) {
		var handshakes atomic.Int32
		s.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if s.congested.Load() {
				time.Sleep(time.Second)
			}
			conn, err := s.dial(ctx, network, address)
			return countedConn{conn, sync.OnceFunc(func() { handshakes.Add(1) })}, err
		}
		c := s.connect(t)
		s.congested.Store(true)
		for range 60 {
			timeRead(t, c, new(pb.RangeRequest))
			time.Sleep(time.Second)
		}
		if handshakes.Load() > 1 {
			t.Errorf("it began %d handshakes beside its first", handshakes.Load()-1)
		}
		s.used.Load().dark.Store(true)
		if took := timeRead(t, c, new(pb.RangeRequest)); took > 40*time.Second {
			t.Errorf("it took %v to leave a dark replica", took)
		}
		s.congested.Store(false)
		time.Sleep(time.Minute)
	})
}

type countedConn struct {
	net.Conn
	count func()
}

func (c countedConn) Write(b []byte) (int, error) {
	c.count()
	return c.Conn.Write(b)
}

// At 256 kbit/s, the write keeps its link's probes waiting for 6 s.
func TestALargeWriteGetsThroughAThinLink(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.Cleanup(func() { time.Sleep(time.Minute) }) // for the last bytes, once the client is closed
		p.answers(pb.KV_Put_FullMethodName, always)
		p.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := p.dial(ctx, network, address)
			return newThinConn(p.Context(), conn), err
		}
		ctx, cancel := context.WithTimeout(p.Context(), time.Minute)
		defer cancel()
		_, err := p.connect().Put(ctx, "k", strings.Repeat("v", 200_000))
		if err != nil {
			p.Error(err)
		}
	})
}

// A thinConn takes what is written at once, as a kernel does, and passes it on slowly.
type thinConn struct {
	net.Conn
	queue chan []byte
}

func newThinConn(ctx context.Context, conn net.Conn) net.Conn {
	c := thinConn{conn, make(chan []byte, 1000)}
	go func() {
		for {
			select {
			case b := <-c.queue:
				time.Sleep(time.Duration(len(b)) * time.Second / 32_000)
				_, _ = conn.Write(b) // a failure ends the reading too
			case <-ctx.Done():
				return
			}
		}
	}()
	return c
}

func (c thinConn) Write(b []byte) (int, error) {
	c.queue <- slices.Clone(b)
	return len(b), nil
}

// The survivors confirm a watch, and renew no lease.
func TestAWatchDoesNotHurryTheDialsInAnOutage(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.reportsProgress(func(*pb.WatchRequest) error { return nil })
		p.grantsLeases(10, func() error { return rpctypes.ErrGRPCTimeout })
		c := p.connect()
		p.watch(p.Context(), c.ActiveConnection(), new(pb.WatchCreateRequest))
		held, err := c.Register(p.Context(), client.RegisterOptions{TTL: 10 * time.Second})
		p.check(err)
		defer held.Close()
		time.Sleep(time.Minute)
		if dials := len(p.dialled()); dials > 50 {
			p.Errorf("it dialled %d times in a minute", dials)
		}
	})
}

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{rpctypes.TokenFieldNameGRPC: string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return false }

// With none, a replica would take the call for the certificate's.
func TestAHedgeHasItsCallersCredentials(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.answers(pb.KV_Put_FullMethodName, func(a *actor, ctx context.Context) error {
			if len(metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)) == 0 {
				p.Errorf("%s got a write with no token", a.address)
			}
			if a.address == "a:1" {
				<-ctx.Done()
			}
			return nil
		})
		kv := pb.NewKVClient(p.connect().ActiveConnection())
		_, err := kv.Put(p.Context(), new(pb.PutRequest), grpc.PerRPCCredentials(bearer("t")))
		p.check(err)
	})
}

// The client is cut off from all replicas for 5 s. It only renews a lease, and so times none of its answers.
func TestAStallLeavesNoPatienceBehind(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		from := time.Now().Add(time.Minute)
		stall := func() {
			if time.Now().After(from) {
				time.Sleep(time.Until(from.Add(5 * time.Second)))
			}
		}
		check := p.parts[grpc_health_v1.Health_Check_FullMethodName]
		p.parts[grpc_health_v1.Health_Check_FullMethodName] = func(a *actor, call grpc.ServerStream) error {
			stall()
			return check(a, call)
		}
		p.grantsLeases(5, func() error {
			stall()
			return nil
		})
		p.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if since := time.Since(from); since > 0 && since < 5*time.Second {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return p.dial(ctx, network, address)
		}
		held := p.register(5 * time.Second)
		time.Sleep(time.Until(from.Add(25 * time.Second)))
		p.actors["a:1"].dark.Store(true)
		for range 20 {
			time.Sleep(time.Second)
			if time.Until(held.HeldUntil()) <= 0 {
				p.Fatal("the lease has run out")
			}
		}
	})
}
