package state

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	machines               = 600
	wideLease, narrowLease = 1, 2
)

// withController returns a user who may write each machine's key. All of them are on the wide lease.
func withController(t *testing.T) (n *node, controller Credential) {
	n = newNode(t)
	n.enableAuth()
	n.do(&pb.LeaseGrantRequest{ID: wideLease, TTL: 60}, &pb.LeaseGrantRequest{ID: narrowLease, TTL: 60})
	var permissions []*authpb.Permission
	for i := range machines {
		permissions = append(permissions, readWrite(numbered(i), ""))
		n.do(putLeased(numbered(i), wideLease))
	}
	n.addUser("controller", permissions...)
	return n, Credential{CommonName: "controller"}
}

func (n *node) workOf(command Command) int64 {
	view := n.Pin()
	defer view.Release()
	return command.Work(view, LongWork)
}

func TestLeaderCountsTheChecksOfAWideLease(t *testing.T) {
	n, controller := withController(t)
	n.do(putLeased("~not the controller's", wideLease))
	for name, req := range map[string]proto.Message{
		"a put":         putLeased(numbered(0), wideLease),
		"a transaction": txn(txn(putLeased(numbered(0), wideLease))),
		"a revocation":  &pb.LeaseRevokeRequest{ID: wideLease},
	} {
		wantError(t, n.try(controller, req).Err, rpctypes.ErrGRPCPermissionDenied)
		if work := n.workOf(n.command(controller, req)); work < machines {
			t.Errorf("%s walks %d keys before it is refused, and counts as %d", name, machines, work)
		}
	}
	plain := put(numbered(0), "")
	if work := n.workOf(n.command(controller, plain)); work > 2*writeWork {
		t.Errorf("a put with no lease counts as %d", work)
	}
}

func TestLeaderCountsLookupsInManyRoles(t *testing.T) {
	const roles = 200
	n := newNode(t)
	n.enableAuth()
	n.addUser("controller")
	for i := range roles {
		n.addUser(numbered(i), readWrite(numbered(i), ""))
		n.do(&pb.AuthUserGrantRoleRequest{User: "controller", Role: numbered(i)})
	}
	puts := txn()
	for i := range 100 {
		puts.Success = append(puts.Success, op(put(numbered(i), "")))
	}
	extra := n.workOf(n.command(Credential{CommonName: "controller"}, puts)) - n.workOf(n.command(Server, puts))
	if extra < 100*roles/rolesPerVisit {
		t.Errorf("100 lookups in %d roles count as %d", roles, extra)
	}
}

func TestLeaderCountsDecodingALargeRole(t *testing.T) {
	n, _ := withController(t)
	for _, req := range []proto.Message{
		&pb.AuthUserGrantRoleRequest{User: "root", Role: "controller"},
		&pb.AuthRoleAddRequest{Name: "controller"},
	} {
		if work := n.workOf(n.command(Server, req)); work < machines {
			t.Errorf("%T decodes %d permissions, and counts as %d", req, machines, work)
		}
	}
}

func TestKeepAlivesOfWideLeasesGoInShortEntries(t *testing.T) {
	n, controller := withController(t)
	entriesFor := func(lease int64) []Command {
		all := make([]KeepAlive, 1000)
		for i := range all {
			all[i] = KeepAlive{ID: lease, Credential: controller}
		}
		view := n.Pin()
		defer view.Release()
		return KeepAliveEntries(view, all, len(all))
	}
	same(t, "entries for a lease with no keys", len(entriesFor(narrowLease)), 1)

	renewed := 0
	for _, command := range entriesFor(wideLease) {
		count := len(n.applyCommand(command, true).TTLs)
		renewed += count
		if work := n.workOf(command); count*machines > StepWork || work < int64(count*machines) {
			t.Errorf("an entry has %d keep-alives, and counts as %d", count, work)
		}
	}
	same(t, "keep-alives", renewed, 1000)
}

// The walk changes from passing over keys to seeking at keysPerSeek.
func TestEveryKeyOfALeaseIsCheckedHoweverManyShareASpan(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	n.addUser("ann", readWrite("a/", "a0"), readWrite("c/", "c0"))
	ann := Credential{CommonName: "ann"}
	n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
	for i := range 3 * keysPerSeek {
		n.check(n.try(ann, putLeased("a/"+numbered(i), 1)).Err)
		n.check(n.try(ann, putLeased("c/"+numbered(i), 1)).Err)
		for _, foreign := range []string{"a", "a0", "b", string(schema.PrefixEnd([]byte("c/")))} {
			n.do(putLeased(foreign, 1))
			wantError(t, n.try(ann, putLeased("a/", 1)).Err, rpctypes.ErrGRPCPermissionDenied)
			n.do(del(foreign, ""))
		}
	}
}

func TestKeepAlivesAreJudgedAsTheLogWouldAnswerThem(t *testing.T) {
	n, controller := withController(t)
	n.addUser("ann")
	var all []KeepAlive
	for _, c := range []Credential{controller, {CommonName: "ann"}, {CommonName: "root"}, {Token: "forged"}, {}} {
		for _, id := range []int64{wideLease, narrowLease, 99} {
			all = append(all, KeepAlive{ID: id, Credential: c})
		}
	}
	judged := read(n, func(r backend.Reader) (Result, error) { return JudgeKeepAlives(r, all) })
	same(t, "the TTLs", judged.TTLs, n.applyCommand(KeepAlives(all), true).TTLs)
	same(t, "the first of them", judged.TTLs[:6], []int64{60, 60, 0, Unsettled, 60, 0})
}

func TestKeepAlivesAreNotJudgedWhileAnExpiryIsAJob(t *testing.T) {
	n := newNode(t)
	granted := n.do(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
	n.check(n.applyCommand(Expire([]LeaseStamp{{ID: 1, Renewed: granted.Index}}).AsJob(), false).Err)
	view := n.Pin()
	defer view.Release()
	_, err := JudgeKeepAlives(view, []KeepAlive{{ID: 1}})
	wantError(t, err, ErrBehindJob)
}
