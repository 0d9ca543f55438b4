package fleet_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/fleet"
	"github.com/swapline/swapline/internal/lab/record"
)

func says(text string) func(*record.Record) bool {
	return func(r *record.Record) bool {
		return slices.ContainsFunc(r.WrongExamples, func(example string) bool { return strings.Contains(example, text) })
	}
}

// failWithLastRead fails each comparison that held, and gives the key as it was last read.
func failWithLastRead() tamper {
	var last []*mvccpb.KeyValue
	return both(on(func(r *pb.RangeResponse) {
		if len(r.Kvs) == 1 {
			last = r.Kvs
		}
	}), on(func(r *pb.TxnResponse) {
		if r.Succeeded && last != nil {
			r.Succeeded, r.Responses[0].Response = false, &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: last}}
		}
	}))
}

func TestLiesToAnAPIServerAreCaught(t *testing.T) {
	const page = 3
	busy := fleet.Pace{Reads: 50, PrefixReads: 0.5, Writes: 150, Compare: true, Scans: 10, ScanKeys: data.Keys()}
	onEvent := func(change func(*mvccpb.Event)) tamper {
		return on(func(r *pb.WatchResponse) {
			for _, event := range r.Events {
				change(event)
			}
		})
	}
	onKeys := func(count int, change func(*pb.RangeResponse)) tamper {
		return on(func(r *pb.RangeResponse) {
			if len(r.Kvs) == count {
				change(r)
			}
		})
	}
	for name, lie := range map[string]struct {
		tamper tamper
		want   string
	}{
		"a stale comparison holds":    {on(func(r *pb.TxnResponse) { r.Succeeded = true }), "had moved on"},
		"no previous value":           {onEvent(func(e *mvccpb.Event) { e.PrevKv = nil }), "has no previous value"},
		"the wrong previous value":    {onEvent(func(e *mvccpb.Event) { e.PrevKv = e.Kv }), "has the previous value of"},
		"a damaged previous value":    {onEvent(func(e *mvccpb.Event) { e.PrevKv.Value[60] ^= 1 }), "nobody wrote"},
		"a page out of order":         {onKeys(page, func(r *pb.RangeResponse) { slices.Reverse(r.Kvs) }), "in place of"},
		"a list that ends early":      {onKeys(page, func(r *pb.RangeResponse) { r.More = false }), "more: false"},
		"a page of an older state":    {replayFirst(page, true), "but was written at"},
		"a prefix with a key missing": {onKeys(data.KeysPerGroup, func(r *pb.RangeResponse) { r.Kvs = r.Kvs[1:] }), "a range of 2 keys returned 1"},
		"a stale prefix":              {replayFirst(data.KeysPerGroup, false), "could not be older than"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playAt(t, busy, 0, fleet.Config{Connections: 2, Observers: 1, Page: page}, lie.tamper, says(lie.want))
		})
	}
	t.Run("a sound comparison fails", func(t *testing.T) {
		t.Parallel()
		config := fleet.Config{Data: dataset.Dataset{Groups: 2, KeysPerGroup: 1}, Connections: 2, Observers: 1}
		deaf := on(func(r *pb.WatchResponse) { r.WatchId = 999 })
		playAt(t, fleet.Pace{Reads: 40, Writes: 4, Compare: true}, 0, config, both(deaf, failWithLastRead()), says("the key was at it"))
	})
}

// A proxy also watches groups that another shard writes to, and must learn at the end what it was owed.
func TestEventsWithheldFromSharedWatchesAreMissed(t *testing.T) {
	t.Parallel()
	const ownWatches = 5 // four groups, and the broadcast key
	config := fleet.Config{Data: dataset.Dataset{Groups: 8, KeysPerGroup: 2, SmallGroups: 2}, Connections: 2, SharedWatches: 4}
	withhold := on(func(r *pb.WatchResponse) {
		if r.WatchId > ownWatches {
			r.WatchId = 999
		}
	})
	f := playAt(t, fleet.Pace{Writes: 100, SmallWrites: 100}, 0, config, withhold, func(r *record.Record) bool {
		return r.Sum(record.Whole, record.Event).Count > 100
	})
	r, err := f.Stop(t.Context())
	if want := config.SharedWatches * config.Data.KeysPerGroup; err != nil || r.Wrong != want || !says("skipped the write")(r) {
		t.Errorf("want %d skipped writes: %v, %+v", want, err, r)
	}
}

func TestALeaseThatLapsesEarlyIsLost(t *testing.T) {
	t.Parallel()
	oneFewer := on(func(r *pb.RangeResponse) {
		if len(r.Kvs) == 0 {
			r.Count--
		}
	})
	playAt(t, fleet.Pace{}, 0, fleet.Config{Lapse: 0.5, LeaseTTL: 5 * time.Second}, oneFewer, func(r *record.Record) bool { return r.LeasesLost > 0 })
}
