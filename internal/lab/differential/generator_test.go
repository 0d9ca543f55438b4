//go:build external

package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// A generator draws requests over few keys, leases, users and roles, so that they collide. Some are invalid.
type generator struct {
	*rand.Rand
	revision int64 // the store's, as last heard
	// forwardOnly avoids ranges that end before they start. Whether etcd permits
	// a user such a range, which holds no key, is an accident of its interval tree.
	forwardOnly bool
	// similar makes most values long, and alike.
	similar bool
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

// sometimes returns value one time in n, and otherwise the field's default.
func sometimes[T any](g *generator, n int, value T) (zero T) {
	if g.oneIn(n) {
		return value
	}
	return zero
}

func (g *generator) key() []byte {
	if g.oneIn(60) {
		return nil
	}
	return []byte(pick(g, "a", "a\x00", "aa", "ab", "b", "b/1", "b/2", "c", "d", "\x00", "\xff", "\xff\xff"))
}

func (g *generator) span() (key, end []byte) {
	key, end = g.key(), pick(g, nil, nil, nil, []byte{0}, g.key(), []byte("c"))
	if g.forwardOnly && string(end) <= string(key) && string(end) != "\x00" {
		end = nil
	}
	return key, end
}

func (g *generator) value() []byte {
	if g.similar && !g.oneIn(15) {
		return g.similarValue()
	}
	return []byte(pick(g, "", "x", "y", fmt.Sprint(g.IntN(1000))))
}

func (g *generator) nearRevision() int64 { return g.revision + 2 - g.Int64N(25) }

func (g *generator) lease() int64 { return pick[int64](g, 1, 2, 3, -4) }

func (g *generator) dataRequest() proto.Message {
	switch n := g.IntN(100); {
	case n < 25:
		return g.put()
	case n < 50:
		return g.rangeRequest()
	case n < 55:
		return g.deleteRange()
	case n < 85:
		return g.txn(2)
	case n < 86:
		return &pb.CompactionRequest{Revision: g.nearRevision(), Physical: g.oneIn(2)}
	case n < 91:
		return &pb.LeaseGrantRequest{ID: g.lease(), TTL: pick[int64](g, 600, 700, 9_000_000_000, 9_000_000_001)}
	case n < 93:
		return &pb.LeaseRevokeRequest{ID: g.lease()}
	case n < 95:
		return &pb.LeaseTimeToLiveRequest{ID: g.lease(), Keys: g.oneIn(2)}
	case n < 97:
		return &pb.LeaseKeepAliveRequest{ID: g.lease()}
	}
	return pick[proto.Message](g, &pb.LeaseLeasesRequest{}, &pb.AlarmRequest{}, &pb.HashKVRequest{Revision: max(0, g.nearRevision())},
		&pb.PutRequest{Key: g.key(), Value: []byte(strings.Repeat("v", 1600<<10))})
}

func (g *generator) put() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(3), IgnoreValue: g.oneIn(12), IgnoreLease: g.oneIn(12)}
	if !request.IgnoreValue || g.oneIn(5) {
		request.Value = g.value()
	}
	request.Lease = sometimes(g, 5, g.lease())
	return request
}

func (g *generator) rangeRequest() *pb.RangeRequest {
	key, end := g.span()
	return &pb.RangeRequest{
		Key: key, RangeEnd: end, Revision: sometimes(g, 4, g.nearRevision()), Limit: sometimes(g, 3, g.Int64N(5)-1),
		SortOrder:  sometimes(g, 3, pb.RangeRequest_SortOrder(g.IntN(31)/10)),
		SortTarget: sometimes(g, 3, pb.RangeRequest_SortTarget(g.IntN(51)/10)),
		KeysOnly:   g.oneIn(5), CountOnly: g.oneIn(8),
		MinModRevision: sometimes(g, 10, g.nearRevision()), MaxModRevision: sometimes(g, 10, g.nearRevision()),
		MinCreateRevision: sometimes(g, 10, g.nearRevision()), MaxCreateRevision: sometimes(g, 10, g.nearRevision()),
	}
}

func (g *generator) deleteRange() *pb.DeleteRangeRequest {
	key, end := g.span()
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: sometimes(g, 2, end), PrevKv: g.oneIn(2)}
}

func (g *generator) txn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: g.operations(depth), Failure: g.operations(depth)}
	for range g.IntN(3) + sometimes(g, 200, 128) {
		request.Compare = append(request.Compare, g.compare())
	}
	return request
}

