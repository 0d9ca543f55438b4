package read

import (
	"context"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestATransactionOfSingleKeysIsHeldToTheReadLimit(t *testing.T) {
	get := func(end string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte(end)}}}}
	}
	for name, c := range map[string]struct {
		txn  *pb.TxnRequest
		held bool
	}{
		"single keys":      {&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a")}}, Success: get(""), Failure: get("")}, true},
		"a scan":           {&pb.TxnRequest{Success: get(""), Failure: get("z")}, false},
		"a range compared": {&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a"), RangeEnd: []byte("z")}}}, false},
	} {
		if got := IsOneKey(c.txn); got != c.held {
			t.Errorf("%s: held is %v, want %v", name, got, c.held)
		}
	}
}

func TestAForwardedReplyThatFindsNoRoomIsDroppedAsItArrives(t *testing.T) {
	const size = 64 << 20
	network, huge := testNetwork(t), make([]byte, size)
	network.HandleCall(peer.CallRead, func(context.Context, peer.Identity, []byte) ([]byte, error) { return huge, nil })
	listener, err := network.Listen("http://127.0.0.1:0")
	storetest.Must(t, err)
	served := make(chan error)
	go func() { served <- network.Serve(t.Context(), listener) }()
	t.Cleanup(func() { storetest.Must(t, <-served) })

	pool := memory.NewPool(size / 16)
	other, claim := pool.NewAccount().Claim(), pool.NewAccount().Claim()
	other.TryGrow(size)
	q := query{reader: testReader(t, nil), credential: state.Server, request: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	offerOnce(memory.WithClaim(t.Context(), &claim), &q, 1, peer.Address{URL: "http://" + listener.Addr().String()})
	runtime.ReadMemStats(&after)
	storetest.Equal(t, "the answer", q.result.Err, rpctypes.ErrGRPCRequestTooManyRequests)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > size*7/4 { // its frames may still come, but are not joined
		t.Errorf("%d MiB were allocated for a reply of %d that was refused", allocated>>20, size>>20)
	}
}
