//go:build external && faults

package scenarios

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Before version 4, a long entry applied whole. If it became a job here, the put after it would be refused,
// and so lost.
// From version 4 it is a job, which the stop may leave unfinished.
//
// Promises: upgrade-3.
func TestFullStopKeepsTheWriteAfterALongEntry(t *testing.T) {
	forOlderReleases(t, 3, []string{auditOften}, func(m *mixed, _ string) {
		writer, followers := m.roles()
		behind := followers[0]
		m.putMany(writer, 20_000, func(i int64) *pb.PutRequest { return &pb.PutRequest{Key: crowdKey(i)} })
		m.converged(m.Nodes()...)
		behind.Kill()
		m.must(endings["deletion"](m.within(patience), writer))
		m.put(writer, "saved", "after the deletion")

		m.upgradeTogether(m.Nodes()...)
		m.expect("saved", "after the deletion", m.Nodes()...)
		m.expectCrowd(0, m.Nodes()...)
		m.awaitMetric(writer, audits, 1)
		m.neverDiffered(m.Nodes()...)
		m.neverDoubted(m.Nodes()...)
	})
}

// Its steps are not proposed below version 5, so the raise must not wait for it.
//
// Promises: upgrade-3.
func TestFullStopInTheMiddleOfAJobFinishesIt(t *testing.T) {
	m := startBuild(t, clustertest.FourthRelease(t), 1)
	n := m.Node(0)
	m.fillCrowd(n, 100_000, 0)
	before := m.metric(n, appliedEntries)
	ended := make(chan error, 1)
	go func() { ended <- endings["deletion"](m.within(patience), n) }()
	for m.metric(n, appliedEntries) < before+3 { // the job's entry, and some of its steps
		if len(ended) > 0 {
			t.Fatal("the deletion ended with ", <-ended)
		}
	}
	m.upgradeTogether(n)
	t.Log("the deletion ended with ", <-ended)
	m.put(n, "saved", "after the job")
	m.expectCrowd(0, n)
	m.awaitVersion(compat.Newest, n)
}
