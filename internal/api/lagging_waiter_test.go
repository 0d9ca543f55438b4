package api_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// Its replica reads through a peer, from which the events before the release take over a minute to come.
func TestAWaiterTakesItsTurnThoughItsReplicasEventsAreLate(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: patientVoters})
	leader, lagging := must(h.Leader(h.ctx)), h.follower()
	client := h.client(leader)
	holder, won := concurrency.NewMutex(must(concurrency.NewSession(client)), "l"), make(chan error, 1)
	h.expect("lock", holder.Lock(h.ctx), nil)
	request := &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(client.Grant(h.ctx, 600)).ID)}
	waiting, leave := context.WithCancel(h.ctx)
	defer leave()
	go func() { won <- second(v3lockpb.NewLockClient(lagging.Conn()).Lock(waiting, request)) }()
	h.expect("wait", lagging.WaitMetric(h.ctx, "swapline_watchers", 1), nil)
	h.SetLink(leader, lagging, cluster.Link{Cut: cluster.Reset})
	h.SetLink(lagging, leader, cluster.Link{Cut: cluster.Reset})
	h.SetLink(h.Others(leader, lagging)[0], lagging, cluster.Link{BytesPerSecond: 128 << 10, PacketBytes: 1500})
	value := make([]byte, 1<<20)
	for range 10 {
		_, _ = rand.Read(value) // so that it cannot be compressed
		must(client.Put(h.ctx, "filler", string(value)))
	}
	h.expect("unlock", holder.Unlock(h.ctx), nil)
	defer time.AfterFunc(40*time.Second, leave).Stop()
	h.expect("win", <-won, nil)
}
