//go:build faults

package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/serve/read"
)

// Clients other than Go's give a watch up if it is refused, so a replica that has just started must keep them waiting.
func TestStartingReplicaKeepsAWatchWithATokenWaiting(t *testing.T) {
	s := start(t, 3)
	admin := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	must := func(_ any, err error) { t.Helper(); s.must(err) }
	must(admin.UserAdd(s.within(patience), "root", "secret"))
	must(admin.UserGrantRole(s.within(patience), "root", "root"))
	must(admin.AuthEnable(s.within(patience)))
	login, err := admin.Authenticate(s.within(patience), "root", "secret")
	s.must(err)
	s.KillAll()
	n := s.Node(0)
	s.run(n)
	s.metric(n, installs) // it listens

	stream, err := pb.NewWatchClient(n.Conn()).Watch(metadata.AppendToOutgoingContext(s.within(patience), "token", login.Token), grpc.WaitForReady(true))
	s.must(err)
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
	s.run(s.Others(n)...)
	if reply, err := stream.Recv(); err != nil || !reply.Created || reply.Canceled {
		t.Errorf("the watch got %v, %v", reply, err)
	}
}

// npm's etcd3 resumes with the token that it had, so its open watches last only as long as their stream.
func TestNewWatchAfterAnIdleTTLLeavesNodesOpenWatchesAlone(t *testing.T) {
	s := start(t, 1, "--auth-token-ttl=2")
	n, ctx := s.Node(0), s.within(patience)
	admin := s.as("", n)
	s.admit(admin, "root")
	_, err := admin.AuthEnable(ctx)
	s.must(err)
	conn, err := grpc.NewClient(strings.TrimPrefix(n.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-node-js"))
	s.must(err)
	defer conn.Close()
	login, err := admin.Authenticate(ctx, "root", "root")
	s.must(err)
	stream, err := pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(ctx, "token", login.Token))
	s.must(err)
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}
	s.must(stream.Send(create))
	time.Sleep(2 * longEnough) // asking whether the token has expired would extend it
	s.must(stream.Send(create))
	for range 2 {
		_, err = stream.Recv()
		s.must(err)
	}
	_, err = s.as("root", n).Put(ctx, "k", "")
	s.must(err)
	if _, err = stream.Recv(); err != nil {
		t.Errorf("the open watch ended: %v", err)
	}
}

// etcd's Go client does not send a refused write again, so a restart would fail it.
func TestStartingReplicaKeepsAWriteWithANewerTokenWaiting(t *testing.T) {
	s := start(t, 3)
	_, followers := s.roles()
	n, others := followers[0], s.Others(followers[0])
	admin := s.as("", others[0])
	s.admit(admin, "root")
	_, err := admin.AuthEnable(s.within(patience))
	s.must(err)
	n.Kill()
	login, err := admin.Authenticate(s.within(patience), "root", "root")
	s.must(err)
	s.Partition(cluster.Reset, n)
	s.run(n)
	s.metric(n, installs) // it listens

	ctx, kv := metadata.AppendToOutgoingContext(s.within(patience), "token", login.Token), pb.NewKVClient(n.Conn())
	if _, err := kv.Txn(ctx, &pb.TxnRequest{}, grpc.WaitForReady(true)); !errors.Is(err, read.ErrBehind) {
		t.Errorf("a read got %v", err)
	}
	defer time.AfterFunc(100*time.Millisecond, s.Heal).Stop()
	_, err = kv.Put(ctx, &pb.PutRequest{Key: []byte("k")})
	s.must(err)
}
