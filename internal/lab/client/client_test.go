package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/dataset"
)

// caller makes a connection's calls block.
type caller struct {
	loop *client.Loop
	conn client.Conn
}

func dial(t testing.TB, target client.Target, stock bool) caller {
	t.Helper()
	dialer := newDialer(t, target, stock)
	conn, err := connect(t, dialer)
	if err != nil {
		t.Fatal(err)
	}
	return caller{dialer.Loop, conn}
}

func newDialer(t testing.TB, target client.Target, stock bool) client.Dialer {
	t.Helper()
	loop, err := client.NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() { loop.Run(t.Context(), func(time.Time) time.Duration { return time.Hour }) })
	t.Cleanup(running.Wait)
	return client.Dialer{Loop: loop, Target: target, Stock: stock, Loopback: net.IPv4(127, 0, 0, 2)}
}

func connect(t testing.TB, dialer client.Dialer) (client.Conn, error) {
	var conn client.Conn
	done := make(chan error)
	dialer.Loop.Post(func() {
		dialer.Dial(t.Context(), dialer.Target.Endpoints[0], func(made client.Conn, err error) {
			conn = made
			done <- err
		})
	})
	err := <-done
	return conn, err
}

func (c caller) call(method string, request, reply proto.Message) error {
	done := make(chan error)
	c.loop.Post(func() {
		lent := reply.ProtoReflect().New().Interface()
		c.conn.Call(method, request, lent, func(err error) {
			proto.Merge(reply, lent)
			done <- err
		})
	})
	return <-done
}

func TestCallsStreamsAndFailures(t *testing.T) {
	kinds := map[string]struct{ tls, stock, apart bool }{
		"lean": {}, "lean TLS": {tls: true}, "stock TLS": {tls: true, stock: true},
		"apart": {apart: true}, "apart TLS": {tls: true, apart: true},
	}
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := clustertest.Start(t, cluster.Options{Size: 1, TLS: kind.tls})
			c := dial(t, client.Target{Endpoints: servers.Endpoints(), CAFile: servers.CAFile()}, kind.stock)
			if kind.apart {
				c.loop.Post(func() { client.ReadApart(c.conn) })
			}

			// A megabyte is many windows' worth, in both directions.
			key, value := []byte("key"), dataset.Text(1, 1<<20)
			read := &pb.RangeResponse{}
			err := errors.Join(
				c.call(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: value}, &pb.PutResponse{}),
				c.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, read))
			if err != nil || len(read.Kvs) != 1 || !bytes.Equal(read.Kvs[0].Value, value) {
				t.Fatalf("a large value did not come back: %v", err)
			}
			if err := c.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{}, read); !errors.Is(rpctypes.Error(err), rpctypes.ErrEmptyKey) {
				t.Errorf("a read without a key gives %v", err)
			}

			replies, ended := make(chan proto.Message, 2), make(chan error, 1)
			c.loop.Post(func() {
				stream := c.conn.Open(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveResponse{}, func(reply proto.Message, err error) {
					if err != nil {
						ended <- err
					} else {
						replies <- reply
					}
				})
				stream.Send(&pb.LeaseKeepAliveRequest{ID: 1})
				stream.Send(&pb.LeaseKeepAliveRequest{ID: 2})
			})
			for id := range int64(2) {
				if got := (<-replies).(*pb.LeaseKeepAliveResponse).ID; got != id+1 {
					t.Errorf("answer %d is about lease %d", id+1, got)
				}
			}

			servers.KillAll()
			for _, err := range []error{<-ended, c.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, read)} {
				if status.Code(err) != codes.Unavailable {
					t.Errorf("a dead server gives %v", err)
				}
			}
		})
	}
}

func TestLeanClientSendsWhatClientv3Sends(t *testing.T) {
	if diff := cmp.Diff(overhear(t, true), overhear(t, false)); diff != "" {
		t.Errorf("frames of one call (-clientv3 +lean):\n%s", diff)
	}
}

type emptyStore struct{ pb.UnimplementedKVServer }

func (emptyStore) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Count: 1}, nil
}

