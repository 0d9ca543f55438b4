package client_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func eventAt(revision, watcher int64) *pb.WatchResponse {
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision}}
	return &pb.WatchResponse{Header: header(revision), WatchId: watcher, Events: []*mvccpb.Event{event}}
}

func (p *play) newConn() *client.Conn {
	conn, err := client.NewConn(p.Config)
	p.check(err)
	p.Cleanup(conn.Close)
	return conn
}

// Each etcd names revision 100 when it is asked for progress. An early one then sends an event from before that.
func TestProgressCountsOnlyFromAnEtcdThatIsKnownToBeSound(t *testing.T) {
	versions := map[string]bool{"3.5.0": false, "3.4.30": false, "": false, "3.5.13": true, "3.7.4": true}
	for version, sound := range versions {
		perform(t, []string{"etcd:1"}, func(p *play) {
			p.health = nil
			p.parts[pb.Maintenance_Status_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
				return call.SendMsg(&pb.StatusResponse{Version: version})
			}
			p.watches(func(_ *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
				if request.GetProgressRequest() == nil {
					return confirm(call, request)
				}
				_ = call.SendMsg(&pb.WatchResponse{Header: header(100), WatchId: -1})
				return call.SendMsg(eventAt(5, 1))
			})
			stream := p.watch(p.Context(), p.newConn(), &pb.WatchCreateRequest{StartRevision: 1})
			progress := &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}
			_ = stream.Send(&pb.WatchRequest{RequestUnion: progress})
			if reply, err := stream.Recv(); err != nil || (len(reply.Events) == 0) != sound {
				p.Errorf("from etcd %q the watch got %v and %v", version, reply, err)
			}
		})
	}
}

// The caller brings its own token, as behind the proxy, and the restore ends that.
//
// Promises: watch-3.
func TestARestoreEndsEachWatchAtARevisionThatTheNewClusterHas(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	backup := filepath.Join(t.TempDir(), "backup")
	root := f.client(client.Config{Username: "root", Password: "secret"})
	f.enableAuth()
	saved, err := root.Snapshot(f.ctx)
	f.check(err)
	contents, err := io.ReadAll(saved)
	f.check(errors.Join(err, saved.Close(), os.WriteFile(backup, contents, 0o600)))
	login, err := f.operator.Authenticate(f.ctx, "root", "secret")
	f.check(err)
	withToken := metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, login.Token)
	watches := map[string]clientv3.WatchChan{
		"a password": root.Watch(f.ctx, "k", clientv3.WithCreatedNotify()),
		"a token":    f.client(client.Config{}).Watch(withToken, "k", clientv3.WithCreatedNotify()),
	}
	for _, changes := range watches {
		<-changes
	}
	f.restore(backup)
	for with, changes := range watches {
		end := <-changes
		if !errors.Is(end.Err(), rpctypes.ErrCompacted) {
			t.Errorf("the watch with %s got %v", with, end.Err())
		} else if _, err := root.Get(f.ctx, "k", clientv3.WithRev(end.CompactRevision)); err != nil {
			t.Errorf("the watch with %s was told revision %d, where a read gets %v", with, end.CompactRevision, err)
		}
	}
}

// The replica is at revision 2, and the client has seen 601. Its next file is compacted at 501.
//
// Promises: watch-2.
func TestAWatchFromNowNeedsNothingFromBeforeItsStart(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		p.parts[pb.KV_Range_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
			return call.SendMsg(&pb.RangeResponse{Header: header(601)})
		}
		p.watches(func(_ *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
			create := request.GetCreateRequest()
			if err := confirm(call, request); create == nil {
				return err
			}
			if create.StartRevision > 501 {
				return call.SendMsg(eventAt(602, create.WatchId))
			}
			return call.SendMsg(&pb.WatchResponse{
				Header: header(601), WatchId: create.WatchId, Canceled: true, CompactRevision: 501,
			})
		})
		reply, err := p.watch(p.Context(), p.connect().ActiveConnection(), new(pb.WatchCreateRequest)).Recv()
		if err != nil || len(reply.Events) != 1 {
			p.Errorf("the watch got %v and %v", reply, err)
		}
	})
}

func TestAWatcherThatIsRefusedAfterAMoveEndsItsStreamForGoodOnlyIfItsRightIsGone(t *testing.T) {
	overCap := status.Error(codes.ResourceExhausted, "swapline: quota exceeded")
	ends := map[error]codes.Code{overCap: codes.Unavailable, rpctypes.ErrGRPCPermissionDenied: codes.PermissionDenied}
	for refusal, want := range ends {
		perform(t, []string{"a:1", "b:1"}, func(p *play) {
			p.watches(func(a *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
				if a.address == "a:1" {
					return confirm(call, request)
				}
				return call.SendMsg(refusedWatch(refusal))
			})
			p.actors["b:1"].down.Store(true)
			ctx, cancel := context.WithTimeout(p.Context(), time.Minute)
			defer cancel()
			stream := p.watch(ctx, p.newConn(), new(pb.WatchCreateRequest))
			p.actors["b:1"].down.Store(false)
			p.actors["a:1"].kill()
			if _, err := stream.Recv(); status.Code(err) != want {
				p.Errorf("after %v the stream ended with %v", refusal, err)
			}
		})
	}
}

func refusedWatch(why error) *pb.WatchResponse {
	return &pb.WatchResponse{Header: header(2), WatchId: -1, Created: true, Canceled: true, CancelReason: why.Error()}
}
