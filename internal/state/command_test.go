package state

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/vfs"
)

func TestCommandsRoundTrip(t *testing.T) {
	n := newNode(t)
	for _, c := range []Credential{{}, {Token: "t", CommonName: "n"}, Server} {
		for _, req := range []proto.Message{keys("a", "b"), txn(put("a", "v")), &pb.AuthEnableRequest{}, &pb.AuthUserAddRequest{Name: "u", HashedPassword: cheapHash}} {
			gotCredential, got, err := n.command(c, req).Decode()
			n.check(err)
			same(t, "credential", gotCredential == c, true)
			same(t, "request", got, req)
		}
	}
	_, err := Request(Server, &pb.AuthenticateRequest{Password: password})
	wantError(t, err, schema.ErrUnknownRequest)
}

// The log outlives the build that wrote it.
func TestCommandFormat(t *testing.T) {
	cmd, err := Request(Credential{Token: "t", CommonName: "cn"}, put("k", "v"))
	wantError(t, err, nil)
	same(t, "put", string(cmd), "\x01\x05\x01\x01t\x02cn\x00\x0a\x01k\x12\x01v")
	same(t, "expiry", string(Expire([]LeaseStamp{{300, 4}})), "\x01\x02\x02\x00\x00\x00\xac\x02\x04")
}

func TestCommandOfALaterVersionStopsTheReplica(t *testing.T) {
	n := newNode(t)
	for _, cmd := range []Command{{2, byte(kindPut), 0}, {1, byte(len(messages)), 0}, {2, byte(len(messages)), 0}, RaiseVersion(compat.Newest + 1)} {
		_, err := Apply(n.Begin(), 2, 1, cmd, false, &Effects{})
		wantError(t, err, vfs.ErrVersion)
	}
}

// FuzzCommand requires of any command that it neither panics nor looks like
// damage, that it is decided alike with and without a reply, that a refusal
// writes nothing, and that its result survives the trip to another replica.
func FuzzCommand(f *testing.F) {
	n := newNode(f)
	n.enableAuth()
	n.addUser("alice", readWrite("a", "c"))
	n.do(&pb.LeaseGrantRequest{ID: 1}, putLeased("a", 1), put("b", "1"), put("b", "2"), del("b", ""), put("c", "3"), compact(3))
	n.awaitSweep()
	for _, m := range messages {
		if m.request != nil {
			f.Add([]byte(n.command(Server, m.request)))
		}
	}
	inherit := &pb.PutRequest{Key: []byte("a"), IgnoreValue: true, IgnoreLease: true, PrevKv: true}
	guarded := txn(del("a", "\x00"), inherit, txn(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Revision: 4, Limit: 1, SortTarget: 4}))
	guarded.Compare = []*pb.Compare{{Key: []byte("b"), RangeEnd: []byte("c"), Target: pb.Compare_MOD}}
	for _, cmd := range []Command{
		n.command(Server, guarded), n.command(n.login("alice"), putLeased("b", 1)), n.command(Credential{CommonName: "alice"}, del("a", "b")),
		n.command(Server, &pb.AuthRoleGrantPermissionRequest{Name: "alice", Perm: readWrite("x", "y")}),
		oldRenewal([]int64{1, 2}), Expire([]LeaseStamp{{1, 10}}),
		ChangeMembers(Server, MemberChange{Kind: MemberAdd, ID: 1, Member: Member{ID: 2}}),
	} {
		f.Add([]byte(cmd))
	}
	before := n.hash()
	f.Fuzz(func(t *testing.T, cmd []byte) {
		apply := func(wantReply bool) (Result, uint64) {
			b := n.Begin() // never published, so every input meets the same state
			result, err := Apply(b, b.Mark().Index+1, 1, cmd, wantReply, &Effects{})
			if errors.Is(err, vfs.ErrVersion) {
				t.SkipNow()
			}
			wantError(t, err, nil)
			if unread := result.unread; unread != nil {
				result = result.with(unread.reply(&query{keyspace: keyspaceOf(b), ctx: t.Context()}))
			}
			hash, err := Hash(t.Context(), b)
			wantError(t, err, nil)
			return result, hash
		}
		result, hash := apply(true)
		blind, blindHash := apply(false)
		wantError(t, blind.Err, result.Err)
		if hash != blindHash || result.Err != nil && hash != before {
			t.Fatalf("hashes: %x before, %x with a reply, %x without; error %v", before, hash, blindHash, result.Err)
		}
		checkRoundTrip(t, result)
		if plain := Command(cmd); plain.Check(compat.Newest) == nil && !plain.Stamped() {
			stamp := Stamp{Batch: 1 << 60, Place: 300, Scope: Scope{Term: 1, After: 1 << 40}, Heavy: true}
			cmd = plain.AppendStamped(nil, stamp)
			got, _ := Command(cmd).WithoutTokens().Stamp()
			if _, stampedHash := apply(true); got != stamp || stampedHash != hash {
				t.Fatalf("the stamp came back as %+v, and made the hash %x in place of %x", got, stampedHash, hash)
			}
		}
		if c, req, err := Command(cmd).Decode(); err == nil {
			if err := n.queryError(c, req); err != nil && !isRefusal(err) {
				t.Fatal(err)
			}
		}
	})
}

func checkRoundTrip(t *testing.T, want Result) {
	encoded, err := want.AppendBinary(nil)
	wantError(t, err, nil)
	var got Result
	wantError(t, got.UnmarshalBinary(encoded), nil)
	wantError(t, got.Err, want.Err)
	if got.Index != want.Index || got.Revision != want.Revision || !proto.Equal(got.Reply, want.Message()) ||
		!slices.Equal(got.TTLs, want.TTLs) || len(got.Members) != len(want.Members) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func FuzzResult(f *testing.F) {
	for _, r := range []Result{{Index: 1, TTLs: []int64{5, 0}}, {Err: rpctypes.ErrGRPCNoSpace}, {Reply: &pb.RangeResponse{Count: 1}}, {Members: []Member{{ID: 1}}}} {
		encoded, err := r.AppendBinary(nil)
		wantError(f, err, nil)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if r := (Result{}); r.UnmarshalBinary(data) == nil {
			checkRoundTrip(t, r)
		}
	})
}
