package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Each test here tells a failure that etcd has had.

// throughUpkeep runs check on n after each thing that can happen to its file,
// and on another replica that has been sent the file.
func throughUpkeep(n *node, check func(*node)) {
	for _, step := range []func(){func() {}, n.flush, n.restart, n.flush, n.defragment, n.restart} {
		step()
		check(n)
		receiver := newNode(n.t)
		receiver.installFrom(n)
		check(receiver)
		receiver.awaitSweep()
		check(receiver)
	}
}

// etcd#14648, #13205: caches built from the old file outlived an install.
func TestNothingDerivedSurvivesASwap(t *testing.T) {
	leader, lagging := newNode(t), newNode(t)
	leader.enableAuth()
	leader.addUser("alice", readWrite("a", "b"))
	leader.addUser("bob", readWrite("a", "b"))
	leader.do(&pb.LeaseGrantRequest{ID: 1, TTL: 9}, putLeased("a1", 1))
	alice, bob := leader.login("alice"), leader.login("bob")
	lagging.installFrom(leader)
	for _, c := range []Credential{alice, bob} {
		lagging.check(lagging.queryError(c, keys("a1", ""))) // warms whatever there is
	}

	leader.do(
		&pb.AuthRoleRevokePermissionRequest{Role: "alice", Key: []byte("a"), RangeEnd: []byte("b")},
		&pb.AuthRoleGrantPermissionRequest{Name: "alice", Perm: readWrite("x", "y")},
		&pb.AuthUserDeleteRequest{Name: "bob"},
		&pb.LeaseRevokeRequest{ID: 1}, &pb.LeaseGrantRequest{ID: 2, TTL: 9}, putLeased("x1", 2),
		raise(pb.AlarmType_NOSPACE))
	leader.check(leader.change(MemberChange{Kind: MemberAdd, Member: Member{ID: 2}}).Err)
	lagging.installFrom(leader)

	wantError(t, lagging.queryError(alice, keys("a1", "")), rpctypes.ErrGRPCPermissionDenied)
	wantError(t, lagging.queryError(bob, keys("a1", "")), rpctypes.ErrGRPCInvalidAuthToken)
	same(t, "members", len(read(lagging, Members)), 2)
	for _, step := range []struct {
		req  proto.Message
		want error
	}{
		{put("x2", ""), rpctypes.ErrGRPCNoSpace},
		{del("a", "b"), rpctypes.ErrGRPCPermissionDenied},
		{&pb.LeaseRevokeRequest{ID: 1}, rpctypes.ErrGRPCLeaseNotFound},
		{&pb.LeaseRevokeRequest{ID: 2}, nil},
	} {
		wantError(t, leader.try(alice, step.req).Err, step.want)
		wantError(t, lagging.try(alice, step.req).Err, step.want)
	}
	same(t, "keys left", lagging.get(keys("\x00", "\x00")).Count, 0)
	same(t, "hash", lagging.hash(), leader.hash())
}

// Two histories reach the same index and auth revision with opposite rights, as
// a cluster and its restored backup can. One token is good in both.
func TestRightsFollowTheFileAndNotItsCounters(t *testing.T) {
	one, other := newNode(t), newNode(t)
	one.enableAuth()
	one.addUser("alice")
	alice := one.login("alice")
	other.installFrom(one)
	one.do(&pb.AuthRoleGrantPermissionRequest{Name: "alice", Perm: readWrite("a", "")})
	other.do(&pb.AuthRoleGrantPermissionRequest{Name: "alice", Perm: readWrite("b", "")})

	one.check(one.queryError(alice, keys("a", "")))
	one.installFrom(other)
	wantError(t, one.queryError(alice, keys("a", "")), rpctypes.ErrGRPCPermissionDenied)
	one.check(one.queryError(alice, keys("b", "")))
}

