package state

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// fill applies count puts in batches, as the applier would.
func (n *node) fill(count int, next func(i int) *pb.PutRequest) {
	for i := 0; i < count; {
		<-n.Room()
		b := n.Begin()
		for end := min(i+100, count); i < end; i++ {
			result, err := Apply(b, b.Mark().Index+1, 1, n.command(Server, next(i)), false, &Effects{})
			n.check(err)
			n.check(result.Err)
		}
		b.Publish()
	}
}

func numbered(i int) string { return fmt.Sprintf("k%06d", i) }

func TestValidate(t *testing.T) {
	ranges := func(count int) []proto.Message { return slices.Repeat([]proto.Message{keys("a", "")}, count) }
	either := &pb.TxnRequest{Success: txn(put("a", "")).Success, Failure: txn(put("a", "")).Success}
	for i, c := range []struct {
		req  proto.Message
		want error
	}{
		{keys("", "z"), rpctypes.ErrGRPCEmptyKey},
		{txn(txn(del("", "z"))), rpctypes.ErrGRPCEmptyKey},
		{&pb.TxnRequest{Compare: []*pb.Compare{{}}}, rpctypes.ErrGRPCEmptyKey},
		{&pb.RangeRequest{Key: []byte("a"), SortTarget: 5}, rpctypes.ErrGRPCInvalidSortOption},
		{&pb.PutRequest{Key: []byte("a"), Value: []byte("v"), IgnoreValue: true}, rpctypes.ErrGRPCValueProvided},
		{&pb.PutRequest{Key: []byte("a"), Lease: 1, IgnoreLease: true}, rpctypes.ErrGRPCLeaseProvided},
		{txn(nil), rpctypes.ErrGRPCKeyNotFound},
		{txn(ranges(128)...), nil},
		{txn(ranges(129)...), rpctypes.ErrGRPCTooManyOps},
		{txn(txn(ranges(128)...)), rpctypes.ErrGRPCTooManyOps},
		{txn(put("a", ""), put("a", "")), rpctypes.ErrGRPCDuplicateKey},
		{txn(put("b", ""), del("a", "c")), rpctypes.ErrGRPCDuplicateKey},
		{txn(txn(del("a", "")), put("a", "")), rpctypes.ErrGRPCDuplicateKey},
		{txn(either, either), rpctypes.ErrGRPCDuplicateKey},
		{txn(either), nil},
		{txn(del("a", "c"), del("b", "d"), put("d", "")), nil},
		{txn(put("b", ""), del("a", "\x00")), nil},
	} {
		if err := DefaultLimits.Validate(c.req); fmt.Sprint(err) != fmt.Sprint(c.want) {
			t.Errorf("case %d: got %v, want %v", i, err, c.want)
		}
	}
}

func TestLongestKeyIsStoredAndLongerOnesAreRefused(t *testing.T) {
	n := newNode(t)
	longest, tooLong := strings.Repeat("k", schema.MaxKeyBytes), strings.Repeat("k", 1<<20)
	n.do(&pb.LeaseGrantRequest{ID: 1}, putLeased(longest, 1))
	wantError(t, n.try(Server, txn(put("a", ""), put(longest+"k", ""))).Err, schema.ErrKeyTooLong)
	n.do(del(tooLong, ""), del(tooLong, tooLong+"k"))
	n.restart()
	same(t, "long key", n.get(keys(tooLong, "")).Count, 0)
	same(t, "keys", n.get(keys("a", tooLong)).Count, 1)
	n.do(&pb.LeaseRevokeRequest{ID: 1})
	n.flush()
	same(t, "keys", n.get(keys("a", tooLong)).Count, 0)
}

func TestLargeDeletionsTakeOneRevisionAndAreSweptWhole(t *testing.T) {
	const count = 3 * sweepStepRecords
	for _, deletion := range []proto.Message{del("k", "l"), &pb.LeaseRevokeRequest{ID: 1}} {
		n := newNode(t)
		n.do(&pb.LeaseGrantRequest{ID: 1})
		n.fill(count/2, func(i int) *pb.PutRequest { return putLeased(numbered(2*i), 1) })
		n.flush() // so that the file and the overlay alternate
		n.fill(count/2, func(i int) *pb.PutRequest { return putLeased(numbered(2*i+1), 1) })
		same(t, "revision", n.do(deletion).Revision, count+2)
		same(t, "events", len(n.effects.Events), count)
		for i, e := range n.effects.Events {
			if string(e.Kv.Key) != numbered(i) {
				t.Fatalf("event %d is for %q", i, e.Kv.Key)
			}
		}
		n.do(put("other", ""), compact(count+3))
		n.awaitSweep()
		same(t, "entries left", []int{n.entries(schema.RecordBucket), n.entries(schema.IndexBucket), n.entries(schema.LeaseKeysBucket)}, []int{1, 1, 0})
	}
}

type countingReader struct {
	backend.Reader
	gets int
}

func (r *countingReader) Get(b backend.Bucket, key []byte) ([]byte, error) {
	r.gets++
	return r.Reader.Get(b, key)
}

