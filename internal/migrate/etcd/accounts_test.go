package etcd

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/swapline/swapline/internal/state/auth"
)

func TestTwoListingsGrantOnlyWhatBothDo(t *testing.T) {
	const read, write, both = authpb.Permission_READ, authpb.Permission_WRITE, authpb.Permission_READWRITE
	user := func(name string, roles ...string) *authpb.User { return &authpb.User{Name: []byte(name), Roles: roles} }
	role := func(name string, types ...authpb.Permission_Type) *authpb.Role {
		r := &authpb.Role{Name: []byte(name)}
		for key, kind := range types {
			r.KeyPermission = append(r.KeyPermission, &authpb.Permission{Key: []byte{byte(key)}, PermType: kind})
		}
		return r
	}
	got := common(auth.Accounts{
		Revision: 5, Users: []*authpb.User{user("left"), user("stays", "kept", "lost")},
		Roles: []*authpb.Role{role("deleted"), role("kept", both, both, read, read, both)},
	}, auth.Accounts{
		Revision: 9, Users: []*authpb.User{user("new"), user("stays", "gained", "kept")},
		Roles: []*authpb.Role{role("gained"), role("kept", both, write, both, write)},
	})
	want := auth.Accounts{Revision: 5, Users: []*authpb.User{user("stays", "kept")}, Roles: []*authpb.Role{role("kept", both, write, read)}}
	if diff := cmp.Diff(want, got, protocmp.Transform()); diff != "" {
		t.Error(diff)
	}
}
