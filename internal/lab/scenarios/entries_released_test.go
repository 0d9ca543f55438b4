//go:build external

package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

func nestedTxn(txn *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
}

// The first release would hold all the copies in memory, at every start until it had applied them.
func TestTransactionMayCopyOnlySoMuchDuringAnUpgradeFromTheFirstRelease(t *testing.T) {
	m := startReleased(t, 2)
	old, upgraded := m.Node(0), m.Node(1)
	m.roll(m.current, upgraded)
	m.fill(upgraded, "large/", 33, 1<<20)
	m.converged(m.Nodes()...)
	refused := func(through *node, txn *pb.TxnRequest) {
		t.Helper()
		if _, err := pb.NewKVClient(through.Conn()).Txn(m.within(patience), txn); status.Code(err) != codes.InvalidArgument {
			t.Fatalf("copying 33 MiB through %s gave %v", through.Name, err)
		}
	}
	m.lead(old)
	refused(upgraded, touchAll("large/", 33))
	m.lead(upgraded)
	refused(upgraded, &pb.TxnRequest{Success: []*pb.RequestOp{nestedTxn(touchAll("large/", 33))}})
	refused(old, touchAll("large/", 33))

	either := touchAll("large/", 32)
	either.Failure = either.Success
	_, err := pb.NewKVClient(upgraded.Conn()).Txn(m.within(patience), either)
	m.must(err)
}

// Such a leader answers no keep-alive before it has applied it.
func TestLeaseOutlivesALongWriteUnderALeaderOfTheFirstRelease(t *testing.T) {
	const ttl, width = 2, 20
	m := startReleased(t, 2)
	old, upgraded := m.Node(0), m.Node(1)
	m.fill(old, "crowd/", 20_000, 1)
	m.roll(m.current, upgraded)
	m.lead(old)
	wide := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("crowd/"), RangeEnd: []byte("crowd0"), Result: pb.Compare_GREATER}}, width)}
	write := func(times int) (time.Duration, error) {
		txn, began := touchAll("crowd/", 1), time.Now()
		txn.Success = append(txn.Success, slices.Repeat([]*pb.RequestOp{nestedTxn(wide)}, times)...)
		_, err := pb.NewKVClient(old.Conn()).Txn(m.within(patience), txn)
		return time.Since(began), err
	}
	once, err := write(1)
	m.must(err)
	h := m.holderAt(upgraded, "")
	h.hold(1, ttl)
	took, err := write(min(int(1+3*ttl*time.Second/once), 100))
	t.Logf("the write took %v: %v", took, err) // it may outlast the leader's own patience
	var fault error
	if len(h.lost) > 0 {
		fault = errors.New("a holder that kept renewing lost its lease")
	}
	knownbug.FailsAtTimes(t, fault)
}
