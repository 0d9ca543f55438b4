package state

import (
	"runtime"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// heapPerToken returns what each new token leaves on the heap when 100 users share a role with 1,000 permissions.
func heapPerToken(t testing.TB) int64 {
	const users, permissions, tokens = 100, 1000, 2000
	n := newNode(t)
	n.enableAuth()
	n.addUser("shared")
	for i := range permissions {
		n.do(&pb.AuthRoleGrantPermissionRequest{Name: "shared", Perm: readWrite(numbered(i), "")})
	}
	for i := range users {
		n.addUser(numbered(i), readWrite("own/"+numbered(i), ""))
		n.do(&pb.AuthUserGrantRoleRequest{User: numbered(i), Role: "shared"})
	}
	var issued []string
	for i := range tokens {
		issued = append(issued, n.openSession(n.forge(numbered(i%users), forSession)))
	}
	n.flush()
	v := n.Pin()
	defer v.Release()
	before := liveHeap()
	for i, token := range issued {
		n.check(MayRead(v, Credential{Token: token}, []byte(numbered(i%permissions)), nil))
	}
	return (liveHeap() - before) / tokens
}

func TestTokensShareTheirRolesPermissions(t *testing.T) {
	size := heapPerToken(t)
	if t.Log(size, "bytes a token"); size > 2000 {
		t.Error("that is more than a token and a user need")
	}
}

// A caller who does not come back must not keep the role as it was then.
func TestCallersLeaveNoCopiesOfARoleThatKeepsChanging(t *testing.T) {
	const callers, roleBytes = 200, 1 << 20
	n := newNode(t)
	n.enableAuth()
	n.addUser("ann", readWrite("a", strings.Repeat("z", roleBytes)))
	n.flush()
	before := liveHeap()
	for i := range callers {
		n.do(&pb.AuthRoleGrantPermissionRequest{Name: "ann", Perm: readWrite(numbered(i), "")})
		n.check(n.queryError(Credential{Token: n.openSession(n.forge("ann", forSession))}, keys("b", "")))
		if i%10 == 9 {
			n.flush()
		}
	}
	if copies := (liveHeap() - before) / roleBytes; copies > callers/2 {
		t.Errorf("the heap has grown by %d copies of the role", copies)
	}
}

// Each check follows an edit, and would find the last one's rights if they outlived it.
func TestCachedRightsFollowEveryEdit(t *testing.T) {
	n := newNode(t)
	n.enableAuth()
	n.addUser("other")
	n.addUser("ann", readWrite("a", ""))
	token := Credential{Token: n.openSession(n.forge("ann", forSession))}
	for _, step := range []struct {
		edit     proto.Message
		readable string
	}{
		{&pb.AuthRoleAddRequest{Name: "new"}, "a"},
		{&pb.AuthRoleGrantPermissionRequest{Name: "ann", Perm: readWrite("b", "")}, "ab"},
		{&pb.AuthRoleGrantPermissionRequest{Name: "other", Perm: readWrite("c", "")}, "ab"},
		{&pb.AuthUserGrantRoleRequest{User: "ann", Role: "other"}, "abc"},
		{&pb.AuthRoleRevokePermissionRequest{Role: "ann", Key: []byte("a")}, "bc"},
		{&pb.AuthRoleDeleteRequest{Role: "other"}, "b"},
		{&pb.AuthRoleAddRequest{Name: "other"}, "b"},
		{&pb.AuthUserRevokeRoleRequest{Name: "ann", Role: "ann"}, ""},
		{&pb.AuthUserGrantRoleRequest{User: "ann", Role: "root"}, "abc"},
		{&pb.AuthUserDeleteRequest{Name: "ann"}, ""},
	} {
		n.do(step.edit)
		for _, c := range []Credential{token, {CommonName: "ann"}} {
			readable := ""
			for _, key := range "abc" {
				if n.queryError(c, keys(string(key), "")) == nil {
					readable += string(key)
				}
			}
			if readable != step.readable {
				t.Errorf("after %T %v, %q are readable, want %q", step.edit, step.edit, readable, step.readable)
			}
		}
	}
}
