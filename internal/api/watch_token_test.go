package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The client has no password, so it could not get another token.
//
// Promises: access-5.
func TestAnOpenWatchKeepsItsTokenAlive(t *testing.T) {
	ttls := [][]string{shortTokens, {"--auth-token-ttl=3600"}} // a token keeps the TTL of the replica that issued it
	h := start(t, cluster.Options{Size: 2, NodeFlags: func(i int) []string { return ttls[i] }})
	issuer := h.Node(0)
	h.enableAuth(h.client(issuer))
	root := h.login("root", issuer)

	var clients []*clientv3.Client
	var open []clientv3.WatchChan
	for _, n := range h.Nodes() {
		token := must(h.client(issuer).Authenticate(h.ctx, "root", password)).Token
		client := h.clientWith(clientv3.Config{Token: token}, n)
		clients, open = append(clients, client), append(open, h.watch(client, "a"))
	}
	time.Sleep(2 * tokenTTL)
	for _, client := range clients {
		h.watch(client, "b")
	}
	must(root.Put(h.ctx, "a", "heard"))
	for _, watch := range open {
		h.expectValues(watch, "heard")
	}
}

// Promises: access-5.
func TestAStreamWithNoWatcherKeepsNoTokenAlive(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: shortTokens})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	token := h.loginOnce(n, "machine")
	stream := must(pb.NewWatchClient(n.Conn()).Watch(token))
	cancel := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}
	for _, request := range []*pb.WatchRequest{watchRequest("mine/a"), cancel} {
		h.expect("ask", errors.Join(stream.Send(request), second(stream.Recv())), nil)
	}
	time.Sleep(2 * tokenTTL)
	h.expect("read", h.readAs(token, n), rpctypes.ErrInvalidAuthToken)
}

// Only a replica that is paused for a whole TTL lets the token of an open watch expire.
//
// Promises: access-7.
func TestStreamsOpenNothingNewAfterTheirTokenButWatchesGoOn(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Flags: shortTokens})
	n, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuth(h.client(leader))
	root, machine := h.login("root", leader), h.login("machine", n)
	lease := &pb.LeaseKeepAliveRequest{ID: int64(must(machine.Grant(h.ctx, 600)).ID)}
	token := h.loginOnce(n, "machine")
	watches := must(pb.NewWatchClient(n.Conn()).Watch(token))
	renewals := must(pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(token))
	h.expect("watch", errors.Join(watches.Send(watchRequest("mine/a")), second(watches.Recv())), nil)
	h.expect("renew", errors.Join(renewals.Send(lease), second(renewals.Recv())), nil)
	early := h.watch(machine, "mine/b")
	passwordless := h.clientWith(clientv3.Config{Token: h.gatewayToken(n, "machine")}, n)
	passwordlessWatch := h.watch(passwordless, "mine/b")

	n.Pause()
	h.outlastTokens(func() { must(root.Put(h.ctx, "filler", "v")) })
	n.Resume()
	h.expect("catch up", n.WaitHealthy(h.ctx), nil)
	must(root.UserGrantRole(h.ctx, "machine", "root")) // has the open watches checked again

	h.expect("ask for another watch", watches.Send(watchRequest("mine/b")), nil)
	if got := must(watches.Recv()); !got.Canceled || got.CancelReason != rpctypes.ErrGRPCInvalidAuthToken.Error() {
		t.Errorf("a new watch on the old stream got %v", got)
	}
	h.expect("ask for another renewal", renewals.Send(lease), nil)
	h.expect("renew on the old stream", second(renewals.Recv()), rpctypes.ErrInvalidAuthToken)
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	if got := <-passwordless.Watch(ctx, "mine/c", clientv3.WithCreatedNotify()); got.Err() == nil {
		t.Errorf("a new watch with the gateway's token got %v", got)
	}

	late := h.watch(machine, "mine/b") // the Go client has the password, and notices nothing
	must(root.Put(h.ctx, "mine/b", "heard"))
	for _, watch := range []clientv3.WatchChan{early, late, passwordlessWatch} {
		h.expectValues(watch, "heard")
	}
	must(root.Put(h.ctx, "mine/a", "v"))
	if got := must(watches.Recv()); len(got.Events) != 1 {
		t.Errorf("the open watch got %v", got)
	}
}

func (h harness) gatewayToken(n *cluster.Node, user string) string {
	request := fmt.Sprintf(`{"name":%q,"password":%q}`, user, password)
	reply := h.caller(n.ClientURL, nil, false).post("/v3/auth/authenticate", request, "token")
	var login struct{ Token string }
	h.expect("log in", json.Unmarshal([]byte(reply), &login), nil)
	return login.Token
}
