package api_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// A departure is a lock with a holder, and a waiter that has hung up at a replica that is cut off.
type departure struct {
	harness
	cutOff *cluster.Node
	client *clientv3.Client
	holder *concurrency.Mutex
	waiter *concurrency.Session
}

func startDeparture(t *testing.T, flags ...string) departure {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: flags})
	client := h.client(must(h.Leader(h.ctx)))
	d := departure{h, h.follower(), client, concurrency.NewMutex(must(concurrency.NewSession(client)), "l"), must(concurrency.NewSession(client))}
	h.expect("lock", d.holder.Lock(h.ctx), nil)
	waiting, leave := context.WithCancel(h.ctx)
	defer leave()
	go func() {
		_, _ = v3lockpb.NewLockClient(d.cutOff.Conn()).Lock(waiting, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(d.waiter.Lease())})
	}()
	h.expect("wait", d.cutOff.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	h.Partition(cluster.Reset, d.cutOff)
	return d
}

func TestAWaiterThatLeftACutOffReplicaLosesItsKeyAfterwards(t *testing.T) {
	d := startDeparture(t)
	time.Sleep(6 * time.Second) // longer than one write is tried
	d.Heal()
	d.expectOnlyTheHolder(d.client)
}

func (h harness) expectOnlyTheHolder(client *clientv3.Client) {
	soon, cancel := context.WithTimeout(h.ctx, 30*time.Second)
	defer cancel()
	h.expect("withdraw", cluster.Poll(soon, func() error {
		if must(client.Get(h.ctx, "l/", clientv3.WithPrefix())).Count != 1 {
			return errors.New("its key stays, and will hold the lock for nobody")
		}
		return nil
	}), nil)
}

// Promises: lock-1, lock-2.
func TestALockCallThatEndsLeavesTheKeyOfALaterMutex(t *testing.T) {
	d := startDeparture(t)
	d.expect("unlock", d.holder.Unlock(d.ctx), nil)
	later := concurrency.NewMutex(d.waiter, "l")
	d.expect("lock with the same lease", later.Lock(d.ctx), nil)
	d.Heal()
	d.expect("write", cluster.Poll(d.ctx, func() error { return second(d.harness.client(d.cutOff).Put(d.ctx, "k", "v")) }), nil)
	time.Sleep(2 * time.Second) // for a wrong deletion to happen
	if must(d.client.Get(d.ctx, later.Key())).Count == 0 {
		t.Error("the holder's key is gone")
	}
}

// A queue is a lock with a holder, and one call that waits for it.
type queue struct {
	harness
	client  *clientv3.Client
	locks   v3lockpb.LockClient
	held    string
	request *v3lockpb.LockRequest
	key     string
	granted chan error
}

func startQueue(t *testing.T) queue {
	h := start(t, cluster.Options{Size: 1})
	client := h.client(h.Node(0))
	locks, lease := v3lockpb.NewLockClient(client.ActiveConnection()), int64(must(client.Grant(h.ctx, 600)).ID)
	held := must(locks.Lock(h.ctx, &v3lockpb.LockRequest{Name: []byte("l")}))
	q := queue{h, client, locks, string(held.Key), &v3lockpb.LockRequest{Name: []byte("l"), Lease: lease}, fmt.Sprintf("l/%x", lease), make(chan error, 1)}
	go func() { q.granted <- second(locks.Lock(h.ctx, q.request)) }()
	h.expect("wait", h.Node(0).WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	return q
}

func (q queue) expectNoLock() {
	if err := <-q.granted; err == nil || !strings.Contains(err.Error(), "session is expired") {
		q.t.Errorf("the waiter got the error %v", err)
	}
}

// Promises: lock-2.
func TestALockWaiterWhoseKeyIsTakenBackIsToldSo(t *testing.T) {
	q := startQueue(t)
	late, leave := context.WithCancel(q.ctx)
	go func() { _, _ = q.locks.Lock(late, q.request) }()
	q.expect("wait", q.Node(0).WaitMetric(q.ctx, "swapline_watchers", 2), nil)
	leave()
	q.expectOnlyTheHolder(q.client)
	must(q.client.Delete(q.ctx, q.held))
	q.expectDisplaced(q.client, "l/", <-q.granted)
}

// expectDisplaced checks that the last call in a queue has failed, and has not put its key back.
func (h harness) expectDisplaced(client *clientv3.Client, prefix string, err error) {
	h.t.Helper()
	if status.Code(err) != codes.Aborted || !strings.Contains(err.Error(), "lost its place") {
		h.t.Errorf("the waiter got the error %v", err)
	}
	if left := must(client.Get(h.ctx, prefix, clientv3.WithPrefix())).Kvs; len(left) > 0 {
		h.t.Errorf("its key is back: %v", left)
	}
}

func TestALockWaiterThatIsUnlockedDoesNotQueueAgain(t *testing.T) {
	t.Run("while it waits", func(t *testing.T) {
		q := startQueue(t)
		must(q.client.Delete(q.ctx, q.key))
		must(q.client.Delete(q.ctx, q.held))
		q.expectNoLock()
	})
	t.Run("by its retry, with nobody ahead", func(t *testing.T) {
		q := startQueue(t)
		must(q.client.Put(q.ctx, q.key, "", clientv3.WithIgnoreLease()))
		must(q.client.Delete(q.ctx, "l/", clientv3.WithPrefix()))
		q.expectNoLock()
	})
}

func TestLockKeepsTheValueOfAWonCampaign(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	c := h.caller(h.Node(0).ClientURL, nil, false)
	c.post("/v3/lease/grant", `{"ID":1,"TTL":600}`, "header")
	c.post("/v3/election/campaign", `{"name":"ZQ==","lease":1,"value":"aGk="}`, "leader")
	c.post("/v3/lock/lock", `{"name":"ZQ==","lease":1}`, `"key"`)
	c.post("/v3/election/leader", `{"name":"ZQ=="}`, `"value":"aGk="`)
}

func TestWaitersThatAskAgainAndGiveUpTogetherLeaveNoKey(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	const waiters = 50
	client := h.client(h.Node(0))
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	must(locks.Lock(h.ctx, &v3lockpb.LockRequest{Name: []byte("l")}))
	waiting, leave := context.WithCancel(h.ctx)
	for range waiters {
		request := &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
		for range 2 {
			go func() { _, _ = locks.Lock(waiting, request) }()
		}
	}
	h.expect("wait", h.Node(0).WaitMetric(h.ctx, "swapline_watchers", 2*waiters), nil)
	leave()
	h.expectOnlyTheHolder(client)
}

// A stop has only seconds for all of them, so none may fail because its neighbour has left too.
func TestWaitersThatLeaveTogetherTakeOneWriteEach(t *testing.T) {
	const waiters, otherEntries = 500, 50
	h := start(t, cluster.Options{Size: 1})
	n, client := h.Node(0), h.client(h.Node(0))
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	must(locks.Lock(h.ctx, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}))
	waiting, leave := context.WithCancel(h.ctx)
	for range waiters {
		go func() {
			if lease, err := client.Grant(waiting, 600); err == nil {
				_, _ = locks.Lock(waiting, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(lease.ID)})
			}
		}()
	}
	h.expect("wait", n.WaitMetric(h.ctx, "swapline_watchers", waiters), nil)
	before := must(client.Status(h.ctx, n.ClientURL)).RaftIndex
	leave()
	h.expectOnlyTheHolder(client)
	if entries := must(client.Status(h.ctx, n.ClientURL)).RaftIndex - before; entries > waiters+otherEntries {
		t.Errorf("%d waiters took %d entries of the log to leave", waiters, entries)
	}
}

