//go:build faults || external

package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Two voters have no majority without the wrong one, so emptying its disk is no way out.
//
// Promises: audit-3.
func TestDisputeIsSettledByRemovingTheWrongVoter(t *testing.T) {
	s := start(t, 2, auditOften)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	s.expect("key", "right", wrong)
	id := s.whole(wrong)
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.disputed(right, wrong)
	s.removeID(right, id)
	s.expect("key", "right", right)
	s.put(right, "key", "later")
}

func TestStrangerRemovesNobodyInADispute(t *testing.T) {
	s := start(t, 2, auditOften)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	s.expect("key", "right", wrong)
	id := s.whole(right)
	s.enableRootLogin(wrong)
	s.rootToken(wrong)
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.disputed(right, wrong)
	for _, n := range s.Nodes() {
		_, err := pb.NewClusterClient(n.Conn()).MemberRemove(s.within(patience), &pb.MemberRemoveRequest{ID: id})
		if !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
			t.Errorf("a removal through %s with no login gave %v", n.Name, err)
		}
	}
}

// startDisputeWithALaggard has two voters in dispute, and a third that waits for a file.
func startDisputeWithALaggard(t *testing.T) (s *stage, right, wrong *node) {
	s = start(t, 3, append([]string{auditOften}, shortLog...)...)
	right, wrong, laggard := s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.expectApplied("key", "right", wrong, laggard)
	laggard.Kill()
	s.fill(right, "bulk/", 64, 1<<16) // several segments, since a restart finds all of the oldest that is left
	s.lag(laggard)
	s.Heal()
	for _, n := range []*node{right, wrong} {
		s.eventually(n.Name+" lets go of its first segment", func() error {
			if _, err := os.Stat(filepath.Join(liveDisk(n).Log(), "000000000001.log")); !errors.Is(err, os.ErrNotExist) {
				return errors.Join(err, errors.New("it has not"))
			}
			return nil
		})
	}
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.disputed(right, wrong)
	s.run(laggard)
	s.awaitLog(laggard, "fetching a file failed")
	s.disputed(right, wrong)
	return s, right, wrong
}

// The emptied voter's replacement needs the laggard's log, which needs a file from the one in dispute.
//
// Promises: audit-3.
func TestDisputeIsSettledByEmptyingADiskWhileTheThirdVoterNeedsAFile(t *testing.T) {
	s, _, wrong := startDisputeWithALaggard(t)
	s.concede(wrong)
	s.expect("key", "right", s.Nodes()...)
	s.whole(s.Nodes()...)
}

// Read replicas are compared only with a verdict, and the operator's choice is none.
func TestReadReplicaOfTheWrongSideIsFoundOutOnceADisputeIsSettled(t *testing.T) {
	s := start(t, 2)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	reader, err := s.AddReadReplica(right)
	s.must(err)
	s.awaitLog(reader, "caught up and serving")
	s.expect("key", "right", wrong)
	id := s.whole(wrong)
	s.tamper(reader, "key", "wrong")
	s.run(reader)
	s.tamper(wrong, "key", "wrong")
	s.must(right.Terminate(s.within(patience)))
	for _, n := range s.Voters() {
		s.startWith(n, auditOften)
	}
	s.disputed(right, wrong)

	// From here on, only the dispute calls for audits.
	s.must(right.Terminate(s.within(patience)))
	s.startWith(right, "--corrupt-check-time=1h")
	s.removeID(right, id)
	s.awaitLog(reader, "the majority's")
	s.expect("key", "right", reader)
}
