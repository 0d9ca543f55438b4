package write

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The connection has room for one reply at a time.
//
// Promises: read-8.
func TestRepliesWaitForAsLongAsTheirLineMoves(t *testing.T) {
	const replies = 10
	for sending, want := range map[time.Duration]int{3 * time.Second: replies, 30 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			leader := new(hop).path(t)
			follower := (&hop{next: leader}).path(t)
			connection, arrived := follower.opts.Memory.NewAccount(), make(chan struct{}, replies)
			var calls sync.WaitGroup
			for index := range uint64(replies) {
				result := state.Result{Index: index + 1, Reply: &pb.PutResponse{PrevKv: &mvccpb.KeyValue{Value: make([]byte, 80<<10)}}}
				leader.hold(result.Index, leader.prepare(outcome{Result: result}, leader.opts.Memory.NewAccount()))
				calls.Go(func() {
					claim := connection.Claim()
					defer claim.Release()
					held := outcome{state.Result{Index: result.Index}, &remoteReply{holder: new(peer.Address)}}
					if follower.complete(memory.WithClaim(t.Context(), &claim), held).Err == nil {
						arrived <- struct{}{}
						time.Sleep(sending)
					}
				})
			}
			calls.Wait()
			storetest.Equal(t, "replies", len(arrived), want)
			storetest.Equal(t, "replies still held", leader.owed.Load(), 0)
		})
	}
}
