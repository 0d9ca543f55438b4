package upkeep

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestWhatOpensAndSettlesADispute(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1}, state.Member{ID: 2}, state.Member{ID: 3})
	d := disputes{replica: Replica{Store: disk.Store, Logger: slog.New(slog.DiscardHandler)}, withdraw: func() {}}
	ballot := func(index, hash, origin, build uint64) raftnode.StateHash {
		return raftnode.StateHash{Audit: raftnode.Audit{Index: index, Hash: hash}, Origin: origin, Build: build}
	}
	type hashes = map[uint64]raftnode.StateHash
	after := func(what string, index uint64, others hashes, disputed bool) {
		t.Helper()
		others[1] = ballot(index, 'a', 1, 1)
		d.weigh(&round{own: others[1]}, judge(others[1], others, []uint64{1, 2, 3}))
		storetest.Must(t, d.settleIfUnopposed())
		storetest.Equal(t, "in dispute after "+what, disk.Disputed(), disputed)
		storetest.Equal(t, "saved after "+what, disk.Identity().Dispute != nil, disputed)
	}
	after("no other ballot", 7, hashes{}, false)
	after("a learner that differs", 7, hashes{4: ballot(7, 'b', 4, 1)}, false)
	after("another build that differs from most", 7, hashes{2: ballot(7, 'b', 2, 2), 3: ballot(7, 'a', 3, 1)}, false)
	late := hashes{2: ballot(7, 'b', 2, 1), 3: ballot(6, 'a', 3, 1)}
	after("a difference while a ballot is awaited", 7, late, false)
	d.since = time.Now().Add(-hashTimeout)
	after("a ballot that does not come", 7, late, true)
	after("a verdict from before", 6, hashes{3: ballot(6, 'a', 3, 1)}, true)
	after("the other side's silence", 8, hashes{3: ballot(8, 'a', 1, 1)}, true)
	after("a verdict", 9, hashes{3: ballot(9, 'a', 3, 1)}, false)
	after("a difference while the third is down", 10, hashes{2: ballot(10, 'b', 2, 1)}, true)
	after("a verdict of mixed builds", 11, hashes{2: ballot(11, 'a', 2, 2)}, false)
	after("another build that differs", 12, hashes{2: ballot(12, 'b', 2, 2)}, true)
	after("a verdict", 13, hashes{3: ballot(13, 'a', 3, 1)}, false)
	after("a difference from most, among mixed builds", 14, hashes{2: ballot(14, 'b', 2, 1), 3: ballot(14, 'b', 3, 2)}, true)
	after("a verdict", 15, hashes{3: ballot(15, 'a', 3, 1)}, false)
	storetest.Equal(t, "the last dispute that it came through", disk.Identity().Cleared, uint64(14))
	after("another build that differs from it and its copy", 16, hashes{2: ballot(16, 'b', 2, 2), 3: ballot(16, 'a', 1, 1)}, true)
}

func TestFileFromBeforeTheOtherSideJoinedSettlesNoDispute(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	d := disputes{replica: Replica{Store: disk.Store, Logger: slog.New(slog.DiscardHandler)}}
	storetest.Must(t, disk.NoteDispute(disk.Applier.Applied()+2, []uint64{2}))
	storetest.Must(t, d.settleIfUnopposed())
	storetest.Equal(t, "in dispute", disk.Disputed(), true)
}

func TestBallotThatCameSinceTheLastComparisonKeepsADisputeOpen(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1}, state.Member{ID: 2})
	own := raftnode.StateHash{Audit: raftnode.Audit{Index: disk.Applier.Applied(), Hash: 'a'}}
	hashes := map[uint64]raftnode.StateHash{1: own}
	a := NewAudit(
		Replica{Store: disk.Store, Leading: func() bool { return false }, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()},
		AuditOptions{
			AnyDisputed: disk.Disputed,
			Cleared:     func() uint64 { return 0 },
			StateHashes: func(raftnode.StateHash) (map[uint64]raftnode.StateHash, []uint64) { return hashes, []uint64{1, 2} },
		})
	storetest.Must(t, disk.NoteDispute(own.Index, []uint64{3}))
	a.compare(&round{own: own})
	hashes[2] = raftnode.StateHash{Audit: raftnode.Audit{Index: own.Index, Hash: 'b'}}
	storetest.Must(t, a.Tend(t.Context()))
	storetest.Equal(t, "in dispute", disk.Disputed(), true)
	delete(hashes, 2)
	storetest.Must(t, a.Tend(t.Context()))
	storetest.Equal(t, "in dispute with nobody against it", disk.Disputed(), false)
}
