package proxy_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestTurningAuthenticationOffLendsNobodyTheCertificate(t *testing.T) {
	f := start(t, true)
	owner := clustertest.Client(t, clientv3.Config{Endpoints: []string{"unix://" + f.socket}})
	f.check(errorOf(owner.Put(f.ctx, "secret", "v")))
	f.check(errorOf(owner.UserAdd(f.ctx, "root", "secret")))
	f.check(errorOf(owner.UserGrantRole(f.ctx, "root", "root")))
	f.check(errorOf(owner.UserAdd(f.ctx, "ann", "secret")))
	f.check(errorOf(owner.AuthEnable(f.ctx)))
	guest := f.overTCP(clientv3.Config{})
	login, err := guest.Authenticate(f.ctx, "ann", "secret")
	f.check(err)
	open := func(token string) pb.Watch_WatchClient {
		ctx := metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, token)
		stream, err := pb.NewWatchClient(guest.ActiveConnection()).Watch(ctx)
		f.check(err)
		return stream
	}
	readsSecret := func(stream pb.Watch_WatchClient) bool {
		create := &pb.WatchCreateRequest{Key: []byte("secret"), StartRevision: 1}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		reply, err := stream.Recv()
		return err == nil && !reply.Canceled
	}
	strangers, anns, silent := open("made up"), open(login.Token), open(login.Token)
	if readsSecret(anns) || readsSecret(silent) {
		t.Fatal("a user with no rights may watch")
	}

	f.check(errorOf(owner.AuthDisable(f.ctx)))
	if _, err := f.overTCP(clientv3.Config{Token: login.Token}).Get(f.ctx, "secret"); err == nil {
		t.Error("a user has read the secret")
	}
	if readsSecret(strangers) || readsSecret(anns) {
		t.Error("a stream that was open has read the secret")
	}
	if _, err := silent.Recv(); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a stream that asks for nothing ended with %v", err)
	}
}

func TestAGuestReadsSerializablyWithNoMajority(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Size: 3, TLS: true, MutualTLS: true})
	f := startBefore(t, c, true)
	owner := clustertest.Client(t, clientv3.Config{Endpoints: []string{"unix://" + f.socket}})
	f.check(errorOf(owner.UserAdd(f.ctx, "root", "secret")))
	f.check(errorOf(owner.UserGrantRole(f.ctx, "root", "root")))
	f.check(errorOf(owner.AuthEnable(f.ctx)))
	guest := f.overTCP(clientv3.Config{Username: "root", Password: "secret"})
	f.check(errorOf(guest.Put(f.ctx, "k", "v")))
	used, err := guest.Get(f.ctx, "k")
	f.check(err)
	for _, node := range c.Nodes() {
		status, err := node.Status(f.ctx)
		f.check(err)
		if status.Header.MemberId != used.Header.MemberId {
			node.Kill()
		}
	}
	f.check(errorOf(guest.Get(f.ctx, "k", clientv3.WithSerializable())))
}
