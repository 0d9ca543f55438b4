package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestAMirrorSyncsAfterAMoveThoughNobodyWrites(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	var w wire
	m, err := f.client(client.Config{Dial: w.dial, IdleProbe: time.Second}).Follow(f.ctx, "p/", client.FollowOptions{})
	f.check(err)
	defer m.Close()
	f.put("elsewhere", "")
	time.Sleep(1500 * time.Millisecond) // in which the client learns of that revision, and the mirror does not
	w.cut()
	w.down.Store(false)
	f.check(m.Sync(f.ctx))
}

// reportsProgress has the actors name revision 100 when they are asked, until end fails.
func (p *play) reportsProgress(end func(*pb.WatchRequest) error) {
	p.watches(func(_ *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
		if err := end(request); err != nil {
			return err
		}
		if request.GetProgressRequest() != nil {
			return call.SendMsg(&pb.WatchResponse{Header: header(100), WatchId: -1})
		}
		return confirm(call, request)
	})
}

// Promises: watch-2.
func TestOnlyEtcdsGoClientHearsOfProgressBeforeItsStreamEnds(t *testing.T) {
	for _, isGo := range []bool{true, false} {
		perform(t, []string{"a:1"}, func(p *play) {
			expiry := time.Now().Add(time.Minute)
			p.reportsProgress(func(*pb.WatchRequest) error {
				if time.Now().After(expiry) {
					return clientwire.ErrTokenEnded
				}
				return nil
			})
			conn := grpc.ClientConnInterface(p.newConn())
			if isGo {
				conn = p.connect().ActiveConnection()
			}
			reply, err := p.watch(p.Context(), conn, new(pb.WatchCreateRequest)).Recv()
			if (reply.GetHeader().GetRevision() == 100) != isGo {
				p.Errorf("Go's client: %v. It got %v and %v", isGo, reply, err)
			}
		})
	}
}

// Promises: watch-2.
func TestAQuietWatchKeepsUpThoughItsConnectionsAreShort(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var start atomic.Int64
		p.reportsProgress(func(request *pb.WatchRequest) error {
			if create := request.GetCreateRequest(); create != nil {
				start.Store(create.StartRevision)
			}
			return nil
		})
		p.watch(p.Context(), p.newConn(), new(pb.WatchCreateRequest))
		for range 6 {
			time.Sleep(10 * time.Second)
			p.actors["a:1"].kill()
			p.actors["a:1"].down.Store(false)
		}
		if start.Load() != 101 {
			p.Errorf("after a minute it goes on from revision %d", start.Load())
		}
	})
}

// The replica's watches are at revision 2, and the store at 9.
func TestAConfirmationSetsNoCallerBack(t *testing.T) {
	for start, want := range map[int64]int64{5: 4, 1000: 9} {
		perform(t, []string{"a:1"}, func(p *play) {
			p.reportsProgress(func(*pb.WatchRequest) error { return nil })
			p.parts[pb.KV_Range_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
				return call.SendMsg(&pb.RangeResponse{Header: header(9)})
			}
			stream, err := pb.NewWatchClient(p.newConn()).Watch(p.Context())
			p.check(err)
			_ = stream.Send(watchFrom(start))
			if reply, err := stream.Recv(); err != nil || reply.Header.Revision != want {
				p.Errorf("a watch from %d began with %v and %v", start, reply, err)
			}
		})
	}
}

func watchFrom(start int64) *pb.WatchRequest {
	create := &pb.WatchCreateRequest{StartRevision: start}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
}

// Like etcd's grpc-proxy, it numbers watchers from zero, and may confirm the second first.
//
// Promises: watch-1.
func TestAnEndpointThatIgnoresTheIDsOfWatchesIsRefused(t *testing.T) {
	perform(t, []string{"proxy:1"}, func(p *play) {
		p.health = nil
		var next atomic.Int64
		p.watches(func(_ *actor, call grpc.ServerStream, _ *pb.WatchRequest) error {
			id := next.Add(1) - 1
			time.AfterFunc(time.Duration(2-id)*time.Millisecond, func() {
				_ = call.SendMsg(&pb.WatchResponse{Header: header(2), WatchId: id, Created: true})
			})
			return nil
		})
		ctx, cancel := context.WithCancel(p.Context())
		defer cancel()
		stream, err := pb.NewWatchClient(p.newConn()).Watch(ctx)
		p.check(err)
		_, _ = stream.Send(watchFrom(1)), stream.Send(watchFrom(1))
		if reply, err := stream.Recv(); status.Code(err) != codes.FailedPrecondition {
			p.Errorf("the stream got %v and %v", reply, rpctypes.Error(err))
		}
		time.Sleep(time.Second)
	})
}
