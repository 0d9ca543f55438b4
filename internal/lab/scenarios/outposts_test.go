//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/node/datadir"
)

func (s *stage) awaitIdentity(n *node, holds func(datadir.Identity) bool) {
	s.t.Helper()
	s.eventually("the identity of "+n.Name, func() error {
		id, err := datadir.Disk(filepath.Join(n.DataDir, "replica")).Identity()
		if err == nil && !holds(id) {
			err = fmt.Errorf("it is %+v", id)
		}
		return err
	})
}

// staysUncontestedFor requires a node to go on answering. A busy machine may make it refuse
// a read, so it is the log that tells of a contest, however short: a replica opens its disk again for one.
func (s *stage) staysUncontestedFor(d time.Duration, n *node) {
	s.t.Helper()
	s.throughout(d, func() error {
		s.expect("saved", "yes", n)
		if strings.Contains(n.Log(), "has data that this one lacks") {
			return errors.New(n.Name + " was contested")
		}
		return nil
	})
}

// addOutpost returns a read replica that has a saved key, and has met its voters.
func (s *stage) addOutpost() *node {
	s.t.Helper()
	s.put(s.Node(0), "saved", "yes")
	reader, err := s.AddReadReplica()
	s.must(err)
	s.awaitMetric(reader, installs, 1)
	s.expect("saved", "yes", reader)
	s.awaitIdentity(reader, func(id datadir.Identity) bool { return !id.Met.At.IsZero() })
	s.awaitLog(reader, "enrolled")
	return reader
}

func (s *stage) wipe(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		s.must(n.Wipe())
	}
}

// The founders cannot reach each other until they have heard it, so no race decides.
//
// Promises: join-4.
func TestWipedFoundersThatHearAReadReplicaFoundOnlyFromData(t *testing.T) {
	s := start(t, 3)
	founders, reader := s.Voters(), s.addOutpost()
	backup := s.saveBackup(founders[0])
	s.wipe(founders...)
	s.SetLinks(founders, founders, cluster.Link{Cut: cluster.Reset})
	s.run(founders...)
	for _, n := range founders {
		s.awaitLogNotService(n, "a read replica has the data")
	}
	reader.Pause() // its silence proves nothing
	s.Heal()
	for _, n := range founders {
		s.awaitLogNotService(n, "to start with no data")
	}

	reader.Resume()
	for _, n := range founders {
		s.restore(n, backup)
	}
	s.run(founders...)
	s.put(founders[0], "restored", "yes")
	s.expect("restored", "yes", reader)
	s.expect("saved", "yes", s.Nodes()...)
}

// Promises: join-4.
func TestEmptyClusterStopsAnsweringOnceItHearsAReadReplica(t *testing.T) {
	s := start(t, 3, defaultToken)
	founders, reader := s.Voters(), s.addOutpost()
	s.must(reader.Terminate(s.within(patience)))
	s.wipe(founders...)
	s.run(founders...)
	s.put(founders[0], "between", "yes") // nothing can tell this from a first start

	s.run(reader)
	for _, n := range founders {
		s.awaitLog(n, "refusing clients")
	}
	reader.Kill()
	s.serveNothing(founders...)
	for _, n := range founders { // the operator has chosen the new cluster
		s.must(n.Restart())
	}
	s.expect("between", "yes", founders...)
}

// Promises: join-4.
func TestReadReplicaStopsNoStoreWithAnotherToken(t *testing.T) {
	for name, tokens := range map[string][2]string{
		"only its own has one":   {"ours", "etcd-cluster"},
		"only the other has one": {"etcd-cluster", "theirs"},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1, "--initial-cluster-token="+tokens[0])
			voter, reader := s.Node(0), s.addOutpost()
			s.wipe(voter)
			s.runWith("--initial-cluster-token="+tokens[1], voter)
			s.put(voter, "saved", "yes")
			s.awaitLog(reader, "which it keeps to")
			s.staysUncontestedFor(longEnough, voter)
		})
	}
}

// The voter ran once without its volume, and a new read replica followed the empty store.
//
// Promises: join-4.
func TestReadReplicaStopsNoStoreThatWasThereBeforeItsOwn(t *testing.T) {
	s := start(t, 1)
	voter := s.Node(0)
	s.put(voter, "saved", "yes")
	s.runWith("--data-dir="+t.TempDir(), voter)
	reader := s.addOutpost()
	s.must(voter.Restart())
	s.awaitLog(reader, "which it keeps to")
	s.staysUncontestedFor(longEnough, voter)
}
