package api_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const tokenTTL = 3 * time.Second

var shortTokens = []string{fmt.Sprint("--auth-token-ttl=", tokenTTL.Seconds())}

// answered repeats a call for as long as it gets an error that clients retry.
func (h harness) answered(call func() error) (err error) {
	h.t.Helper()
	h.expect("wait for an answer", cluster.Poll(h.ctx, func() error {
		if err = call(); status.Code(err) == codes.Unavailable {
			return err
		}
		return nil
	}), nil)
	return err
}

// loginOnce returns a context with a token that nothing will replace, as python-etcd3 has.
func (h harness) loginOnce(n *cluster.Node, user string) context.Context {
	h.t.Helper()
	var reply *pb.AuthenticateResponse
	h.expect("log in", h.answered(func() (err error) {
		reply, err = pb.NewAuthClient(n.Conn()).Authenticate(h.ctx, &pb.AuthenticateRequest{Name: user, Password: password})
		return err
	}), nil)
	return metadata.AppendToOutgoingContext(h.ctx, rpctypes.TokenFieldNameGRPC, reply.Token)
}

func (h harness) readAs(token context.Context, n *cluster.Node) error {
	h.t.Helper()
	return h.answered(func() error {
		return second(pb.NewKVClient(n.Conn()).Range(token, &pb.RangeRequest{Key: []byte("mine/a"), Serializable: true}))
	})
}

// outlastTokens calls use again and again, until a token that has been idle meanwhile has expired.
func (h harness) outlastTokens(use func()) {
	h.t.Helper()
	for end := time.Now().Add(2 * tokenTTL); time.Now().Before(end); time.Sleep(tokenTTL / 10) {
		use()
	}
}

func watchRequest(key string) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}
}

// Promises: access-5.
func TestTokenInUseLastsEverywhereAndAnIdleOneEnds(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Flags: shortTokens})
	h.enableAuth(h.client(h.Node(0)))
	reader := must(h.AddReadReplica())
	h.expect("start a read replica", reader.WaitHealthy(h.ctx), nil)
	lease := must(h.login("machine", reader).Grant(h.ctx, 600)).ID
	reading, writing, renewing, idle := h.loginOnce(reader, "machine"), h.loginOnce(reader, "machine"), h.loginOnce(reader, "machine"), h.loginOnce(reader, "machine")
	renewals := must(pb.NewLeaseClient(h.Node(1).Conn()).LeaseKeepAlive(renewing))
	h.outlastTokens(func() {
		h.expect("read", h.readAs(reading, reader), nil)
		must(pb.NewKVClient(h.Node(0).Conn()).Put(writing, &pb.PutRequest{Key: []byte("mine/a")}))
		h.expect("renew", errors.Join(renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}), second(renewals.Recv())), nil)
	})
	for _, n := range h.Nodes() {
		for _, busy := range []context.Context{reading, writing, renewing} {
			h.expect("a busy token on "+n.Name, h.readAs(busy, n), nil)
		}
		h.expect("an idle token on "+n.Name, h.readAs(idle, n), rpctypes.ErrInvalidAuthToken)
	}
	for _, n := range h.Nodes() {
		n.Kill()
	}
	h.expect("start again", h.StartAll(), nil)
	for _, n := range h.Nodes() {
		h.expect("after a restart of "+n.Name, h.readAs(idle, n), rpctypes.ErrInvalidAuthToken)
	}
}

// Promises: access-5.
func TestTokenExpiresWhileTheClusterIsStopped(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			h := start(t, cluster.Options{Size: size, Flags: shortTokens})
			h.enableAuth(h.client(h.Node(0)))
			token := h.loginOnce(h.Node(0), "machine")
			h.expect("read", h.readAs(token, h.Node(0)), nil)
			time.Sleep(tokenTTL / 5) // every voter has reported its wall clock, though perhaps only the log has that
			for _, n := range h.Nodes() {
				n.Kill()
			}
			time.Sleep(2 * tokenTTL)
			var askers sync.WaitGroup
			defer askers.Wait()
			for _, n := range h.Nodes() {
				askers.Go(func() {
					client := must(grpc.NewClient(strings.TrimPrefix(n.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
						grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Millisecond, MaxDelay: time.Millisecond}, MinConnectTimeout: time.Second})))
					defer client.Close()
					err := rpctypes.ErrGRPCNoLeader
					for ; status.Code(err) == codes.Unavailable; time.Sleep(time.Millisecond) {
						_, err = pb.NewKVClient(client).Range(token, &pb.RangeRequest{Key: []byte("mine/a")})
					}
					if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
						t.Errorf("the first answer of %s was %v", n.Name, err)
					}
				})
			}
			h.expect("start again", h.StartAll(), nil)
		})
	}
}

// Promises: access-5.
func TestLoginWorksOnAReplicaWhoseFileLacksItsSession(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, WholeFiles: true, Flags: shortLog})
	lagging, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuth(h.client(leader))
	root := h.login("root", leader)
	must(h.login("machine", lagging).Get(h.ctx, "mine/a")) // so the node has applied all that
	h.Partition(cluster.Reset, lagging)
	h.returnFarBehind(root, lagging)

	h.expect("read", h.readAs(h.loginOnce(lagging, "machine"), lagging), nil)
	machine := h.login("machine", lagging)
	responses := h.watch(machine, "mine/a")
	must(machine.Put(h.ctx, "mine/a", "v", clientv3.WithLease(must(machine.Grant(h.ctx, 600)).ID)))
	h.expectValues(responses, "v")
	must(machine.Status(h.ctx, lagging.ClientURL))
	h.expectNoInstall(lagging)

	h.expect("start empty", errors.Join(lagging.Wipe(), lagging.Start()), nil)
	h.expect("read through a blank file", h.readAs(h.loginOnce(lagging, "machine"), lagging), nil)
	h.expectNoInstall(lagging)
}
