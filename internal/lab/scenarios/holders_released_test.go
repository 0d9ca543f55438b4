//go:build external

package scenarios

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
)

// Go's client would log in for another stream, and wait at the silent endpoint while its lease ran out.
func TestHoldersWithTokensFromBeforeAnUpgradeOutliveAnotherEndpointsSilence(t *testing.T) {
	const ttl = 7
	m := startSecondRelease(t, 3)
	first, silent := m.Node(0), m.Node(1)
	m.roll(m.current, first, silent)
	m.lead(first)
	m.admitHolders(first)
	holders := make([]*holder, 2)
	for i := range holders {
		h := m.holderAt(first, "holder")
		h.hold(1, ttl)
		answers, err := h.KeepAlive(t.Context(), h.leases[0])
		m.must(err)
		<-answers // so its stream is open, at the first endpoint
		h.SetEndpoints(first.ClientURL, silent.ClientURL)
		holders[i] = h
	}
	m.roll(m.current, m.Node(2))
	m.awaitMetric(first, clusterVersion, float64(compat.Newest))
	silent.Pause()
	time.Sleep(2 * ttl * time.Second)
	silent.Resume()
	for _, h := range holders {
		h.keeps(0)
	}
}

// The cluster is still at version 1, but its leader can answer ahead of its applier.
func TestKeepAlivesPassALongWriteBesideAFollowerOfTheFirstRelease(t *testing.T) {
	m := startReleased(t, 3)
	upgraded := m.Nodes()[1:]
	leader := upgraded[0]
	m.roll(m.current, upgraded...)
	m.lead(leader)
	m.fill(leader, "crowd/", 20_000, 1)
	holders := []*holder{m.holderAt(leader, ""), m.holderAt(upgraded[1], "")}
	granted, err := holders[0].Grant(m.within(patience), 600)
	m.must(err)
	wide := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("crowd/"), RangeEnd: []byte("crowd0"), Result: pb.Compare_GREATER}}, 12)}
	txn := touchAll("crowd/", 1)
	txn.Success = append(txn.Success, slices.Repeat([]*pb.RequestOp{nestedTxn(wide)}, 99)...)

	began, ended := time.Now(), make(chan error, 1)
	go func() { _, err := pb.NewKVClient(leader.Conn()).Txn(m.within(3*patience), txn); ended <- err }()
	var longest time.Duration
	for i := 0; len(ended) == 0; i++ {
		asked := time.Now()
		_, err := holders[i%len(holders)].KeepAliveOnce(m.within(3*patience), granted.ID)
		m.must(err)
		longest = max(longest, time.Since(asked))
		time.Sleep(50 * time.Millisecond)
	}
	took := time.Since(began)
	m.must(<-ended)
	if t.Logf("a keep-alive waited up to %v in a write of %v", longest, took); longest > 3*took/4 {
		t.Error("it waited for the write")
	}
}
