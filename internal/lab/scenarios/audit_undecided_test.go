//go:build faults || external

package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const inDispute = "swapline_audit_disputed"

// disputed waits until the nodes are in dispute, and requires that they answer no read.
func (s *stage) disputed(nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		s.awaitMetric(n, inDispute, 1)
	}
	for _, n := range nodes {
		for _, serializable := range []bool{false, true} {
			if got, err := s.tryGet(n, "key", serializable); err == nil {
				s.t.Fatalf("%s answered a read with %q, though nothing says that its state is right", n.Name, got)
			}
		}
	}
}

// stored stops a replica, and returns the value in its file.
func (s *stage) stored(n *node, key string) string {
	s.t.Helper()
	s.must(n.Terminate(s.within(patience)))
	path, err := backend.NewestFile(liveDisk(n).State())
	s.must(err)
	file, err := backend.OpenFile(path)
	s.must(err)
	defer func() { s.must(file.Close()) }()
	reply, err := state.Query(s.t.Context(), file, state.Server, &pb.RangeRequest{Key: []byte(key)})
	s.must(err)
	return string(reply.(*pb.RangeResponse).Kvs[0].Value)
}

// Neither of the two can know that it is the right one.
//
// Promises: audit-3.
func TestReplicaThatDiffersWithoutAVerdictGivesNoWrongAnswer(t *testing.T) {
	s := start(t, 3, auditOften)
	right, wrong, down := s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.expect("key", "right", wrong, down)
	s.tamper(wrong, "key", "wrong")
	watch := s.watch(right, &pb.WatchCreateRequest{Key: []byte("key")})
	down.Kill()
	s.run(wrong)
	s.disputed(right, wrong)
	if _, err := s.tryPut(wrong, &pb.PutRequest{Key: []byte("key"), Value: []byte("new"), PrevKv: true}); err == nil {
		t.Fatal("a write was answered")
	}
	var ended error
	for ended == nil {
		_, ended = watch.Recv()
	}
	if status.Code(ended) != codes.Unavailable {
		t.Fatal("the watch was not sent elsewhere:", ended)
	}

	// From here on, only the dispute calls for audits.
	s.KillAll()
	for _, n := range []*node{right, wrong} {
		s.startWith(n, "--corrupt-check-time=1h")
	}
	s.roles()
	s.disputed(right, wrong)
	s.startWith(down, "--corrupt-check-time=1h")
	s.awaitLog(wrong, "the majority's")
	s.awaitLog(right, "no longer in dispute")
	s.expect("key", "right", s.Nodes()...)
}

// Two voters agree, but one has a copy of the other's file.
//
// Promises: audit-3.
func TestDisputeEndsNoLeaseAndIsSettledByEmptyingADisk(t *testing.T) {
	s := start(t, 3)
	right, copied, wrong := s.Node(0), s.Node(1), s.Node(2)
	s.put(right, "key", "right")
	s.eventually("one voter takes the other's file", func() error {
		s.lead(wrong) // a follower is the first choice of donor
		s.must(copied.Wipe())
		s.run(copied)
		s.whole(copied)
		if id, err := liveDisk(copied).Identity(); err != nil || id.Received.Origin != s.whole(right) {
			return errors.Join(err, errors.New("it has another's"))
		}
		return nil
	})
	reader, err := s.AddReadReplica()
	s.must(err)
	s.awaitMetric(reader, installs, 1)
	s.expect("key", "right", reader)
	const lease, ttl = 1, 5
	s.grant(right, lease, ttl)
	s.keepAlive(lease, right, copied)
	s.expect("key", "right", wrong)
	s.tamper(wrong, "key", "wrong")
	for _, n := range []*node{right, copied} {
		s.must(n.Terminate(s.within(patience)))
	}
	for _, n := range s.Voters() {
		s.startWith(n, auditOften)
	}
	s.disputed(s.Voters()...)
	s.throughout((ttl+1)*time.Second, func() error {
		if got, err := s.tryGet(reader, "key", false); err == nil {
			return fmt.Errorf("the read replica answered with %q", got)
		}
		return nil
	})

	s.concede(wrong)
	s.expect("key", "right", s.Nodes()...)
	s.expect(leaseKey(lease), "held", right)
}
