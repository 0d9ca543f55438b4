//go:build faults || external

package scenarios

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// reuse removes a member, whose machine then founds a store of its own under the same name and address.
func (s *stage) reuse(through, n *node) {
	s.t.Helper()
	s.dropMember(through, n)
	s.refound(n)
}

func (s *stage) refound(n *node) {
	s.t.Helper()
	s.Remove(n)
	s.wipe(n)
	s.runWith("--initial-cluster="+n.Name+"="+n.PeerURL, n)
	s.put(n, "saved", "yes")
}

// Promises: join-6.
func TestVoterThatMissedARemovalStopsNoStoreOnThatMachine(t *testing.T) {
	s := start(t, 4, defaultToken)
	reused, absent := s.Node(0), s.Node(3)
	s.put(absent, "first", "yes")
	s.must(absent.Terminate(s.within(patience)))
	s.reuse(s.Node(1), reused)

	s.run(absent)
	s.expect("first", "yes", absent)
	s.staysUncontestedFor(longEnough, reused)
}

// The removal may be in its log alone.
//
// Promises: join-6.
func TestVoterThatIsKilledAfterARemovalStopsNoStoreOnThatMachine(t *testing.T) {
	s := start(t, 2, defaultToken)
	left, reused := s.Node(0), s.Node(1)
	s.put(left, "first", "yes")
	s.must(left.Terminate(s.within(patience))) // which flushes both members to its file
	s.run(left)
	s.dropMember(left, reused)
	left.Kill()
	s.refound(reused)

	s.run(left)
	s.expect("first", "yes", left)
	s.staysUncontestedFor(longEnough, reused)
}

// Its disk is then just like that of a survivor of founders that were wiped.
func TestVoterThatMissedARemovalAndReturnsAloneStopsNoStoreOnThatMachine(t *testing.T) {
	s := start(t, 4, defaultToken)
	reused, absent := s.Node(0), s.Node(3)
	s.put(absent, "first", "yes")
	s.must(absent.Terminate(s.within(patience)))
	s.reuse(s.Node(1), reused)
	s.Node(1).Kill()
	s.Node(2).Kill()

	s.run(absent)
	var fault error
	if cluster.Poll(s.within(patience), func() error { return logged(reused, "refusing clients") }) == nil {
		fault = errors.New("a store on a machine that was removed from the other refuses clients")
	}
	knownbug.Fails(t, fault)
}

// The voter that is left waits for a majority, so it tells its membership and feeds nobody.
//
// Promises: join-6.
func TestReadReplicaThatMissedARemovalStopsNoStoreOnThatMachine(t *testing.T) {
	s := start(t, 2, defaultToken)
	left, reused, reader := s.Node(0), s.Node(1), s.addOutpost()
	s.must(reader.Terminate(s.within(patience)))
	s.reuse(left, reused)
	s.runWith(joinOnly, left)
	s.whole(left)
	added := s.addMember(respell("127.0.0.1"))
	s.run(added)
	s.whole(added)
	s.must(left.Terminate(s.within(patience)))
	added.Kill()
	s.runWith(joinOnly, left)
	s.awaitLatestLog(left, "waiting for a majority")

	s.run(reader)
	s.awaitLog(reader, "which it keeps to")
	s.staysUncontestedFor(longEnough, reused)
}
