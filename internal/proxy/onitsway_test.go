package proxy_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A heldConn calls hold before it sends anything that has the mark in it.
type heldConn struct {
	net.Conn
	mark []byte
	hold func()
}

func (c heldConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, c.mark) {
		c.hold()
	}
	return c.Conn.Write(b)
}

// The request has passed the proxy's own check. The link is in plain text, so that the test can see it coming.
func TestARequestOnItsWayGainsNoRightWhenAuthenticationIsTurnedOff(t *testing.T) {
	const lease = 0x1122334455667788
	key := []byte("only for root")
	for _, request := range []struct {
		name   string
		mark   []byte
		passes func(context.Context, *grpc.ClientConn) bool
	}{
		{"put", key, func(ctx context.Context, conn *grpc.ClientConn) bool {
			return errorOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key})) == nil
		}},
		{"read", key, func(ctx context.Context, conn *grpc.ClientConn) bool {
			return errorOf(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key})) == nil
		}},
		{"new role", key, func(ctx context.Context, conn *grpc.ClientConn) bool {
			return errorOf(pb.NewAuthClient(conn).RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: string(key)})) == nil
		}},
		{"watch", key, func(ctx context.Context, conn *grpc.ClientConn) bool {
			stream, err := pb.NewWatchClient(conn).Watch(ctx)
			if err != nil {
				return false
			}
			create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}
			_ = stream.Send(&pb.WatchRequest{RequestUnion: create})
			reply, err := stream.Recv()
			return err == nil && !reply.Canceled
		}},
		{"keep-alive", protowire.AppendVarint(nil, lease), func(ctx context.Context, conn *grpc.ClientConn) bool {
			stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
			if err != nil {
				return false
			}
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: lease})
			return errorOf(stream.Recv()) == nil
		}},
	} {
		t.Run(request.name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Size: 1})
			var root *clientv3.Client
			disable := sync.OnceValue(func() error { return errorOf(root.AuthDisable(t.Context())) })
			held := make(chan struct{})
			hold := sync.OnceFunc(func() { _ = disable(); close(held) })
			f := serve(t, client.Config{
				Endpoints: c.Endpoints(), Logger: slog.New(slog.DiscardHandler),
				Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, network, address)
					return heldConn{conn, request.mark, hold}, err
				},
			}, true)
			owner := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()})
			grant := &pb.LeaseGrantRequest{ID: lease, TTL: 3600}
			f.check(errorOf(pb.NewLeaseClient(owner.ActiveConnection()).LeaseGrant(f.ctx, grant)))
			f.check(errorOf(owner.Put(f.ctx, string(key), "v", clientv3.WithLease(lease))))
			f.check(errorOf(owner.UserAdd(f.ctx, "root", "secret")))
			f.check(errorOf(owner.UserGrantRole(f.ctx, "root", "root")))
			f.check(errorOf(owner.UserAdd(f.ctx, "ann", "secret")))
			f.check(errorOf(owner.AuthEnable(f.ctx)))
			root = clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret"})
			guest := f.overTCP(clientv3.Config{})
			login, err := guest.Authenticate(f.ctx, "ann", "secret")
			f.check(err)

			ctx := metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, login.Token)
			if request.passes(ctx, guest.ActiveConnection()) {
				t.Error("a user with no rights has had an answer")
			}
			select {
			case <-held:
				f.check(disable())
			case <-f.ctx.Done():
				t.Fatal("the request never left the proxy")
			}
			found, err := owner.Get(f.ctx, string(key))
			f.check(err)
			if found.Kvs[0].Version != 1 {
				t.Errorf("the key is now %v", found.Kvs[0])
			}
		})
	}
}
