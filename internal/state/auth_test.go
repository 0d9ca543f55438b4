package state

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const password = "open sesame"

var (
	loginTime = time.Unix(1_800_000_000, 0)
	// cheapHash keeps bcrypt from dominating the tests.
	cheapHash = func() string {
		hash, _ := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
		return base64.StdEncoding.EncodeToString(hash)
	}()
)

func permit(kind authpb.Permission_Type, key, end string) *authpb.Permission {
	return &authpb.Permission{PermType: kind, Key: []byte(key), RangeEnd: []byte(end)}
}

func readWrite(key, end string) *authpb.Permission {
	return permit(authpb.Permission_READWRITE, key, end)
}

// addUser adds a user with a role of the same name.
func (n *node) addUser(name string, perms ...*authpb.Permission) {
	n.do(&pb.AuthUserAddRequest{Name: name, HashedPassword: cheapHash}, &pb.AuthRoleAddRequest{Name: name},
		&pb.AuthUserGrantRoleRequest{User: name, Role: name})
	for _, perm := range perms {
		n.do(&pb.AuthRoleGrantPermissionRequest{Name: name, Perm: perm})
	}
}

func (n *node) enableAuth() {
	n.addUser("root")
	n.do(&pb.AuthEnableRequest{})
}

func (n *node) tryLogin(name, password string) (Credential, error) {
	reply, err := n.query(Credential{}, auth.Login(&pb.AuthenticateRequest{Name: name, Password: password}))
	if err != nil {
		return Credential{}, err
	}
	token := reply.(*pb.AuthenticateResponse).Token
	if auth.NeedsSession(token) {
		token = n.openSession(token)
	}
	return auth.Present(token, ""), nil
}

func (n *node) login(name string) Credential {
	c, err := n.tryLogin(name, password)
	n.check(err)
	return c
}

// send routes a request as a replica would, and returns its error.
func (n *node) send(c Credential, req proto.Message) error {
	switch req.(type) {
	case *pb.RangeRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest, *pb.HashRequest, *pb.HashKVRequest,
		*pb.AuthStatusRequest, *pb.AuthUserGetRequest, *pb.AuthUserListRequest, *pb.AuthRoleGetRequest, *pb.AuthRoleListRequest:
		return n.queryError(c, req)
	}
	return n.try(c, req).Err
}

