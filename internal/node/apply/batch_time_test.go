package apply

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

// Keep-alives write nothing and count no work, so nothing but the clock ends a batch of them.
func TestBatchOfUncountedWorkIsPublishedInParts(t *testing.T) {
	const leases = 1000
	m := newMachine(t)
	var (
		grants   []Entry
		renewals []state.KeepAlive
	)
	for id := int64(1); id <= leases; id++ {
		grants = append(grants, m.entry(&pb.LeaseGrantRequest{ID: id, TTL: 60}))
		renewals = append(renewals, state.KeepAlive{ID: id})
	}
	m.run(grants, leases, 1)

	command := state.KeepAlives(renewals)
	for count := 256; ; count *= 2 {
		entries := make([]Entry, count)
		for i := range entries {
			m.last++
			entries[i] = Entry{Index: m.last, Term: 1, Command: command}
		}
		m.Enqueue(entries, func([]state.Member) {})
		began := time.Now()
		check(t, m.applyNext(context.Background(), Unobserved{}))
		if m.Applied() < m.last {
			return
		}
		if took := time.Since(began); took > 20*longestBatch {
			t.Fatalf("%d entries were one batch, which took %v", count, took)
		}
	}
}