// overhear lists the frames and headers that a grpc-go server gets for one
// call, up to the bandwidth probe that follows the reply.
func overhear(t *testing.T, stock bool) (heard []string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tap, input := io.Pipe()
	defer tap.Close()
	server := grpc.NewServer()
	pb.RegisterKVServer(server, emptyStore{})
	go func() { _ = server.Serve(tappedListener{listener, input}) }()
	t.Cleanup(server.Stop)

	c := dial(t, client.Target{Endpoints: []string{"http://" + listener.Addr().String()}, Token: "secret"}, stock)
	c.loop.Post(func() {
		c.conn.Call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("key")}, &pb.RangeResponse{}, func(error) {})
	})
	if _, err := io.CopyN(io.Discard, tap, int64(len(http2.ClientPreface))); err != nil {
		t.Fatal(err)
	}
	framer := http2.NewFramer(nil, tap)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for !slices.Contains(heard, "PING") {
		frame, err := framer.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		heard = append(heard, describe(frame)...)
	}
	return heard
}

func describe(frame http2.Frame) (parts []string) {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if frame.IsAck() { // when it goes is up to the server
			return nil
		}
	case *http2.PingFrame:
		if frame.IsAck() {
			return nil
		}
		parts = append(parts, string(frame.Data[:]))
	case *http2.DataFrame:
		parts = append(parts, string(frame.Data()))
	case *http2.MetaHeadersFrame:
		for _, field := range frame.Fields {
			if field.Name == "grpc-timeout" || field.Name == ":authority" {
				field.Value = "varies"
			}
			parts = append(parts, field.Name+": "+field.Value)
		}
	}
	return append(parts, frame.Header().Type.String())
}

type tappedListener struct {
	net.Listener
	copy io.Writer
}

func (l tappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return tappedConn{conn, l.copy}, err
}

type tappedConn struct {
	net.Conn
	copy io.Writer
}

func (c tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	_, _ = c.copy.Write(p[:n]) // fails once the test has heard enough
	return n, err
}

func TestOverdueTimersLeaveTurnsForTheRest(t *testing.T) {
	loop, err := client.NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	const timers = 20
	ran := 0
	for range timers {
		loop.After(0, func() {
			ran++
			time.Sleep(time.Millisecond)
		})
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	loop.Run(ctx, func(time.Time) time.Duration {
		stop()
		return 0
	})
	if ran == timers {
		t.Error("one turn ran the whole backlog of timers")
	}
}

func TestABacklogLeavesTurnsForCalls(t *testing.T) {
	loop, err := client.NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	const pieces = 20
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range pieces {
		loop.Defer(func() { time.Sleep(time.Millisecond) })
	}
	loop.Defer(stop)
	turns := 0
	loop.Run(ctx, func(time.Time) time.Duration {
		turns++
		return time.Hour
	})
	if turns < pieces {
		t.Errorf("the backlog was done in %d turns", turns)
	}
}

func TestAReplyOutlastsOtherInputUntilItsCallEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	replied, ending := make(chan struct{}), make(chan struct{})
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		var request pb.RangeRequest
		err := errors.Join(call.RecvMsg(&request), call.SendMsg(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: request.Key}}}))
		if request.Serializable {
			close(replied)
			<-ending
		}
		return err
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	c := dial(t, client.Target{Endpoints: []string{"http://" + listener.Addr().String()}}, false)
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() {
		defer close(ending)
		<-replied
		for range 3 {
			if err := c.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: make([]byte, 1000)}, &pb.RangeResponse{}); err != nil {
				t.Error(err)
			}
		}
	})
	var reply pb.RangeResponse
	if err := c.call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("mine"), Serializable: true}, &reply); err != nil || string(reply.Kvs[0].Key) != "mine" {
		t.Errorf("got %v, %v", &reply, err)
	}
}

func TestAPreparedConnectionTrustsOnlyItsAuthority(t *testing.T) {
	servers := clustertest.Start(t, cluster.Options{Size: 1, TLS: true})
	stranger := certstest.Bundle(t, certstest.Authority(t, "stranger"))
	for authority, trusted := range map[string]bool{servers.CAFile(): true, stranger: false} {
		dialer := newDialer(t, client.Target{Endpoints: servers.Endpoints(), CAFile: authority}, false)
		dialer.Loop.Post(func() { dialer.Prepare(servers.Endpoints()[0]) })
		for _, kind := range []string{"prepared", "later"} {
			_, err := connect(t, dialer)
			if (err == nil) != trusted {
				t.Errorf("a %s connection to a server that is trusted: %v, gives %v", kind, trusted, err)
			}
		}
	}
}