func TestPermissions(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	n.addUser("alice", readWrite("a", "b"), readWrite("b", "c"), permit(authpb.Permission_READ, "r", ""),
		permit(authpb.Permission_WRITE, "w", "\x00"))
	const own, mixed, readable = 1, 2, 3
	for id, attached := range map[int64][]string{own: {"a1", "b1"}, mixed: {"a2", "m", "w2"}, readable: {"r"}} {
		n.do(&pb.LeaseGrantRequest{ID: id, TTL: 9})
		for _, key := range attached {
			n.do(putLeased(key, id))
		}
	}
	allowed := []proto.Message{
		keys("a", "c"), keys("r", ""), keys("b", "aa"), put("zzz", ""), del("x", "\x00"), putLeased("a3", own),
		txn(put("a", ""), txn(keys("r", ""))), &pb.LeaseGrantRequest{TTL: 9}, &pb.AlarmRequest{},
		&pb.LeaseTimeToLiveRequest{ID: mixed}, &pb.LeaseTimeToLiveRequest{ID: readable, Keys: true},
		&pb.AuthUserGetRequest{Name: "alice"}, &pb.AuthRoleGetRequest{Role: "alice"}, &pb.LeaseRevokeRequest{ID: own},
	}
	denied := []proto.Message{
		keys("a", "c\x00"), keys("r", "b"), keys("a", "\x00"), keys("r", "s"), keys("w", ""), keys("\x00", "b"), put("r", ""), del("b", "d"),
		&pb.PutRequest{Key: []byte("w"), PrevKv: true}, &pb.DeleteRangeRequest{Key: []byte("w"), PrevKv: true},
		putLeased("a", mixed), txn(putLeased("a", mixed)), txn(txn(keys("m", ""))),
		&pb.TxnRequest{Failure: []*pb.RequestOp{op(put("m", ""))}}, &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("w")}}},
		&pb.LeaseRevokeRequest{ID: mixed}, &pb.LeaseRevokeRequest{ID: readable},
		&pb.LeaseTimeToLiveRequest{ID: mixed, Keys: true}, &pb.LeaseLeasesRequest{},
		compact(1), raise(pb.AlarmType_NOSPACE), &pb.HashRequest{}, &pb.HashKVRequest{},
		&pb.AuthDisableRequest{}, &pb.AuthUserGrantRoleRequest{User: "alice", Role: "root"},
		&pb.AuthUserChangePasswordRequest{Name: "alice"}, &pb.AuthUserListRequest{}, &pb.AuthRoleListRequest{},
		&pb.AuthUserGetRequest{Name: "root"}, &pb.AuthRoleGetRequest{Role: "root"},
	}
	alice, before := n.login("alice"), n.hash()
	expect := func(c Credential, reqs []proto.Message, want error) {
		for _, req := range reqs {
			if err := n.send(c, req); fmt.Sprint(err) != fmt.Sprint(want) {
				t.Errorf("%T{%v}: got %v, want %v", req, req, err, want)
			}
		}
	}
	expect(alice, denied, rpctypes.ErrGRPCPermissionDenied)
	expect(Credential{CommonName: "alice"}, denied, rpctypes.ErrGRPCPermissionDenied)
	expect(Credential{Token: alice.Token, CommonName: "root"}, denied, rpctypes.ErrGRPCPermissionDenied)
	expect(Credential{}, append(denied, allowed...), rpctypes.ErrGRPCUserEmpty)
	expect(Credential{Token: "x", CommonName: "root"}, allowed, rpctypes.ErrGRPCInvalidAuthToken)
	expect(Credential{CommonName: "stranger"}, allowed[:7], rpctypes.ErrGRPCPermissionDenied)
	same(t, "hash after refusals", n.hash(), before)
	// The file records even a refused change of members, so this one changes the hash.
	addition := ChangeMembers(alice, MemberChange{Kind: MemberAdd, Member: Member{ID: 2}})
	wantError(t, n.applyCommand(addition, true).Err, rpctypes.ErrGRPCPermissionDenied)

	v := n.Pin()
	defer v.Release()
	wantError(t, n.queryError(alice, &pb.LeaseKeepAliveRequest{ID: own}), nil)
	wantError(t, n.queryError(alice, &pb.LeaseKeepAliveRequest{ID: mixed}), rpctypes.ErrGRPCPermissionDenied)
	wantError(t, MayRead(v, alice, []byte("a"), []byte{0}), rpctypes.ErrGRPCPermissionDenied)
	_, denial := new(Querier).Scan(t.Context(), v, alice, keys("a", "d"), Cursor{}, Room{})
	wantError(t, denial, rpctypes.ErrGRPCPermissionDenied)
	wantError(t, n.queryError(n.login("root"), &pb.HashRequest{}), nil)
	expect(alice, allowed, nil)
}

func TestReadsAreAuthorisedByTheViewThatAnswers(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	n.addUser("alice", readWrite("a", ""))
	alice, old := n.login("alice"), n.Pin()
	defer old.Release()
	proposed := n.command(alice, put("a", ""))
	n.do(&pb.AuthRoleDeleteRequest{Role: "alice"})
	same(t, "AuthChanged", n.effects.AuthChanged, true)
	for range 2 {
		wantError(t, MayRead(old, alice, []byte("a"), nil), nil)
		wantError(t, n.queryError(alice, keys("a", "")), rpctypes.ErrGRPCPermissionDenied)
	}
	wantError(t, n.applyCommand(proposed, false).Err, rpctypes.ErrGRPCPermissionDenied)
}

