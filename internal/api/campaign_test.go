package api_test

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// A contention is a call of the Lock or Election service, for the name "e".
type contention func(ctx context.Context, conn *grpc.ClientConn, lease clientv3.LeaseID)

func campaignCall(ctx context.Context, conn *grpc.ClientConn, lease clientv3.LeaseID) {
	request := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(lease)}
	_, _ = v3electionpb.NewElectionClient(conn).Campaign(ctx, request)
}

func lockCall(ctx context.Context, conn *grpc.ClientConn, lease clientv3.LeaseID) {
	_, _ = v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("e"), Lease: int64(lease)})
}

// Promises: lock-1, lock-2.
func TestACampaignThatEndsLeavesTheKeyOfAWaitingGoElection(t *testing.T) {
	t.Run("the call comes first", func(t *testing.T) { endACallBesideAGoElection(t, campaignCall, true) })
	t.Run("the call comes late", func(t *testing.T) { endACallBesideAGoElection(t, campaignCall, false) })
}

// Promises: lock-1, lock-2.
func TestALockCallThatEndsLeavesTheKeyOfAWaitingGoElection(t *testing.T) {
	t.Run("the call comes first", func(t *testing.T) { endACallBesideAGoElection(t, lockCall, true) })
	t.Run("the call comes late", func(t *testing.T) { endACallBesideAGoElection(t, lockCall, false) })
}

// endACallBesideAGoElection has both wait with one lease, and so with one key, until the call hangs up.
func endACallBesideAGoElection(t *testing.T, call contention, callFirst bool) {
	h := start(t, cluster.Options{Size: 1})
	n, client := h.Node(0), h.client(h.Node(0))
	first := concurrency.NewElection(must(concurrency.NewSession(client)), "e")
	h.expect("lead", first.Campaign(h.ctx, "a"), nil)
	session := must(concurrency.NewSession(client))
	later, won := concurrency.NewElection(session, "e"), make(chan error, 1)
	waiting, leave := context.WithCancel(h.ctx)
	waiters := []func(){
		func() { won <- later.Campaign(h.ctx, "") }, // the call's value, so that it writes nothing
		func() { call(waiting, n.Conn(), session.Lease()) },
	}
	if callFirst {
		slices.Reverse(waiters)
	}
	for i, waiter := range waiters {
		go waiter()
		h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", float64(i+1)), nil)
	}

	h.withdraw(n, leave)
	h.expect("resign", first.Resign(h.ctx), nil)
	h.expect("win", <-won, nil)
	if must(client.Get(h.ctx, later.Key())).Count == 0 {
		t.Error("it leads without a key, so the next campaign wins too")
	}
}

// withdraw has a waiting call hang up at an idle replica, and returns once its withdrawal has been applied.
func (h harness) withdraw(n *cluster.Node, hangUp func()) {
	applied := func() uint64 { return must(n.Status(h.ctx)).RaftAppliedIndex }
	before := applied()
	hangUp()
	h.expect("withdraw", cluster.Poll(h.ctx, func() error {
		if applied() == before {
			return errors.New("the withdrawal has not been applied")
		}
		return nil
	}), nil)
}

// largeCampaign has a put that a slow link holds up, though it lets the read before it through.
func (h harness) largeCampaign(client *clientv3.Client) *v3electionpb.CampaignRequest {
	request := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(client.Grant(h.ctx, 600)).ID), Value: make([]byte, 512<<10)}
	_, _ = rand.Read(request.Value) // so that it cannot be compressed
	return request
}

// abandonCampaign leaves a call whose put is on its way until the links are healed.
func (h harness) abandonCampaign(leader *cluster.Node, request *v3electionpb.CampaignRequest) {
	slow := h.follower()
	h.SetLink(slow, leader, cluster.Link{BytesPerSecond: 128 << 10})
	brief, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	if _, err := v3electionpb.NewElectionClient(slow.Conn()).Campaign(brief, request); err == nil {
		h.t.Fatal("the campaign won before its key could arrive")
	}
}

