package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// TestARoamerActsAsPackageClientDoes takes both through the same troubles, and compares what the replicas hear.
// A stalled machine makes either probe, hedge or move once more. So the replicas note each kind of request only once.
func TestARoamerActsAsPackageClientDoes(t *testing.T) {
	want := []string{
		"a connection begins with windows of 1048576 and 16777216",
		"a health check",
		"a greeting",
		"a put of plain with anchor 7, as a repeat: false",
		"a put of swallowed with anchor 7, as a repeat: false",
		"a put of swallowed with anchor 7, as a repeat: true",
		"a put of overloaded with anchor 7, as a repeat: false",
		"overloaded is sent again under its ID",
		"a put of timed out with anchor 7, as a repeat: false",
		"a put of timed out with anchor 7, as a repeat: true",
		"slow is read again, on another connection",
		"watch 1 from revision 5",
		"a request for progress",
		"a keep-alive goes dark",
		"that keep-alive, on another connection",
		"watch 1 from revision 10",
		"a serializable read, sent as a linearizable one",
		"a serializable read",
	}
	slices.Sort(want)
	for name, stock := range map[string]bool{"package client": true, "its lean copy": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			dialer := newDialer(t, client.Target{Endpoints: s.endpoints}, stock)
			dialer.Roaming, dialer.IdleProbe = true, time.Second
			conn, err := connect(t, dialer)
			if err != nil {
				t.Fatal(err)
			}
			c := caller{dialer.Loop, conn}
			makeCalls(t, c)
			useStreams(t, c, s)
			for !s.hasHeard("a serializable read") {
				mustCall(t, c, &pb.RangeRequest{Key: []byte("stale"), Serializable: true})
			}
			if diff := cmp.Diff(want, s.heard()); diff != "" {
				t.Errorf("the replicas heard (-want +got):\n%s", diff)
			}
		})
	}
}

func makeCalls(t *testing.T, c caller) {
	mustCall(t, c, &pb.RangeRequest{Key: []byte("slow")}) // which leaves a spare, so that a write is hedged soon
	for _, key := range []string{"plain", "swallowed", "overloaded", "timed out"} {
		mustCall(t, c, &pb.PutRequest{Key: []byte(key)})
	}
}

func mustCall(t *testing.T, c caller, request proto.Message) {
	t.Helper()
	method, reply := pb.KV_Put_FullMethodName, proto.Message(new(pb.PutResponse))
	if _, isRead := request.(*pb.RangeRequest); isRead {
		method, reply = pb.KV_Range_FullMethodName, new(pb.RangeResponse)
	}
	if err := c.call(method, request, reply); err != nil {
		t.Fatalf("%v: %v", request, err)
	}
}

// useStreams has a watch hear one event, and then loses the connection in silence while a keep-alive is owed.
func useStreams(t *testing.T, c caller, s *stage) {
	var events, creations, renewals atomic.Int32
	c.loop.Post(func() {
		watch := c.conn.Open(pb.Watch_Watch_FullMethodName, new(pb.WatchResponse), func(message proto.Message, _ error) {
			reply, _ := message.(*pb.WatchResponse)
			events.Add(int32(len(reply.GetEvents())))
			if reply.GetCreated() {
				creations.Add(1)
			}
		})
		create := &pb.WatchCreateRequest{WatchId: 1, Key: []byte("k"), StartRevision: 5}
		watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	})
	await(t, "an event and a request for progress", func() bool {
		return events.Load() > 0 && s.hasHeard("a request for progress")
	})
	c.loop.Post(func() {
		like := new(pb.LeaseKeepAliveResponse)
		c.conn.Open(pb.Lease_LeaseKeepAlive_FullMethodName, like, func(_ proto.Message, err error) {
			if err == nil {
				renewals.Add(1)
			}
		}).Send(&pb.LeaseKeepAliveRequest{ID: 1})
	})
	await(t, "both streams to move", func() bool { return renewals.Load() > 0 && s.hasHeard("watch 1 from revision 10") })
	if events.Load() != 1 || creations.Load() != 1 {
		t.Errorf("the caller had %d events and %d creations", events.Load(), creations.Load())
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := cluster.Poll(ctx, func() error {
		if holds() {
			return nil
		}
		return fmt.Errorf("waiting for %s", what)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A stage is three replicas, which make trouble for a request as its key says.
type stage struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	endpoints []string

	notes  sync.Map // what has been heard
	firsts sync.Map // by key: the connection or the ID of its first request
}

func newStage(t *testing.T) *stage {
	s := &stage{}
	server := grpc.NewServer(grpc.UnknownServiceHandler(s.greet), grpc.UnaryInterceptor(s.noteHealthCheck))
	pb.RegisterKVServer(server, s)
	pb.RegisterWatchServer(server, s)
	pb.RegisterLeaseServer(server, s)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		s.endpoints = append(s.endpoints, "http://"+listener.Addr().String())
		go func() { _ = server.Serve(stageListener{listener, s}) }()
	}
	t.Cleanup(server.Stop)
	return s
}

func (s *stage) note(format string, values ...any) {
	s.notes.Store(fmt.Sprintf(format, values...), true)
}

func (s *stage) hasHeard(note string) bool {
	_, heard := s.notes.Load(note)
	return heard
}

func (s *stage) heard() (notes []string) {
	for note := range s.notes.Range {
		notes = append(notes, note.(string))
	}
	// Only a stall has these two hedged.
	notes = slices.DeleteFunc(notes, func(note string) bool {
		return note == "a put of plain with anchor 7, as a repeat: true" ||
			note == "a put of overloaded with anchor 7, as a repeat: true"
	})
	slices.Sort(notes)
	return notes
}

func (s *stage) noteHealthCheck(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if info.FullMethod == grpc_health_v1.Health_Check_FullMethodName {
		s.note("a health check")
		_ = grpc.SetHeader(ctx, metadata.Pairs(clientwire.ClusterHeader, "1")) // as a replica does
	}
	return handle(ctx, request)
}

func (s *stage) greet(_ any, call grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(call)
	if method != clientwire.GreetPath {
		s.note("a call of %s", method)
	}
	s.note("a greeting")
	welcome, _ := json.Marshal(clientwire.Welcome{Anchor: clientwire.Anchor{History: 1, Index: 7}})
	return call.SendMsg(wrapperspb.Bytes(welcome))
}

func hold(ctx context.Context) error {
	<-ctx.Done()
	return status.FromContextError(ctx.Err()).Err()
}

func (s *stage) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	_, encoded := clientwire.Detach(request.ProtoReflect().GetUnknown())
	id, _ := clientwire.DecodeID(encoded)
	key, repeat := string(request.Key), id.Repeat
	s.note("a put of %s with anchor %d, as a repeat: %t", key, id.Index, repeat)
	id.Repeat = false
	first, again := s.firsts.LoadOrStore(key, id)
	if other, used := s.firsts.LoadOrStore(id, key); first != id || used && other != key {
		s.note("%s has two IDs, or that of %s", key, other)
	}
	switch {
	case key == "swallowed" && !repeat:
		return nil, hold(ctx)
	case key == "timed out" && !repeat:
		return nil, rpctypes.ErrGRPCTimeout
	case key == "overloaded" && !again:
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	case key == "overloaded":
		s.note("overloaded is sent again under its ID")
	}
	return new(pb.PutResponse), nil
}

func (s *stage) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	switch {
	case string(request.Key) == "slow" && s.isFirstWith(ctx, "slow"):
		return nil, hold(ctx)
	case string(request.Key) == "slow":
		s.note("slow is read again, on another connection")
	case request.Serializable:
		s.note("a serializable read")
	default:
		s.note("a serializable read, sent as a linearizable one")
	}
	return new(pb.RangeResponse), nil
}