func TestWhatEndsAToken(t *testing.T) {
	for name, c := range map[string]struct {
		changes []proto.Message
		want    error
	}{
		"another user":   {[]proto.Message{&pb.AuthUserAddRequest{Name: "bob", HashedPassword: cheapHash}}, nil},
		"enabling twice": {[]proto.Message{&pb.AuthEnableRequest{}}, nil},
		"a password change, even to the same hash": {
			[]proto.Message{&pb.AuthUserChangePasswordRequest{Name: "alice", HashedPassword: cheapHash}}, rpctypes.ErrGRPCInvalidAuthToken},
		"a new user of the same name": {
			[]proto.Message{&pb.AuthUserDeleteRequest{Name: "alice"}, &pb.AuthUserAddRequest{Name: "alice", HashedPassword: cheapHash}},
			rpctypes.ErrGRPCInvalidAuthToken},
		"disabling and enabling": {[]proto.Message{&pb.AuthDisableRequest{}, &pb.AuthEnableRequest{}}, rpctypes.ErrGRPCInvalidAuthToken},
	} {
		t.Run(name, func(t *testing.T) {
			for _, n := range []*node{newNodeAt(t, compat.First), newNode(t)} {
				n.enableAuth()
				n.addUser("alice", readWrite("a", ""))
				alice := n.login("alice")
				n.check(n.send(alice, keys("a", "")))
				n.do(c.changes...)
				wantError(t, n.send(alice, keys("a", "")), c.want)
				wantError(t, n.send(alice, put("a", "")), c.want)
			}
		})
	}
}

func TestAlteredTokens(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	n.addUser("alice", readWrite("a", ""))
	token := n.login("alice").Token
	at := func(token string) error {
		return n.send(auth.Present(token, ""), keys("a", ""))
	}
	wantError(t, at("Bearer "+token), nil)
	for _, token := range alterations(token) {
		wantError(t, at(token), rpctypes.ErrGRPCInvalidAuthToken)
	}
	n.do(&pb.AuthDisableRequest{})
	wantError(t, at("none of ours"), nil)
}

// alterations returns near misses of one of alice's tokens.
func alterations(token string) []string {
	altered := []string{strings.Replace(token, encodeField([]byte("alice")), encodeField([]byte("root")), 1)}
	for i := range len(token) {
		flipped := []byte(token)
		flipped[i] ^= 1
		altered = append(altered, string(flipped), token[:i+1]+"0"+token[i+1:], token[:i]+".")
	}
	return altered
}

func TestPasswordsStayOutOfTheLog(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	for _, req := range []proto.Message{
		&pb.AuthUserAddRequest{Name: "alice", Password: "first " + password},
		&pb.AuthUserAddRequest{Name: "robot", Password: password, Options: &authpb.UserAddOptions{NoPassword: true}},
		&pb.AuthUserChangePasswordRequest{Name: "alice", Password: password},
	} {
		cmd := n.command(Server, req)
		if bytes.Contains(cmd, []byte(password)) {
			t.Errorf("%T put its password in the log", req)
		}
		n.check(n.applyCommand(cmd, true).Err)
		if _, changing := req.(*pb.AuthUserChangePasswordRequest); !changing {
			_, err := n.tryLogin("alice", "first "+password) // and so it is remembered
			n.check(err)
		}
	}
	n.login("alice")
	for name, want := range map[string]error{"alice": rpctypes.ErrGRPCAuthFailed, "nobody": rpctypes.ErrGRPCAuthFailed,
		"robot": status.Error(codes.Unknown, "auth: authentication failed, password was given for no password user")} {
		_, err := n.tryLogin(name, "first "+password)
		wantError(t, err, want)
	}
}

