//go:build faults || external

package scenarios

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: size-4, lease-4.
func TestShortLeaseOutlastsTransactionsThatNestVeryManyEmptyOnes(t *testing.T) {
	s := start(t, 3)
	ctx := s.within(patience)
	nest := func(levels, each int) *pb.TxnRequest {
		txn := new(pb.TxnRequest)
		for range levels {
			txn = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}, each)}
		}
		return txn
	}
	txns := []*pb.TxnRequest{nest(3, 31), nest(4, 24)}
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
				_, _ = kv.Txn(flooding, txns[i%2]) // any may be refused
			}
		})
	}
	for flooding.Err() == nil {
		if <-renewals == nil {
			t.Fatal("the lease was lost")
		}
	}
	kv := pb.NewKVClient(holder.ActiveConnection())
	s.succeeds(kv.Txn(ctx, txns[0]))
	_, err = kv.Txn(ctx, nest(3, 32))
	s.matches(fmt.Sprint(err), "may nest at most 32768")
}
