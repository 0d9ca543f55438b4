package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

// After a partition, a peer's report can arrive before the news that it leads.
func TestAPeerIsNoHelperOnceItIsKnownToLead(t *testing.T) {
	r := newRig(t)
	r.reporter.hear(2, report{Fit: true, Vitals: health.Vitals{Following: true}})
	r.reporter.hear(3, report{Fit: true, Vitals: health.Vitals{Following: true}})
	storetest.Equal(t, "helpers while no leader is known", len(r.Health.Helpers(0)), 2)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	for start := range 2 {
		first, _ := r.fetcher.pickDonor(uint64(start), 0)
		storetest.Equal(t, "first donor", first.Member, 3)
		second, _ := r.fetcher.pickDonor(uint64(start), 1)
		storetest.Equal(t, "second donor", second.Member, 2)
	}
}

func TestAFetchWaitsForAFollowerToReport(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	r.reporter.hear(2, report{Fit: true, Vitals: health.Vitals{Following: true}})
	pauses := 0
	r.fetcher.awaitHelper(func() bool {
		if pauses++; pauses == 2 {
			r.reporter.hear(3, report{Fit: true, Vitals: health.Vitals{Following: true}})
		}
		return true
	})
	storetest.Equal(t, "pauses until a follower reports", pauses, 2)
}

func TestAFetchSettlesForTheLeader(t *testing.T) {
	r := newRig(t)
	r.hear(raftpb.MsgHeartbeat, 2, 2, &raftpb.Message{})
	pauses := 0
	r.fetcher.awaitHelper(func() bool { pauses++; return true })
	storetest.Equal(t, "pauses", pauses, helperPauses)
	donor, _ := r.fetcher.pickDonor(0, 0)
	storetest.Equal(t, "donor", donor.Member, 2)
}

func TestTheDonorIsAHelperOnlyIfThereIsNoOther(t *testing.T) {
	r := newRig(t)
	r.reporter.hear(2, report{Fit: true, Vitals: health.Vitals{Following: true}})
	r.Health.SetDonor(2)
	storetest.Equal(t, "the only helper", r.Health.Helpers(0)[0].Member, 2)
	r.reporter.hear(3, report{Fit: true, Vitals: health.Vitals{Following: true}})
	storetest.Equal(t, "helpers", len(r.Health.Helpers(0)), 1)
	storetest.Equal(t, "the other helper", r.Health.Helpers(0)[0].Member, 3)
	r.Health.SetDonor(0)
	storetest.Equal(t, "helpers after the transfer", len(r.Health.Helpers(0)), 2)
}
