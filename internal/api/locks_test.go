package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/quota"
)

func TestLockServiceQueuesWithClientLocks(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	leader := must(h.Leader(h.ctx))
	client := h.client(h.follower())
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	mutex := concurrency.NewMutex(must(concurrency.NewSession(client)), "l")
	h.expect("lock", mutex.Lock(h.ctx), nil)
	queued := func(want int64) {
		for must(client.Get(h.ctx, "l/", clientv3.WithPrefix())).Count != want {
			time.Sleep(10 * time.Millisecond)
		}
	}
	wait := func(ctx context.Context, place int64) (clientv3.LeaseID, chan error) {
		lease, done := must(client.Grant(h.ctx, 60)).ID, make(chan error, 1)
		go func() { done <- second(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(lease)})) }()
		queued(place)
		return lease, done
	}
	impatient, leave := context.WithCancel(h.ctx)
	wait(impatient, 2)
	revoked, expired := wait(h.ctx, 3)
	_, granted := wait(h.ctx, 4)
	leave()
	must(client.Revoke(h.ctx, revoked))
	queued(2)
	leader.Kill()
	must(h.Leader(h.ctx))
	if len(granted) > 0 {
		t.Fatalf("a waiter returned %v while the lock was held", <-granted)
	}
	h.expect("unlock", mutex.Unlock(h.ctx), nil)
	h.expect("the last waiter", <-granted, nil)
	if err := <-expired; err == nil || !strings.Contains(err.Error(), "session is expired") {
		t.Errorf("the waiter without a lease got %v", err)
	}
}

// A client that gives up and asks again has two calls with one key. The end of one must not take the lock from the other.
//
// Promises: lock-2.
func TestLockCallThatEndsLeavesTheKeyOfALaterOne(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	client := h.client(h.Node(0))
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	held := must(locks.Lock(h.ctx, &v3lockpb.LockRequest{Name: []byte("l")}))
	request := &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
	hasVersion := func(version int) bool {
		return must(client.Txn(h.ctx).If(clientv3.Compare(clientv3.Version(fmt.Sprintf("l/%x", request.Lease)), "=", version)).Commit()).Succeeded
	}
	awaitVersion := func(version int) {
		for !hasVersion(version) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	ask := func(version int) (context.CancelFunc, chan error) {
		ctx, leave := context.WithCancel(h.ctx)
		done := make(chan error, 1)
		go func() { done <- second(locks.Lock(ctx, request)) }()
		awaitVersion(version)
		return leave, done
	}

	leaveFirst, _ := ask(1)
	leaveSecond, _ := ask(2)
	h.expect("both wait", h.Node(0).WaitMetric(h.ctx, "swapline_watchers", 2), nil)
	leaveFirst()
	leaveSecond()
	awaitVersion(0)

	leaveFirst, _ = ask(1)
	_, granted := ask(2)
	leaveFirst()
	time.Sleep(500 * time.Millisecond) // for a wrong deletion to happen
	must(locks.Unlock(h.ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	if h.expect("the later call", <-granted, nil); !hasVersion(2) {
		t.Error("the holder's key is gone")
	}
}

func TestWaitForALockOutlastsAnIdleToken(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: []string{"--auth-token-ttl=2"}})
	c := h.caller(h.Node(0).ClientURL, nil, false)
	c.post("/v3/auth/user/add", `{"name":"root","password":"secret"}`, "header")
	c.post("/v3/auth/user/grant", `{"user":"root","role":"root"}`, "header")
	c.post("/v3/auth/enable", "", "header")
	idle := c.as("root")
	idle.post("/v3/lease/grant", `{"ID":1,"TTL":12}`, "header")
	idle.post("/v3/lock/lock", `{"name":"bA==","lease":1}`, `"key"`)
	c.as("root").post("/v3/lock/lock", `{"name":"bA=="}`, `"key"`)
	idle.post("/v3/kv/range", keyed("k"), "invalid auth token")
}

func TestAWaiterThatGivesUpLeavesTheQueueInSpiteOfARateLimit(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	client := h.client(h.Node(0))
	locks, request := v3lockpb.NewLockClient(client.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("l")}
	held := must(locks.Lock(h.ctx, request))
	soon, cancel := context.WithTimeout(h.ctx, 15*time.Second)
	defer cancel()
	changes := client.Watch(soon, "l/", clientv3.WithPrefix(), clientv3.WithRev(held.Header.Revision+1))
	waiting, leave := context.WithCancel(h.ctx)
	go func() { _, _ = locks.Lock(waiting, request) }()
	<-changes
	must(admin.ChangeQuota.Call(h.ctx, client.ActiveConnection(), quota.Change{Rate: &quota.Rate{Pattern: []byte("l/"), Reads: quota.Unlimited}}))
	if leave(); len((<-changes).Events) == 0 {
		t.Error("its key stays, and will hold the lock for nobody")
	}
}