func (g *generator) compare() *pb.Compare {
	key, end := g.span()
	c := &pb.Compare{Key: key, RangeEnd: sometimes(g, 3, end), Result: pb.Compare_CompareResult(g.IntN(4))}
	switch c.Target = pb.Compare_CompareTarget(g.IntN(5)); c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(3)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: sometimes(g, 2, g.nearRevision())}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: sometimes(g, 2, g.nearRevision())}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: sometimes(g, 2, g.lease())}
	}
	if g.oneIn(30) {
		c.Target = pb.Compare_CompareTarget(g.IntN(5)) // which may not be the one given
	}
	return c
}

func (g *generator) operations(depth int) (ops []*pb.RequestOp) {
	for range g.IntN(4) {
		op := &pb.RequestOp{}
		switch n := g.IntN(100); {
		case n < 35:
			put := g.put()
			put.IgnoreValue, put.IgnoreLease = false, false // etcd crashes if an earlier operation deleted the key
			op.Request = &pb.RequestOp_RequestPut{RequestPut: put}
		case n < 50:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRange()}
		case n < 65 && depth > 0:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth - 1)}
		case n < 99:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: g.rangeRequest()}
		}
		ops = append(ops, op)
	}
	return ops
}

func (g *generator) watch() *pb.WatchCreateRequest {
	key, end := g.span()
	return &pb.WatchCreateRequest{
		Key: key, RangeEnd: end, StartRevision: sometimes(g, 2, g.nearRevision()),
		PrevKv: g.oneIn(2), WatchId: sometimes(g, 4, g.Int64N(9)), Fragment: g.oneIn(4),
		Filters: sometimes(g, 4, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(3))}),
	}
}

func (g *generator) user() string {
	return pick(g, "alice", "alice", "alice", "bob", "bob", "bob", "ghost", "")
}

func (g *generator) role() string {
	return pick(g, "red", "red", "red", "blue", "blue", "blue", "ghost", "")
}

func (g *generator) password() string { return pick(g, "one", "one", "one", "two", "") }

var rangeEnds = map[string][]byte{"\x00": {0}, "a": []byte("b"), "b": []byte("c"), "c": {0}, "d": []byte("a")}

// authRequest leaves the user root alone, apart from attempts that must be refused.
func (g *generator) authRequest() proto.Message {
	permission := &authpb.Permission{PermType: authpb.Permission_Type(g.IntN(3)), Key: g.key()}
	// One end for each key: given two, etcd can lose track and keep a range twice.
	permission.RangeEnd = rangeEnds[string(permission.Key)]
	switch n := g.IntN(100); {
	case n < 25:
		return &pb.AuthRoleGrantPermissionRequest{Name: g.role(), Perm: permission}
	case n < 35:
		return &pb.AuthUserGrantRoleRequest{User: g.user(), Role: g.role()}
	case n < 43:
		return &pb.AuthenticateRequest{Name: g.user(), Password: g.password()}
	case n < 50:
		return &pb.AuthRoleAddRequest{Name: g.role()}
	case n < 55:
		return &pb.AuthUserAddRequest{Name: g.user(), Password: g.password(), Options: sometimes(g, 8, &authpb.UserAddOptions{NoPassword: true})}
	case n < 62:
		return &pb.AuthRoleRevokePermissionRequest{Role: g.role(), Key: permission.Key, RangeEnd: permission.RangeEnd}
	}
	return pick[proto.Message](g,
		&pb.AuthStatusRequest{}, &pb.AuthEnableRequest{}, &pb.AuthUserListRequest{}, &pb.AuthRoleListRequest{},
		&pb.AuthUserGetRequest{Name: g.user()}, &pb.AuthRoleGetRequest{Role: pick(g, g.role(), "root")},
		&pb.AuthUserDeleteRequest{Name: pick(g, g.user(), "root")}, &pb.AuthRoleDeleteRequest{Role: pick(g, g.role(), "root")},
		&pb.AuthUserRevokeRoleRequest{Name: g.user(), Role: g.role()}, &pb.AuthUserRevokeRoleRequest{Name: "root", Role: "root"},
		&pb.AuthUserChangePasswordRequest{Name: g.user(), Password: g.password()},
		&pb.AuthRoleGrantPermissionRequest{Name: g.role()},
		&pb.StatusRequest{}, &pb.MemberListRequest{}, &pb.HashRequest{}, &pb.DefragmentRequest{},
		&pb.MemberRemoveRequest{ID: 42}, &pb.MemberPromoteRequest{ID: 42}, &pb.MemberAddRequest{PeerURLs: []string{"no url"}},
		&pb.MemberUpdateRequest{ID: 42, PeerURLs: []string{"http://127.0.0.1:1"}},
	)
}
