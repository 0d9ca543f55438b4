//go:build faults

package scenarios

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A deletion that takes many entries of the log is a job, and all other writes of keys wait for a job.
func TestDeletingOneKeyBehindManyDeletedOnesIsNoJob(t *testing.T) {
	const deleted, putsInTxn, fewEntries = 200_000, 125, 4
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := s.as("", n)
	for first := 0; first < deleted; first += putsInTxn {
		puts := make([]clientv3.Op, putsInTxn)
		for i := range puts {
			puts[i] = clientv3.OpPut(fmt.Sprintf("queue/%06d", first+i), "")
		}
		s.succeeds(client.Txn(ctx).Then(puts...).Commit())
	}
	s.succeeds(client.Delete(ctx, "queue/", clientv3.WithPrefix()))
	s.put(n, "queue/unflushed", "")
	deletion, err := client.Delete(ctx, "queue/", clientv3.WithPrefix()) // which may be a job, but must be right
	s.must(err)
	if deletion.Deleted != 1 {
		t.Errorf("%d keys were deleted behind those that are not flushed", deletion.Deleted)
	}
	s.flushed(n) // only the file's index can pass over deleted keys
	s.put(n, "queue/last", "")
	lastIndex := func() uint64 {
		status, err := client.Status(ctx, n.ClientURL)
		s.must(err)
		return status.RaftIndex
	}

	before := lastIndex()
	s.succeeds(client.Delete(ctx, "queue/", clientv3.WithPrefix()))
	if entries := lastIndex() - before; entries > fewEntries {
		t.Errorf("deleting one key took %d entries of the log", entries)
	}
}

// The puts are a second of the usual load, and would fit one sync.
func TestBurstOfSmallPutsOnSlowDisksIsNotRefused(t *testing.T) {
	const puts = 6000
	s, setDisks := startOnFaultyDisks(t)
	leader, _ := s.roles()
	client, ctx := s.as("", leader), s.within(patience)
	setDisks(slowSyncs(400 * time.Millisecond)...)
	defer setDisks()
	for range 3 { // so that the leader has seen how slow the disks are
		s.put(leader, "config", "")
	}

	var burst sync.WaitGroup
	var refused atomic.Int64
	for i := range puts {
		burst.Go(func() {
			if _, err := client.Put(ctx, fmt.Sprint("status/", i), "up"); err != nil {
				refused.Add(1)
			}
		})
	}
	burst.Wait()
	if refused.Load() > 0 {
		t.Errorf("%d of %d puts were refused", refused.Load(), puts)
	}
}