func TestManagingUsersAndRoles(t *testing.T) {
	n := newNode(t)
	_, err := n.tryLogin("root", password)
	wantError(t, err, rpctypes.ErrGRPCAuthNotEnabled)
	long := strings.Repeat("n", backend.MaxKeySize+1)
	for i, step := range []struct {
		req  proto.Message
		want error
	}{
		{&pb.AuthEnableRequest{}, rpctypes.ErrGRPCRootUserNotExist},
		{&pb.AuthUserAddRequest{HashedPassword: cheapHash}, rpctypes.ErrGRPCUserEmpty},
		{&pb.AuthUserAddRequest{Name: long, HashedPassword: cheapHash}, schema.ErrKeyTooLong},
		{&pb.AuthUserAddRequest{Name: "root", HashedPassword: cheapHash}, nil},
		{&pb.AuthUserAddRequest{Name: "root", HashedPassword: cheapHash}, rpctypes.ErrGRPCUserAlreadyExist},
		{&pb.AuthEnableRequest{}, rpctypes.ErrGRPCRootRoleNotExist},
		{&pb.AuthUserGrantRoleRequest{User: "root", Role: "r"}, rpctypes.ErrGRPCRoleNotFound},
		{&pb.AuthUserGrantRoleRequest{Role: "root"}, rpctypes.ErrGRPCUserNotFound},
		{&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}, nil},
		{&pb.AuthEnableRequest{}, nil},
		{&pb.AuthUserDeleteRequest{Name: "root"}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{&pb.AuthRoleDeleteRequest{Role: "root"}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{&pb.AuthUserRevokeRoleRequest{Name: "root", Role: "root"}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{&pb.AuthRoleAddRequest{}, rpctypes.ErrGRPCRoleEmpty},
		{&pb.AuthRoleAddRequest{Name: long}, schema.ErrKeyTooLong},
		{&pb.AuthRoleAddRequest{Name: "r"}, nil},
		{&pb.AuthRoleAddRequest{Name: "r"}, rpctypes.ErrGRPCRoleAlreadyExist},
		{&pb.AuthUserRevokeRoleRequest{Name: "root", Role: "r"}, rpctypes.ErrGRPCRoleNotGranted},
		{&pb.AuthRoleGrantPermissionRequest{Name: "r"}, rpctypes.ErrGRPCPermissionNotGiven},
		{&pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: readWrite("b", "a")}, rpctypes.ErrGRPCInvalidAuthMgmt},
		{&pb.AuthRoleRevokePermissionRequest{Role: "r", Key: []byte("a")}, rpctypes.ErrGRPCPermissionNotGranted},
		{&pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: readWrite("a", "")}, nil},
		{&pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: readWrite("a", "b")}, nil},
		{&pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: permit(authpb.Permission_READ, "a", "b")}, nil},
	} {
		if err := n.send(Server, step.req); fmt.Sprint(err) != fmt.Sprint(step.want) {
			t.Fatalf("step %d, %T: got %v, want %v", i, step.req, err, step.want)
		}
	}
	header := &pb.ResponseHeader{Revision: 1}
	for req, want := range map[proto.Message]proto.Message{
		&pb.AuthStatusRequest{}:           &pb.AuthStatusResponse{Header: header, Enabled: true, AuthRevision: 7},
		&pb.AuthUserListRequest{}:         &pb.AuthUserListResponse{Header: header, Users: []string{"root"}},
		&pb.AuthRoleGetRequest{Role: "r"}: &pb.AuthRoleGetResponse{Header: header, Perm: []*authpb.Permission{readWrite("a", ""), permit(authpb.Permission_READ, "a", "b")}},
	} {
		got, err := n.query(Server, req)
		n.check(err)
		same(t, "reply", got, want)
	}
	same[proto.Message](t, "reply", n.do(&pb.AuthDisableRequest{}).Reply, &pb.AuthDisableResponse{Header: header})
}

// A union covers a range exactly if it holds each of the range's keys.
func TestSpanSet(t *testing.T) {
	probes := []string{"a", "a\x00", "a\x00\x00", "aa", "ab", "ab\x00", "ab\x00\x00", "b", "b\x00", "b\x00\x00", "c", "c\x00", "c\x00\x00",
		"d", "d\x00", "d\x00\x00", "z", "\xff", "\xff\x00", "\xff\x00\x00"}
	all := modelKeys{}
	for _, p := range probes {
		all[p] = (&version{key: []byte(p)}).keyValue()
	}
	rapid.Check(t, func(t *rapid.T) {
		var merged schema.SpanSet
		union := make(schema.SpanUnion, 3)
		held := map[string]bool{}
		for range rapid.IntRange(0, 6).Draw(t, "spans") {
			key, end := someKey.Draw(t, "key"), someEnd.Draw(t, "end")
			merged.Add(schema.SpanOf(key, end))
			union[rapid.IntRange(0, len(union)-1).Draw(t, "set")].Add(schema.SpanOf(key, end))
			for _, kv := range all.within(key, end) {
				held[string(kv.Key)] = true
			}
		}
		key, end := someKey.Draw(t, "key"), someEnd.Draw(t, "end")
		if schema.SpanOf(key, end).Empty() {
			s, found := merged.Find(key)
			same(t, "covers a backward range", union.Covers(key, end), found && bytes.Compare(s.From, end) < 0)
			return
		}
		want := true
		for _, kv := range all.within(key, end) {
			want = want && held[string(kv.Key)]
		}
		same(t, "covers", union.Covers(key, end), want)
	})
}
