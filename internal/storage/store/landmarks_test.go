package store_test

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/store"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

func TestLandmarksOutlastTheLog(t *testing.T) {
	d := storetest.Found(t, store.Retention{Every: 10, Keep: 2}, self)
	logPuts(d, 2, 9, 2)
	logPuts(d, 10, 30, 4)
	logPuts(d, 31, 32, 5) // not committed
	d.Log.Append(nil, &raftpb.HardState{Term: new(uint64(5)), Commit: new(uint64(30))})
	must(t, d.Log.Sync())
	const want = "[{1 1} {2 2} {9 2} {10 4}]"
	storetest.Equal(t, "landmarks in the log", fmt.Sprint(d.Landmarks()), want)

	enqueuePuts(d, 2, 9, 2, nil)
	<-enqueuePuts(d, 10, 30, 4, nil)
	must(t, d.Backend.Flush(t.Context()))
	d.Trim(30, store.NoHold)
	storetest.Equal(t, "first index", d.FirstIndex(), 29)
	storetest.Equal(t, "landmarks after trimming", fmt.Sprint(d.Landmarks()), want)

	d, err := reopen(t, d)
	must(t, err)
	storetest.Equal(t, "saved landmarks", fmt.Sprint(d.Identity().Landmarks), want)
	storetest.Equal(t, "landmarks after a restart", fmt.Sprint(d.Landmarks()), want)
}

func TestLandmarksAreFewAndOfOneHistory(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, self)
	d.KeepLandmarks([]raftlog.Position{{Index: 2, Term: 2}, {Index: 9, Term: 2}, {Index: 10, Term: 4}})
	d.KeepLandmarks([]raftlog.Position{{Index: 5, Term: 2}, {Index: 6, Term: 3}})
	storetest.Equal(t, "landmarks", fmt.Sprint(d.Landmarks()), "[{2 2} {5 2} {6 3} {10 4}]")
	for term := range uint64(1000) {
		d.KeepLandmarks([]raftlog.Position{{Index: 20 + term, Term: 5 + term}})
	}
	storetest.Equal(t, "count", len(d.Landmarks()), 256)
	storetest.Equal(t, "the newest", d.Landmarks()[255].Index, 1019)
}
