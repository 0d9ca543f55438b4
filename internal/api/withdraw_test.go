package api_test

import (
	"context"
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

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

func startDeparture(t *testing.T) departure {
	h := start(t, cluster.Options{Size: 3, Proxy: true})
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
	soon, cancel := context.WithTimeout(d.ctx, 30*time.Second)
	defer cancel()
	d.expect("withdraw", cluster.Poll(soon, func() error {
		if must(d.client.Get(d.ctx, "l/", clientv3.WithPrefix())).Count != 1 {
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