// isFirstWith reports whether the call's connection is the first to have brought a request of that name.
func (s *stage) isFirstWith(ctx context.Context, name string) bool {
	first, _ := s.firsts.LoadOrStore(name, connOf(ctx))
	return first == connOf(ctx)
}

func (s *stage) Watch(stream pb.Watch_WatchServer) error {
	header := &pb.ResponseHeader{Revision: 9}
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		create := request.GetCreateRequest()
		if create == nil {
			s.note("a request for progress")
			_ = stream.Send(&pb.WatchResponse{Header: header, WatchId: -1}) // Recv reports a failure
			continue
		}
		s.note("watch %d from revision %d", create.WatchId, create.StartRevision)
		_ = stream.Send(&pb.WatchResponse{Header: header, WatchId: create.WatchId, Created: true})
		if create.StartRevision <= header.Revision {
			events := []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: create.Key, ModRevision: header.Revision}}}
			_ = stream.Send(&pb.WatchResponse{Header: header, WatchId: create.WatchId, Events: events})
		}
	}
}

func (s *stage) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for ctx := stream.Context(); ; {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if s.isFirstWith(ctx, "keep-alive") {
			s.note("a keep-alive goes dark")
			connOf(ctx).dark.Store(true)
			continue
		}
		s.note("that keep-alive, on another connection")
		_ = stream.Send(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: 10})
	}
}

type stageListener struct {
	net.Listener
	stage *stage
}

func (l stageListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tap, input := io.Pipe()
	go l.stage.noteWindows(tap)
	return &stageConn{Conn: tappedConn{conn, input}}, nil
}

// noteWindows reads the first two frames of a connection.
func (s *stage) noteWindows(tap *io.PipeReader) {
	defer tap.Close()
	_, _ = io.CopyN(io.Discard, tap, int64(len(http2.ClientPreface))) // a failure ends the next read too
	framer := http2.NewFramer(nil, tap)
	first, _ := framer.ReadFrame()
	settings, ok := first.(*http2.SettingsFrame)
	if !ok {
		return
	}
	ofStreams, _ := settings.Value(http2.SettingInitialWindowSize)
	second, _ := framer.ReadFrame()
	if update, ok := second.(*http2.WindowUpdateFrame); ok {
		s.note("a connection begins with windows of %d and %d", ofStreams, update.Increment+1<<16-1)
	}
}

// A stageConn sends nothing once it is dark. It is its own remote address, so that a handler can find it.
type stageConn struct {
	net.Conn
	dark atomic.Bool
}

func (c *stageConn) RemoteAddr() net.Addr { return c }
func (c *stageConn) Network() string      { return "tcp" }
func (c *stageConn) String() string       { return c.Conn.RemoteAddr().String() }

func (c *stageConn) Write(p []byte) (int, error) {
	if c.dark.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func connOf(ctx context.Context) *stageConn {
	from, _ := peer.FromContext(ctx)
	return from.Addr.(*stageConn)
}
