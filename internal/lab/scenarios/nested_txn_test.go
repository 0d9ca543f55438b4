//go:build faults || external

package scenarios

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// Promises: size-4, lease-4.
func TestShortLeaseOutlastsTransactionsThatNestVeryManyEmptyOnes(t *testing.T) {
	empty := new(pb.TxnRequest)
	floodBesideAShortLease(t, nested(empty, 3, 31), nested(empty, 4, 24))
}

// Promises: size-4, lease-4.
func TestShortLeaseOutlastsTransactionsThatNestVeryManyReads(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k")}}}
	reads := nested(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{read}, 26)}, 3, 20)
	floodBesideAShortLease(t, &pb.TxnRequest{Failure: reads.Success})
}

func nested(txn *pb.TxnRequest, levels, each int) *pb.TxnRequest {
	for range levels {
		txn = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}, each)}
	}
	return txn
}

// floodBesideAShortLease also checks that each transaction succeeds once the flood is over.
func floodBesideAShortLease(t *testing.T, txns ...*pb.TxnRequest) {
	s := start(t, 3)
	ctx := s.within(patience)
	holder := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	lease, err := holder.Grant(ctx, 3)
	s.must(err)
	renewals, err := holder.KeepAlive(ctx, lease.ID)
	s.must(err)
	flooding, stop := context.WithTimeout(ctx, 10*time.Second)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for i := range 12 {
		kv := pb.NewKVClient(clustertest.Client(t, clientv3.Config{Endpoints: []string{s.Node(i % 3).ClientURL}}).ActiveConnection())
		flood.Go(func() {
			for flooding.Err() == nil {
				_, _ = kv.Txn(flooding, txns[i%len(txns)]) // any may be refused
			}
		})
	}
	for flooding.Err() == nil {
		if <-renewals == nil {
			t.Fatal("the lease was lost")
		}
	}
	kv := pb.NewKVClient(holder.ActiveConnection())
	for _, txn := range txns {
		waittest.Until(t, "the flood's memory to be given back", func() bool {
			_, err = kv.Txn(ctx, txn, grpc.MaxCallRecvMsgSize(16<<20))
			return status.Code(err) != codes.ResourceExhausted
		})
		s.must(err)
	}
}