func TestACallThatEndsWhileItsKeyIsOnItsWayHoldsNothing(t *testing.T) {
	h := start(t, cluster.Options{Size: 2, Proxy: true, Flags: patientVoters})
	leader := must(h.Leader(h.ctx))
	client := h.client(leader)
	h.abandonCampaign(leader, h.largeCampaign(client))
	h.Heal()
	time.Sleep(5 * time.Second) // for the put, and its withdrawal
	if must(client.Get(h.ctx, "e/", clientv3.WithPrefix())).Count > 0 {
		t.Error("the call has failed, but its key leads")
	}
	h.expectNoLeader(client)
}

func (h harness) expectNoLeader(client *clientv3.Client) {
	soon, cancel := context.WithTimeout(h.ctx, 30*time.Second)
	defer cancel()
	h.expect("the next campaign", concurrency.NewElection(must(concurrency.NewSession(client)), "e").Campaign(soon, "c"), nil)
}

func TestACallWhoseWriteIsNotAnsweredHoldsNothing(t *testing.T) { leaveAWriteUnanswered(t, "") }

// That client is given another error for an unknown outcome.
func TestNodesCallWhoseWriteIsNotAnsweredHoldsNothing(t *testing.T) {
	leaveAWriteUnanswered(t, "grpc-node-js/1.9.0")
}

func leaveAWriteUnanswered(t *testing.T, agent string) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: patientVoters})
	leader, slow := must(h.Leader(h.ctx)), h.follower()
	client := h.client(leader)
	request := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
	first := concurrency.NewElection(must(concurrency.NewSession(client)), "e")
	h.expect("lead", first.Campaign(h.ctx, "a"), nil)
	written := client.Watch(h.ctx, "e/", clientv3.WithPrefix(), clientv3.WithRev(first.Rev()+1))
	must(h.client(slow).Put(h.ctx, "k", "v"))
	h.SetLink(leader, slow, cluster.Link{Delay: 500 * time.Millisecond})
	brief, leave := context.WithCancel(h.ctx)
	conn := must(grpc.NewClient(strings.TrimPrefix(slow.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent(agent)))
	defer conn.Close()
	go func() { _, _ = v3electionpb.NewElectionClient(conn).Campaign(brief, request) }()
	<-written
	h.Partition(cluster.Reset, slow)
	leave()
	h.expect("resign", first.Resign(h.ctx), nil)
	time.Sleep(6 * time.Second) // longer than one write is tried
	h.Heal()
	h.expectNoLeader(client)
}

// patientVoters keep their leader while a link is slow.
var patientVoters = []string{"--election-timeout=5000"}

// Promises: lock-2.
func TestARetriedCampaignKeepsItsKeyWhenTheFirstCallsPutComesLate(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: patientVoters})
	leader := must(h.Leader(h.ctx))
	client := h.client(leader)
	first, request := concurrency.NewElection(must(concurrency.NewSession(client)), "e"), h.largeCampaign(client)
	h.expect("lead", first.Campaign(h.ctx, "a"), nil)
	h.abandonCampaign(leader, request)
	won := make(chan error, 1)
	go func() { won <- second(v3electionpb.NewElectionClient(leader.Conn()).Campaign(h.ctx, request)) }()
	h.expect("wait", leader.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	h.Heal()
	time.Sleep(2 * time.Second) // for the put, and a wrong deletion
	h.expect("resign", first.Resign(h.ctx), nil)
	h.expect("the retry", <-won, nil)
}

// Promises: lock-2.
func TestACampaignWhoseKeyIsTakenBackWritesNoKeyAgain(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n, client := h.Node(0), h.client(h.Node(0))
	first, elections := concurrency.NewElection(must(concurrency.NewSession(client)), "e"), v3electionpb.NewElectionClient(n.Conn())
	h.expect("lead", first.Campaign(h.ctx, "a"), nil)
	request, won := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}, make(chan error, 1)
	go func() { won <- second(elections.Campaign(h.ctx, request)) }()
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	late, leave := context.WithCancel(h.ctx)
	go func() { _, _ = elections.Campaign(late, request) }()
	h.expect("wait too", n.WaitMetric(h.ctx, "swapline_watchers", 2), nil)
	leave()
	<-client.Watch(h.ctx, "e/", clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterPut())
	h.expect("resign", first.Resign(h.ctx), nil)
	h.expectDisplaced(client, "e/", <-won)
}
