package migrate

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/swapline/swapline/internal/state/auth"
)

// accountsIn reads "ann:a,b a=r1,w2": a user with two roles, and a role that may read the key 1 and write the key 2.
func accountsIn(text string) (a auth.Accounts) {
	isComma := func(r rune) bool { return r == ',' }
	for item := range strings.FieldsSeq(text) {
		if name, roles, isUser := strings.Cut(item, ":"); isUser {
			a.Users = append(a.Users, &authpb.User{Name: []byte(name), Roles: strings.FieldsFunc(roles, isComma)})
			continue
		}
		name, rights, _ := strings.Cut(item, "=")
		role := &authpb.Role{Name: []byte(name)}
		for _, right := range strings.FieldsFunc(rights, isComma) {
			kind := map[byte]authpb.Permission_Type{'r': authpb.Permission_READ, 'w': authpb.Permission_WRITE}[right[0]]
			role.KeyPermission = append(role.KeyPermission, &authpb.Permission{PermType: kind, Key: []byte(right[1:])})
		}
		a.Roles = append(a.Roles, role)
	}
	return a
}

// One too many would hide a change of a password, and one too few costs a wait.
func TestAListingExplainsNoMoreChangesThanItTakes(t *testing.T) {
	const before = "ann:a,b bob:a a=r1,w2 b="
	own, accounts := roster{users: map[string]*authpb.User{}, roles: map[string]*authpb.Role{}}, accountsIn(before)
	for _, u := range accounts.Users {
		own.users[string(u.Name)] = u
	}
	for _, role := range accounts.Roles {
		own.roles[string(role.Name)] = role
	}
	for after, want := range map[string]int{
		before:                             0,
		before + " eve:a":                  2,
		before + " c=r1":                   2,
		"ann:a,b a=r1,w2 b=":               1,
		"ann:a bob:a,b a=r1,w2 b=":         2,
		"ann:a,b bob:a a=w1 b=":            2,
		"ann:b bob: b=":                    1, // a role's deletion takes it from its holders
		"ann: bob:a a=r1,w2 b=":            1, // two calls would also delete ann and add her with another password
		"ann:a,b bob:a a=r1,w2 b=r1,r2,r3": 3,
	} {
		if got := own.leastChangesTo(accountsIn(after)); got != want {
			t.Errorf("%q takes %d changes, want %d", after, got, want)
		}
	}
}
