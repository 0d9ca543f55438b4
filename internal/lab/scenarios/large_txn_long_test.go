//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// The reply takes over 300 ms on the link.
func TestLargeTransactionOfSingleKeysIsAnsweredWhileAFileIsFetched(t *testing.T) {
	if err := readLargeValuesWhileFetching(t, slowLink); err != nil {
		t.Fatal(err)
	}
}

// The reply's first piece takes 250 ms, so only its announced size shows in time that it is large.
func TestLargeTransactionOfSingleKeysCrossesAVerySlowLink(t *testing.T) {
	if err := readLargeValuesWhileFetching(t, cluster.Link{BytesPerSecond: 256 << 10, PacketBytes: 1500}); err != nil {
		t.Fatal(err)
	}
}

// readLargeValuesWhileFetching returns an error if a transaction is refused at every try.
func readLargeValuesWhileFetching(t *testing.T, link cluster.Link) error {
	const keys, size, tries = 32, 64 << 10, 5
	s := start(t, 3, wholeFiles...)
	leader, followers := s.roles()
	behind := followers[0]
	s.fill(leader, "k/", 2*fileBytes/size, size)
	s.lag(behind)
	s.SetLinks(s.Others(behind), []*node{behind}, link)
	s.SetLinks([]*node{behind}, s.Others(behind), cluster.Link{})
	s.awaitMetric(behind, received, 1)

	txn := new(pb.TxnRequest)
	for i := range keys {
		get := &pb.RangeRequest{Key: fmt.Appendf(nil, "k/%06d", i)}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: get}})
	}
	kv := pb.NewKVClient(s.ownConn(behind))
	var fault error
	for range tries {
		_, err := kv.Txn(s.within(patience), txn)
		if err == nil {
			fault = nil
			break
		}
		_, bystander := s.tryGet(behind, "absent", false)
		fault = errors.Join(fmt.Errorf("the transaction was refused %d times: %w", tries, err), bystander)
	}
	return fault
}
