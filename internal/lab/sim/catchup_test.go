//go:build !race

package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/torture"
	"github.com/swapline/swapline/internal/wait"
)

// Each read of the log costs a busy leader a wait for a processor. Work costs no time here, so reads are slow.
//
// Promises: swap-4.
func TestAPausedVoterCatchesUpUnderAFullLoadOfLargeWrites(t *testing.T) {
	const valueBytes, writeInterval, readTime = 100 << 10, 50 * time.Millisecond, 250 * time.Millisecond
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		leader, paused := o.machines[0], o.machines[2]
		o.makeLeader(leader, o.voters())
		leader.disk.logReadTime.Store(int64(readTime))
		ctx, stop := context.WithCancel(o.ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stop()
		writer.Go(func() {
			for i := 0; wait.Sleep(ctx, writeInterval); i++ {
				put := &pb.PutRequest{Key: fmt.Append(nil, i), Value: make([]byte, valueBytes)}
				rand.Read(put.Value)
				_, _ = pb.NewKVClient(leader.conn()).Put(ctx, put) // a fix may slow or refuse these
			}
		})
		gap := func() int64 { return leader.self().Status().Revision - paused.self().Status().Revision }
		time.Sleep(time.Second)
		o.require(gap() < 5, "the voter does not keep up even before its pause")
		paused.Pause()
		time.Sleep(4 * time.Second)
		paused.Resume()
		time.Sleep(3 * time.Second)
		before := gap()
		time.Sleep(8 * time.Second)
		after := gap()
		o.require(after <= max(before, 5), "the voter was %d revisions behind, and is %d behind 8 s later", before, after)
	})
}