func TestPastReadOfAHotKeyTakesFewHops(t *testing.T) {
	const versions, floor = 30_000, 1000
	n := newNode(t)
	n.fill(versions, func(i int) *pb.PutRequest { return put("hot", fmt.Sprint(i+2)) })
	for range 500 { // a lock that is taken and released
		n.do(del("hot", ""))
		n.do(put("hot", "again"))
	}
	n.do(compact(floor))
	n.awaitSweep()
	v := n.Pin()
	defer v.Release()
	for revision := int64(floor); revision <= versions; revision += 97 {
		r := &countingReader{Reader: v}
		reply, err := Query(t.Context(), r, Server, &pb.RangeRequest{Key: []byte("hot"), Revision: revision})
		n.check(err)
		same(t, "value", string(reply.(*pb.RangeResponse).Kvs[0].Value), fmt.Sprint(revision))
		if r.gets > bits.Len(versions)+4 {
			t.Fatalf("reading revision %d took %d lookups", revision, r.gets)
		}
	}
}

func TestLongRanges(t *testing.T) {
	const count = 3 * sortSlack
	n := newNode(t)
	n.fill(count, func(i int) *pb.PutRequest { return put(numbered(i*7919%count), strings.Repeat("v", 200)) })
	v := n.Pin()
	defer v.Release()

	t.Run("a stream refuses what it cannot do", func(t *testing.T) {
		for _, req := range []*pb.RangeRequest{{SortTarget: pb.RangeRequest_MOD}, {SortOrder: pb.RangeRequest_DESCEND}, {MinModRevision: 1}} {
			req.Key = []byte("k")
			same(t, "code", status.Code(ValidateStream(req)), codes.Unimplemented)
		}
	})
	t.Run("a limit keeps the best of all keys", func(t *testing.T) {
		reply := n.get(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 2, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND})
		same(t, "revisions and count", []int64{reply.Kvs[0].ModRevision, reply.Kvs[1].ModRevision, reply.Count}, []int64{count + 1, count, count})
		same(t, "more", reply.More, true)
	})
	t.Run("also when no order is named", func(t *testing.T) {
		reply := n.get(&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 2, SortTarget: pb.RangeRequest_MOD})
		same(t, "revisions", []int64{reply.Kvs[0].ModRevision, reply.Kvs[1].ModRevision}, []int64{2, 3})
	})
	t.Run("an abandoned scan stops", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for _, req := range []proto.Message{keys("k", "l"), txn(keys("k", "l")), &pb.HashKVRequest{}, &pb.HashRequest{}} {
			_, err := Query(ctx, v, Server, req)
			same(t, "code", status.Code(err), codes.Canceled)
		}
	})
	t.Run("a reply has a size limit", func(t *testing.T) {
		q := query{keyspace: keyspaceOf(v), ctx: t.Context(), replyBytes: maxReplyBytes - 1<<20}
		_, err := q.rangeKeys(keys("k", "l"))
		wantError(t, err, errReplyTooLarge)
	})
}

func TestCompactionAtZeroWorksOnce(t *testing.T) {
	n := newNode(t)
	wantError(t, n.try(Server, compact(-1)).Err, rpctypes.ErrGRPCCompacted)
	n.do(compact(0))
	wantError(t, n.try(Server, compact(0)).Err, rpctypes.ErrGRPCCompacted)
}

func TestPickedLeaseIDsArePositiveAndAvoidChosenOnes(t *testing.T) {
	n := newNode(t)
	grant := func() int64 { return n.do(&pb.LeaseGrantRequest{}).Reply.(*pb.LeaseGrantResponse).ID }
	first := grant()
	n.do(&pb.LeaseGrantRequest{ID: first + 2})
	if second := grant(); first <= 0 || second <= 0 || n.entries(schema.LeaseBucket) != 3 {
		t.Errorf("picked %d and %d", first, second)
	}
	wantError(t, n.try(Server, &pb.LeaseGrantRequest{TTL: maxTTL + 1}).Err, rpctypes.ErrGRPCLeaseTTLTooLarge)
}

func TestAlarms(t *testing.T) {
	n := newNode(t)
	n.do(&pb.LeaseGrantRequest{ID: 1}, put("a", ""), raise(pb.AlarmType_NOSPACE), raise(pb.AlarmType_NOSPACE), raise(pb.AlarmType_NONE))
	same(t, "alarms", read(n, Alarms), []*pb.AlarmMember{{MemberID: 1, Alarm: pb.AlarmType_NOSPACE}})
	growing := []proto.Message{put("a", ""), txn(txn(put("a", ""))), &pb.LeaseGrantRequest{}}
	shrinking := []proto.Message{del("a", ""), txn(del("b", "")), compact(2)}
	for _, req := range growing {
		wantError(t, n.try(Server, req).Err, rpctypes.ErrGRPCNoSpace)
	}
	n.do(shrinking...)

	n.do(raise(pb.AlarmType_CORRUPT))
	for _, req := range slices.Concat(growing, shrinking, []proto.Message{&pb.LeaseRevokeRequest{ID: 1}}) {
		wantError(t, n.try(Server, req).Err, rpctypes.ErrGRPCCorrupt)
	}
	same(t, "renewal", n.applyCommand(oldRenewal([]int64{1}), true).TTLs, []int64{minTTL})

	for _, a := range read(n, Alarms) {
		n.do(&pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: a.MemberID, Alarm: a.Alarm})
	}
	n.do(growing...)
}

