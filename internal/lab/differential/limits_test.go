//go:build external

package differential

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
)

func TestSettableLimitsAgainstEtcd(t *testing.T) {
	for _, limits := range []state.Limits{{TxnOps: 2, RequestBytes: 2 << 10}, {TxnOps: 2048, RequestBytes: state.HighestLimits.RequestBytes}} {
		t.Run(fmt.Sprint("ops=", limits.TxnOps), func(t *testing.T) {
			forEachSeed(t, func(r *run) {
				r.compareManyPuts(limits.TxnOps)
				r.compareLargePuts(limits.RequestBytes)
				for _, refusal := range []error{rpctypes.ErrGRPCTooManyOps, rpctypes.ErrGRPCRequestTooLarge} {
					if r.tally[failure(refusal).Error] == 0 {
						r.Errorf("no request ended in %v", refusal)
					}
				}
				for range *steps / 10 {
					r.dataStep("")
				}
				r.compareWatches()
			}, fmt.Sprint("--max-txn-ops=", limits.TxnOps), fmt.Sprint("--max-request-bytes=", limits.RequestBytes))
		})
	}
}

// compareManyPuts takes either branch, on both sides of the limit and of each count at which a fast path ends.
func (r *run) compareManyPuts(limit int) {
	for _, count := range []int{16, 17, 128, 129, 255, 256, 1024, limit - 1, limit, limit + 1} {
		puts := make([]*pb.RequestOp, count)
		for i := range puts {
			puts[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "many/", i)}}}
		}
		for _, result := range []pb.Compare_CompareResult{pb.Compare_EQUAL, pb.Compare_NOT_EQUAL} {
			txn := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("absent"), Result: result}}, Success: puts, Failure: puts}
			r.compare("", txn)
			r.compare("", &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}})
		}
	}
	r.compare("", &pb.DeleteRangeRequest{Key: []byte("many/"), RangeEnd: []byte("many0"), PrevKv: true})
}

// compareLargePuts leaves no history, which would slow the later comparisons.
func (r *run) compareLargePuts(limit int) {
	const header = 100 // etcd counts its own towards the limit
	key := []byte("large")
	for _, size := range []int{limit - header, limit} {
		r.compare("", &pb.PutRequest{Key: key, Value: make([]byte, size)})
	}
	r.compare("", &pb.RangeRequest{Key: key})
	r.compare("", &pb.DeleteRangeRequest{Key: key, PrevKv: true})
	r.compare("", &pb.CompactionRequest{Revision: r.revision, Physical: true})
}
