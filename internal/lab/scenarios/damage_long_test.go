//go:build faults

package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/storage/vfs/fault"
)

func startWithCrashPoints(t *testing.T, size int) *stage {
	s := layOut(t, cluster.Options{Size: size, Command: []string{clustertest.Binary(t, "-tags=crashpoints"), "serve"}})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	return s
}

// runUnchecked starts a stopped node, and holds up the check of its file until pass is called.
func (s *stage) runUnchecked(n *node) (pass func()) {
	s.t.Helper()
	disk, err := fault.NewDisk(s.t.TempDir(), n.DataDir)
	s.must(err)
	s.must(disk.Set(fault.Plan{Rules: []fault.Rule{{Step: "open.check", Action: fault.Stall}}}))
	s.must(n.StartWith(nil, []string{disk.Env()}))
	s.t.Cleanup(n.Kill) // before its control directory goes
	return func() { s.must(disk.Set(fault.Plan{})) }
}

func TestUncheckedFileIsNeitherReadNorAppliedTo(t *testing.T) {
	s := startWithCrashPoints(t, 3)
	n, other := s.Node(0), s.Node(1)
	id, loss := s.whole(n), s.prepareLostWrite(n)
	s.lead(other)
	s.converged(s.Nodes()...)
	s.must(errors.Join(n.Terminate(s.within(patience)), loss.happen()))
	pass := s.runUnchecked(n)

	// Its file is at the newest index, so only the check keeps it from answering.
	neverOld := func() error {
		for _, serializable := range []bool{false, true} {
			if value, err := s.tryGet(n, "saved", serializable); err == nil && value != "new value" {
				return fmt.Errorf("a read gave %q (serializable: %v)", value, serializable)
			}
		}
		return nil
	}
	s.throughout(time.Second, neverOld)
	s.expect("saved", "new value", n)

	// With the leader gone, the third voter needs its vote and its log.
	other.Kill()
	s.put(s.Node(2), "elected", "yes")
	var guarded *pb.TxnResponse
	s.eventually("a guarded put", func() (err error) {
		guarded, err = pb.NewKVClient(n.Conn()).Txn(s.within(requestTimeout), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("saved"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("old value")}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("saved"), Value: []byte("wrong")}}}},
		})
		return err
	})
	if guarded.Succeeded {
		t.Error("a comparison found the value that the lost write had replaced")
	}
	s.run(other)
	s.whole(other)

	pass()
	s.eventually("it rejoins", func() error {
		s.must(neverOld())
		if s.whole(n) == id {
			return errors.New("it has its old ID")
		}
		return nil
	})
	s.expect("saved", "new value", s.Nodes()...)
	s.converged(s.Nodes()...)
}

func TestClusterThatStartsUncheckedRefusesInTimeAndAgesNoLease(t *testing.T) {
	s := startWithCrashPoints(t, 3)
	const id, ttl = 1, 2
	s.grant(s.Node(0), id, ttl)
	s.keepAlive(id, s.Nodes()...)
	s.KillAll()
	passes := map[*node]func(){}
	for _, n := range s.Nodes() {
		passes[n] = s.runUnchecked(n)
	}
	for _, n := range s.Nodes() {
		s.awaitMetric(n, "etcd_server_has_leader", 1)
	}
	s.throughout(3*ttl*time.Second, func() error {
		for _, n := range s.Nodes() {
			for _, serializable := range []bool{false, true} {
				if value, err := s.tryGet(n, leaseKey(id), serializable); status.Code(err) != codes.Unavailable {
					return fmt.Errorf("%s gave %q and the code %v; want a refusal", n.Name, value, status.Code(err))
				}
			}
		}
		return nil
	})

	// One checked file is enough, even if it is not the leader's.
	first := s.Node(0)
	if s.metric(first, "etcd_server_is_leader") == 1 {
		first = s.Node(1)
	}
	passes[first]()
	held := func() error { s.expect(leaseKey(id), "held", s.Nodes()...); return nil }
	s.throughout(4*ttl*time.Second, held)
	for _, n := range s.Nodes() {
		s.put(n, "through", n.Name)
		passes[n]()
	}
	s.whole(s.Nodes()...)
	s.must(held())
}