func TestMembers(t *testing.T) {
	n := newNode(t)
	two := Member{ID: 2, PeerURLs: []string{"http://two"}}
	for i, step := range []struct {
		change MemberChange
		want   error
	}{
		{MemberChange{Kind: MemberAdd, ID: 0, Member: two}, nil},
		{MemberChange{Kind: MemberAdd, ID: 0, Member: two}, rpctypes.ErrGRPCMemberExist},
		{MemberChange{Kind: MemberAdd, ID: 0, Member: Member{ID: 3, PeerURLs: two.PeerURLs}}, rpctypes.ErrGRPCPeerURLExist},
		{MemberChange{Kind: MemberAdd, ID: 0, Member: Member{ID: 3, Learner: true}}, nil},
		{MemberChange{Kind: MemberUpdate, ID: 3, Member: two}, rpctypes.ErrGRPCPeerURLExist},
		{MemberChange{Kind: MemberRemove, ID: 1, Member: Member{}}, rpctypes.ErrGRPCMemberNotEnoughStarted},
		{MemberChange{Kind: MemberReplace, ID: 1, Member: Member{ID: 9}}, rpctypes.ErrGRPCMemberNotEnoughStarted},
		{MemberChange{Kind: MemberClaim, ID: 2, Member: Member{Claim: 20}}, nil},
		{MemberChange{Kind: MemberClaim, ID: 2, Member: Member{Claim: 20}}, nil},
		{MemberChange{Kind: MemberClaim, ID: 2, Member: Member{Claim: 21}}, rpctypes.ErrGRPCMemberExist},
		{MemberChange{Kind: MemberPromote, ID: 2, Member: Member{}}, nil},
		{MemberChange{Kind: MemberPromote, ID: 2, Member: Member{}}, rpctypes.ErrGRPCMemberNotLearner},
		{MemberChange{Kind: MemberPublish, ID: 2, Member: Member{Name: "two"}}, nil},
		{MemberChange{Kind: MemberReplace, ID: 1, Member: Member{ID: 2}}, rpctypes.ErrGRPCMemberExist},
		{MemberChange{Kind: MemberReplace, ID: 1, Member: Member{ID: 9}}, nil},
		{MemberChange{Kind: MemberReplace, ID: 1, Member: Member{ID: 9}}, nil},
		{MemberChange{Kind: MemberReplace, ID: 1, Member: Member{ID: 8}}, rpctypes.ErrGRPCMemberNotFound},
		{MemberChange{Kind: MemberReplace, ID: 3, Member: Member{ID: 4}}, nil},
		{MemberChange{Kind: MemberRemove, ID: 3, Member: Member{}}, rpctypes.ErrGRPCMemberNotFound},
	} {
		if err := n.change(step.change).Err; fmt.Sprint(err) != fmt.Sprint(step.want) || n.effects.MembersChanged != (err == nil) {
			t.Fatalf("step %d: got %v and %+v, want %v", i, err, n.effects, step.want)
		}
	}
	same(t, "members", read(n, Members), []Member{
		{ID: 2, Name: "two", PeerURLs: two.PeerURLs, Claim: 20},
		{ID: 4, Learner: true, Claim: 4},
		{ID: 9, Name: "one", PeerURLs: []string{"http://one"}, Learner: true, WantsVote: true, Claim: 9},
	})
}

func TestHashSeesEveryKindOfState(t *testing.T) {
	n := newNode(t)
	seen := map[uint64]bool{n.hash(): true}
	for i, cmd := range []Command{
		n.command(Server, put("a", "")), n.command(Server, &pb.LeaseGrantRequest{ID: 1}), oldRenewal([]int64{1}),
		n.command(Server, compact(1)), n.command(Server, &pb.AuthRoleAddRequest{Name: "r"}), n.command(Server, raise(pb.AlarmType_NOSPACE)),
		ChangeMembers(Server, MemberChange{Kind: MemberPublish, ID: 1, Member: Member{Name: "renamed"}}),
	} {
		n.check(n.applyCommand(cmd, false).Err)
		if seen[n.hash()] {
			t.Errorf("command %d left the hash as it was", i)
		}
		seen[n.hash()] = true
	}
	one, other := newNode(t), newNode(t)
	one.do(put("a", "1"), put("a", "same"))
	other.do(put("a", "2"), put("a", "same"))
	same(t, "equal hashes of different histories", one.hash() == other.hash(), false)
	one.do(compact(3))
	other.do(compact(3))
	same(t, "hash once the difference is compacted", one.hash(), other.hash())
}
