package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Promises: lock-1, lock-2.
func TestBelowVersion5ACampaignThatArrivesLateLeavesTheKeyOfAGoElection(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: []string{holdFourth}})
	n, client := h.Node(0), h.client(h.Node(0))
	first, session := concurrency.NewElection(must(concurrency.NewSession(client)), "e"), must(concurrency.NewSession(client))
	h.expect("lead", first.Campaign(h.ctx, "a"), nil)
	retry, won := concurrency.NewElection(session, "e"), make(chan error, 1)
	go func() { won <- retry.Campaign(h.ctx, "") }()
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	late, leave := context.WithCancel(h.ctx)
	request := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(session.Lease())}
	go func() { _, _ = v3electionpb.NewElectionClient(n.Conn()).Campaign(late, request) }()
	h.expect("wait too", n.WaitMetric(h.ctx, "swapline_watchers", 2), nil)
	leave()
	withdrawn, cancel := context.WithTimeout(h.ctx, 30*time.Second)
	defer cancel()
	<-client.Watch(withdrawn, "e/", clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterPut())
	h.expect("resign", first.Resign(h.ctx), nil)
	var fault error
	if h.expect("win", <-won, nil); must(client.Get(h.ctx, retry.Key())).Count == 0 {
		fault = errors.New("it leads without a key, so the next campaign wins too")
	}
	knownbug.Fails(t, fault)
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