// etcd#13766, #14733, #14419: the applied index and an entry's effects reached
// the file apart. Here a replica is restarted from the file as it is after every
// entry, in the middle of a batch too, and replays the log from the file's index.
func TestFileHoldsExactlyTheEntriesUpToItsIndex(t *testing.T) {
	n := newNode(t)
	log := []Command{
		n.command(Server, put("counter", "")), nil, n.command(Server, put("counter", "")),
		n.command(Server, &pb.LeaseGrantRequest{TTL: 5}), n.command(Server, &pb.LeaseGrantRequest{ID: 1, TTL: 5}),
		n.command(Server, txn(put("counter", ""), putLeased("k", 404))), n.command(Server, putLeased("k", 1)),
		n.command(Server, &pb.AlarmRequest{}), oldRenewal([]int64{1}), Expire([]LeaseStamp{{1, 10}}),
		ChangeMembers(Server, MemberChange{Kind: MemberAdd, Member: Member{ID: 2}}),
		n.command(Server, &pb.AuthRoleAddRequest{Name: "r"}), n.command(Server, compact(3)),
		{1}, n.command(Server, raise(pb.AlarmType_NOSPACE)),
	}
	var copies []*node
	for _, cmd := range log {
		before, b := n.mark(), n.Begin()
		_, err := Apply(b, before.Index+1, 1, cmd, false, &Effects{})
		n.check(err)
		for _, want := range []uint64{before.Index, before.Index + 1} {
			survivor := newNode(t)
			survivor.installFrom(n)
			survivor.restart()
			same(t, "index in the file", survivor.mark().Index, want)
			if copies = append(copies, survivor); want == before.Index {
				b.Publish()
			}
		}
	}
	same(t, "revision", n.mark().Revision, 5)
	for _, survivor := range copies {
		for _, cmd := range log[survivor.mark().Index-1:] {
			survivor.applyCommand(cmd, false)
		}
		same(t, "hash after replay", survivor.hash(), n.hash())
	}
}

// etcd#17780: the revision was taken from the newest row, which compaction removed.
func TestRevisionAndFloorNeverFall(t *testing.T) {
	n := newNodeSweeping(t, crawlingSweep)
	for i := range 8 {
		n.do(put(fmt.Sprint("k", i), "v"))
	}
	last := n.do(del("k", "l")).Revision
	index := n.do(compact(last)).Index
	throughUpkeep(n, func(n *node) {
		same(t, "mark", n.mark(), backend.Mark{Index: index, Term: 1, Revision: last, Floor: last})
		wantError(t, n.queryError(Server, &pb.RangeRequest{Key: []byte("k0"), Revision: last - 1}), rpctypes.ErrGRPCCompacted)
	})
	same(t, "next revision", n.do(put("k0", "")).Revision, last+1)
}

// etcd#18089, #19179: compacting at a deletion hid it from a watch that starts there.
func TestDeletionAtTheFloorIsStillReplayed(t *testing.T) {
	n := newNode(t)
	at := n.do(put("k", "v"), del("k", "")).Revision
	n.do(compact(at))
	throughUpkeep(n, func(n *node) {
		same(t, "events", n.history(at), []*mvccpb.Event{{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte("k"), ModRevision: at}}})
	})
	n.awaitSweep()
	same(t, "records, once the value is swept", n.entries(schema.RecordBucket), 1)

	n.do(put("other", ""), compact(at+1))
	n.awaitSweep()
	same(t, "index entries, once the deletion is swept", n.entries(schema.IndexBucket), 1)
}

// etcd#18667: replicas with no waiting client skipped a transaction's ranges, and
// so made writes that the client's replica refused.
func TestReplicasDecideATransactionAlike(t *testing.T) {
	for revision, want := range map[int64]error{2: rpctypes.ErrGRPCCompacted, -1: rpctypes.ErrGRPCCompacted, 4: rpctypes.ErrGRPCFutureRev} {
		bad := &pb.RangeRequest{Key: []byte("k"), Revision: revision}
		for _, wantReply := range []bool{true, false} {
			n := newNode(t)
			n.do(put("k", "1"), put("k", "2"), compact(3))
			before := n.hash()
			for _, req := range []*pb.TxnRequest{txn(put("k", "3"), bad), txn(del("k", ""), txn(put("j", ""), txn(bad)))} {
				wantError(t, n.applyCommand(n.command(Server, req), wantReply).Err, want)
				same(t, "hash", n.hash(), before)
				same(t, "events", len(n.effects.Events), 0)
			}
		}
	}
}