func TestAWaiterThatLeftAReplicaWhichThenDiedHoldsNothing(t *testing.T) {
	const limit = 15 * time.Second // the manual's 10 s, and the leader's time to notice the turn and its end
	for name, restarts := range map[string]bool{"it stays dead": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			d := startDeparture(t, patientVoters...) // a new leader would count from the start
			d.expect("unlock", d.holder.Unlock(d.ctx), nil)
			soon, cancel := context.WithTimeout(d.ctx, limit)
			defer cancel()
			d.cutOff.Kill()
			if restarts {
				d.Heal()
				d.expect("start", d.cutOff.Start(), nil)
			}
			d.expect("lock behind its key", d.holder.Lock(soon), nil)
			if must(d.client.TimeToLive(d.ctx, d.waiter.Lease())).TTL <= 0 {
				t.Error("the key held until its lease ended")
			}
		})
	}
}

func TestAWaiterWhoseTurnLapsedInACutWritesNoKeyAgain(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
	client, cutOff := h.client(must(h.Leader(h.ctx))), h.follower()
	holder, won := concurrency.NewMutex(must(concurrency.NewSession(client)), "l"), make(chan error, 1)
	h.expect("lock", holder.Lock(h.ctx), nil)
	request := &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
	go func() { won <- second(v3lockpb.NewLockClient(cutOff.Conn()).Lock(h.ctx, request)) }()
	h.expect("wait", cutOff.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	h.Partition(cluster.Reset, cutOff)
	h.expect("unlock", holder.Unlock(h.ctx), nil)
	h.expect("lock behind its key", holder.Lock(h.ctx), nil)
	h.Heal()
	h.expect("unlock again", holder.Unlock(h.ctx), nil)
	h.expectDisplaced(client, "l/", <-won)
}

// Promises: lock-2.
func TestALockCallThatEndsLeavesTheKeyOfAWaitingMutex(t *testing.T) {
	d := startDeparture(t)
	later, won := concurrency.NewMutex(d.waiter, "l"), make(chan error, 1)
	go func() { won <- later.Lock(d.ctx) }()
	h := d.harness
	h.expect("wait", cluster.Poll(h.ctx, func() error {
		for _, n := range h.Nodes() {
			if n != d.cutOff && must(n.Metric(h.ctx, "swapline_watchers")) > 0 {
				return nil
			}
		}
		return errors.New("the Mutex does not wait yet")
	}), nil)
	h.Heal()
	h.expect("write", cluster.Poll(h.ctx, func() error { return second(h.client(d.cutOff).Put(h.ctx, "k", "v")) }), nil)
	time.Sleep(2 * time.Second) // for a wrong deletion to happen
	h.expect("unlock", d.holder.Unlock(h.ctx), nil)
	h.expect("win", <-won, nil)
}

// Promises: lock-2.
func TestAWaiterThatLeftBeforeItsTurnHoldsNothing(t *testing.T) {
	d := startDeparture(t)
	d.expect("unlock", d.holder.Unlock(d.ctx), nil)
	d.Heal()
	d.expect("write", cluster.Poll(d.ctx, func() error {
		return second(d.harness.client(d.cutOff).Put(d.ctx, "k", "v"))
	}), nil)
	d.expect("withdraw", cluster.Poll(d.ctx, func() error {
		if must(d.client.Get(d.ctx, "l/", clientv3.WithPrefix())).Count > 0 {
			return errors.New("the call has failed, but its key holds")
		}
		return nil
	}), nil)
	if must(d.client.TimeToLive(d.ctx, d.waiter.Lease())).TTL <= 0 {
		t.Error("the key held until its lease ended")
	}
}
