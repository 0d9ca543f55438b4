//go:build external

package scenarios

import (
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Read replicas are upgraded first. At first only the leader, which is asked last, has a long log.
//
// Promises: restore-10.
func TestArchiveFetchesFromVotersOfTheFourthReleaseWhileOneHasTheEntries(t *testing.T) {
	m := layOutBuilds(t, clustertest.FourthRelease(t), 2)
	leader, follower := m.Node(0), m.Node(1)
	m.run(leader)
	m.must(follower.StartWith(shortLog, nil))
	m.whole(leader, follower)
	m.lead(leader)
	m.builds.Store(2, m.current)
	reader, err := m.AddReadReplica()
	m.must(err)
	a := archiving{stage: m.stage, dir: filepath.Join(t.ArtifactDir(), "archive"), reader: reader}
	miss := func(prefix string, wantedEras int, trimming ...*node) {
		t.Helper()
		a.must(reader.Wipe())
		missed := a.metric(leader, appliedEntries) + keptEntries // well past what the archive has
		a.fill(leader, prefix, 1000, 100)
		a.flushed(leader)
		a.flushed(follower)
		for _, n := range trimming {
			a.awaitMetric(n, firstInLog, missed)
		}
		a.must(reader.StartWith([]string{"--archive", a.dir}, nil))
		last := a.put(leader, "saved", prefix)
		if spans := a.archived(last); len(spans) != wantedEras {
			t.Fatalf("after %s, the archive has %+v, want %d eras", prefix, spans, wantedEras)
		}
		a.restored(last)
	}
	miss("before the archive/", 1, follower)
	miss("in the leader's log/", 1, follower)
	a.must(leader.Terminate(a.within(patience)))
	a.must(leader.StartWith(shortLog, nil))
	a.whole(leader, follower)
	miss("in no log/", 2, leader, follower)
}
