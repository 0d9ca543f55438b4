package api_test

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Promises: lock-1, lock-2.
func TestACampaignThatEndsLeavesTheKeyOfAWaitingGoElection(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n, client := h.Node(0), h.client(h.Node(0))
	first, session := concurrency.NewElection(must(concurrency.NewSession(client)), "e"), must(concurrency.NewSession(client))
	h.expect("lead", first.Campaign(h.ctx, "a"), nil)
	waiting, leave := context.WithCancel(h.ctx)
	go func() {
		request := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(session.Lease()), Value: []byte("b")}
		_, _ = v3electionpb.NewElectionClient(n.Conn()).Campaign(waiting, request)
	}()
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	later, won := concurrency.NewElection(session, "e"), make(chan error, 1)
	go func() { won <- later.Campaign(h.ctx, "b") }()
	h.expect("wait too", n.WaitMetric(h.ctx, "swapline_watchers", 2), nil)
	leave()
	withdrawn, cancel := context.WithTimeout(h.ctx, 30*time.Second)
	defer cancel()
	<-client.Watch(withdrawn, "e/", clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterPut())
	h.expect("resign", first.Resign(h.ctx), nil)
	var fault error
	if <-won == nil && must(client.Get(h.ctx, later.Key())).Count == 0 {
		fault = errors.New("it leads without a key, so the next campaign wins too")
	}
	knownbug.Fails(t, fault)
}

// Promises: access-7.
func TestNewWatchWithAnExpiredTokenLeavesAGoClientsOpenWatchesAlone(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: []string{"--auth-token-ttl=3"}})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	client := h.clientWith(clientv3.Config{Token: must(h.client(n).Authenticate(h.ctx, "root", password)).Token}, n)
	open := h.watch(client, "a")
	for err := error(nil); err == nil; _, err = client.Get(h.ctx, "a") {
		time.Sleep(5 * time.Second) // each read extends the token
	}
	<-client.Watch(h.ctx, "b")
	must(h.login("root", n).Put(h.ctx, "a", "v"))
	var fault error
	if len((<-open).Events) == 0 {
		fault = errors.New("the open watch has ended")
	}
	knownbug.Fails(t, fault)
}

func TestACallThatEndsWhileItsKeyIsOnItsWayHoldsNothing(t *testing.T) {
	h := start(t, cluster.Options{Size: 2, Proxy: true})
	leader, slow := must(h.Leader(h.ctx)), h.follower()
	client := h.client(leader)
	request := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(client.Grant(h.ctx, 600)).ID), Value: make([]byte, 512<<10)}
	_, _ = rand.Read(request.Value) // so that it cannot be compressed
	h.SetLink(slow, leader, cluster.Link{BytesPerSecond: 128 << 10})
	brief, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	_, err := v3electionpb.NewElectionClient(slow.Conn()).Campaign(brief, request)
	h.Heal()
	time.Sleep(5 * time.Second) // for the put, and any withdrawal
	var fault error
	if err != nil && must(client.Get(h.ctx, "e/", clientv3.WithPrefix())).Count > 0 {
		fault = errors.New("the call has failed, but its key leads")
	}
	knownbug.FailsAtTimes(t, fault)
}
