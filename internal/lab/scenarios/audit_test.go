//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	auditOften = "--corrupt-check-time=1s"

	audits           = "swapline_audits_total"
	auditsDropped    = "swapline_audits_dropped_total"
	differingMembers = "swapline_audit_differing_members"
)

// tamper stops a replica, and changes a key as a bug might: with good checksums, and at the same index.
func (s *stage) tamper(n *node, key, value string) {
	s.t.Helper()
	s.tamperWith(n, &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
}

func (s *stage) tamperWith(n *node, request proto.Message) {
	s.t.Helper()
	if n.Running() {
		s.awaitApplied(n) // or an earlier write would be applied over the change
	}
	s.must(n.Terminate(s.within(patience)))
	file, err := backend.Open(backend.Options{
		Dir: liveDisk(n).State(), Quota: 1 << 30, Sweep: state.Sweep, Fail: func(err error) { s.t.Error(err) },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	s.must(err)
	command, err := state.Internal(request)
	s.must(err)
	batch := file.Begin()
	_, err = state.Apply(batch, batch.Mark().Index, batch.Mark().Term, command, false, new(state.Effects))
	batch.Publish()
	s.must(errors.Join(err, file.Close()))
}

// keepTheirDisks requires that the nodes sit through several audits, and that none sets its disk aside.
func (s *stage) keepTheirDisks(nodes ...*node) {
	s.t.Helper()
	s.throughout(longEnough, func() error {
		for _, n := range nodes {
			if strings.Contains(n.Log(), "cannot be trusted") {
				return fmt.Errorf("%s set its disk aside", n.Name)
			}
		}
		return nil
	})
}

// Promises: audit-1.
func TestOutvotedReplicaIsReplacedItsDiskKeptAndNobodyStopped(t *testing.T) {
	s := start(t, 3, auditOften)
	witness := s.Node(0)
	s.put(witness, "key", "right")
	// The second can be outvoted only if the first, with its received file, is a witness again.
	for _, wrong := range s.Others(witness) {
		s.expect("key", "right", wrong)
		oldID := s.whole(wrong)
		s.tamper(wrong, "key", "wrong")
		s.run(wrong)
		s.eventually("it rejoins as a new voter", func() error {
			if _, err := s.tryPut(witness, &pb.PutRequest{Key: []byte("other")}); errors.Is(err, rpctypes.ErrGRPCCorrupt) {
				t.Fatal("the sound majority refused a write:", err)
			}
			if status := s.status(wrong); status.Header.MemberId == oldID || status.IsLearner {
				return errors.New("it has not")
			}
			return nil
		})
		s.whole(wrong)
		s.expect("key", "right", wrong)
		s.awaitLog(wrong, "the majority's")
		s.awaitLog(witness, fmt.Sprintf(`differs from this one's" member=%x`, oldID))
		s.awaitMetric(wrong, "swapline_kept_directories", 1)
		if kept, _ := filepath.Glob(filepath.Join(wrong.DataDir, "kept", "*", "state", "*.db")); len(kept) != 1 {
			t.Errorf("it has kept %q, want the file that was outvoted", kept)
		}
		s.awaitMetric(wrong, audits, 2)
	}
	if s.metric(witness, "swapline_audit_mismatches_total") < 2 {
		t.Error("the witness has not counted both")
	}
}

// Promises: audit-2.
func TestCopyOfAWrongFileDoesNotOutvoteTheRightOne(t *testing.T) {
	s, right := startDisputeWithACopy(t)
	wrong := s.Node(1)
	s.awaitMetric(right, differingMembers, 2)
	s.awaitMetric(wrong, differingMembers, 1)
	s.keepTheirDisks(right)
	s.disputed(s.Nodes()...)
	if got := s.stored(right, "key"); got != "right" {
		t.Errorf("the right replica has %q", got)
	}
}

// Promises: audit-7.
func TestTwoThatDifferSaySoWhileTheThirdIsDown(t *testing.T) {
	s, right, wrong, down, _ := startDisputeWithOneDown(t)
	for _, n := range []*node{right, wrong} {
		s.awaitLog(n, "another replica's state differs")
		s.awaitMetric(n, differingMembers, 1)
		s.awaitLog(n, "an audit was dropped")
		s.awaitMetric(n, auditsDropped, 1)
	}
	s.keepTheirDisks(right, wrong)

	s.run(down)
	s.awaitLog(wrong, "the majority's")
	s.eventually("the alert ends", func() error {
		if s.metric(right, differingMembers) != 0 {
			return errors.New("a member still differs")
		}
		return nil
	})
	s.expect("key", "right", s.Nodes()...)
}

func TestReadReplicaThatDiffersTakesANewFile(t *testing.T) {
	s := start(t, 1, auditOften)
	s.put(s.Node(0), "key", "right")
	reader, err := s.AddReadReplica()
	s.must(err)
	s.awaitMetric(reader, audits, 1)
	s.tamper(reader, "key", "wrong")
	s.run(reader)
	s.awaitLog(reader, "the majority's")
	s.expect("key", "right", reader)
	s.keepTheirDisks(s.Node(0))
}
