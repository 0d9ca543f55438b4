package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Its transaction is changed so that the replica does not know it, and treats it as etcd and earlier releases do.
//
// Promises: lock-1, lock-2.
func TestACampaignThatEndsLeavesTheKeyOfAnElectionThatLeftNoTrace(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: []string{holdFourth}})
	disguise := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if txn, ok := request.(*pb.TxnRequest); ok && len(txn.Failure) == 1 {
			txn.Failure[0].GetRequestRange().Limit = 1
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	client := h.clientWith(clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(disguise)}}, h.Node(0))
	knownbug.Fails(t, h.endACampaignTakenOverBy(client, 30*time.Second))
}

func TestBelowVersion5AWaiterThatLeftBeforeItsTurnHoldsNothing(t *testing.T) {
	d := startDeparture(t, holdFourth)
	d.expect("unlock", d.holder.Unlock(d.ctx), nil)
	d.Heal()
	knownbug.Fails(t, d.holdsNothing())
}

func (d departure) holdsNothing() error {
	d.expect("write", cluster.Poll(d.ctx, func() error { return second(d.harness.client(d.cutOff).Put(d.ctx, "k", "v")) }), nil)
	time.Sleep(2 * time.Second) // for the withdrawal
	if must(d.client.Get(d.ctx, "l/", clientv3.WithPrefix())).Count > 0 {
		return errors.New("the call has failed, but its key holds")
	}
	return nil
}

// Promises: access-7.
func TestNewWatchWithAnExpiredTokenLeavesAGoClientsOpenWatchesAlone(t *testing.T) {
	knownbug.Fails(t, watchPastAToken(t, func(h harness) string {
		return must(h.client(h.Node(0)).Authenticate(h.ctx, "root", password)).Token
	}))
}

// Promises: access-7.
func TestNewWatchWithAnExpiredTokenFromTheGatewayLeavesOpenWatchesAlone(t *testing.T) {
	if err := watchPastAToken(t, func(h harness) string {
		body := strings.NewReader(`{"name": "root", "password": "` + password + `"}`)
		reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(h.ctx, http.MethodPost, h.Node(0).ClientURL+"/v3/auth/authenticate", body)))
		h.expect("log in", err, nil)
		defer reply.Body.Close()
		var login struct{ Token string }
		h.expect("decode", json.NewDecoder(reply.Body).Decode(&login), nil)
		return login.Token
	}); err != nil {
		t.Error(err)
	}
}

func watchPastAToken(t *testing.T, logIn func(harness) string) error {
	h := start(t, cluster.Options{Size: 1, Flags: []string{"--auth-token-ttl=3"}})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	client := h.clientWith(clientv3.Config{Token: logIn(h)}, n)
	open := h.watch(client, "a")
	for err := error(nil); err == nil; _, err = client.Get(h.ctx, "a") {
		time.Sleep(5 * time.Second) // each read extends the token
	}
	<-client.Watch(h.ctx, "b")
	must(h.login("root", n).Put(h.ctx, "a", "v"))
	if len((<-open).Events) == 0 {
		return errors.New("the open watch has ended")
	}
	return nil
}
