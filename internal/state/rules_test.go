package state

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"pgregory.net/rapid"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
)

func (n *node) tryRule(c Credential, rule auth.Rule, remove bool) error {
	return n.applyCommand(ChangeRule(c, auth.RuleChange{Rule: rule, Remove: remove}), true).Err
}

func (n *node) setRule(kind auth.RuleKind, role, text, permission string) {
	n.check(n.tryRule(Server, auth.Rule{Kind: kind, Role: role, Text: text, Permission: permission}, false))
}

// nodeWithFleet has the role fleet, whose holders may write under /s/NAME/.
func nodeWithFleet(t testing.TB, patterns ...string) *node {
	n := newNodeAt(t, compat.Sixth)
	n.enableAuth()
	n.do(&pb.AuthRoleAddRequest{Name: "fleet"})
	n.setRule(auth.OwnPrefix, "fleet", "/s/{user}/", "readwrite")
	for _, pattern := range patterns {
		n.setRule(auth.Names, "fleet", pattern, "")
	}
	return n
}

func jwtOf(subject string) Credential { return auth.Outsider(auth.JWTSource, subject) }

// expectPut goes through the log, and requires a read of the key to fare alike.
func (n *node) expectPut(t *testing.T, c Credential, key string, want error) {
	t.Helper()
	wrote := n.try(c, &pb.PutRequest{Key: []byte(key)}).Err
	read := n.queryError(c, &pb.RangeRequest{Key: []byte(key)})
	if !errors.Is(wrote, want) || !errors.Is(read, want) {
		t.Errorf("%+v on %s: the write gave %v and the read %v, want %v", c, key, wrote, read, want)
	}
}

var errDenied = rpctypes.ErrGRPCPermissionDenied

func TestAPatternGivesEachNameOfItsSourceAPrefix(t *testing.T) {
	n := nodeWithFleet(t, "uri:spiffe://corp/m/*", "jwt:m-*", "m[1]?-*")
	spiffe := auth.Outsider(auth.URISource, "spiffe://corp/m/7")
	n.expectPut(t, spiffe, "/s/uri:spiffe:%2F%2Fcorp%2Fm%2F7/k", nil)
	n.expectPut(t, jwtOf("m-1"), "/s/jwt:m-1/k", nil)
	n.expectPut(t, auth.Present("", "m[1]?-1"), "/s/m[1]?-1/k", nil)

	n.expectPut(t, jwtOf("m-1"), "/s/jwt:m-10/k", errDenied)
	n.expectPut(t, jwtOf("m-1"), "/s/jwt:m-1", errDenied)
	n.expectPut(t, jwtOf("m-1/x"), "/s/jwt:m-1%2Fx/k", errDenied)
	n.expectPut(t, jwtOf("spiffe://corp/m/7"), "/s/jwt:spiffe:%2F%2Fcorp%2Fm%2F7/k", errDenied)
	n.expectPut(t, jwtOf("root"), "/s/root/k", errDenied)
	n.expectPut(t, auth.Present("", "m1x-1"), "/s/m1x-1/k", errDenied)
	n.expectPut(t, auth.Present("", "jwt:m-1"), "/s/jwt:m-1/k", errDenied)
	n.expectPut(t, auth.Present("", "jwt:m-1"), "/s/jwt%3Am-1/k", errDenied)
	n.expectPut(t, auth.Present(jwtOf("m-1").Token, ""), "/s/jwt:m-1/k", rpctypes.ErrGRPCInvalidAuthToken)
}

// Promises: access-20.
func TestNoTwoCallersShareAKeyOfTheirOwnPrefixes(t *testing.T) {
	var patterns []string
	for slashes := range 5 {
		for _, source := range []string{"", auth.URISource, auth.JWTSource} {
			patterns = append(patterns, source+"*"+strings.Repeat("/*", slashes))
		}
	}
	n := nodeWithFleet(t, patterns...)
	parts := rapid.SampledFrom([]string{"a", "/", "%", "2F", "%2F", "%3A", ":", "jwt:", "jwt", "{user}", "\x00", "\xff"})
	callers := rapid.Custom(func(t *rapid.T) Credential {
		name := strings.Join(rapid.SliceOfN(parts, 1, 3).Draw(t, "parts"), "")
		all := []Credential{auth.Present("", name), jwtOf(name), auth.Outsider(auth.URISource, name)}
		return rapid.SampledFrom(all).Draw(t, "source")
	})
	view := n.Pin()
	defer view.Release()
	rapid.Check(t, func(t *rapid.T) {
		drawn := rapid.SliceOfNDistinct(callers, 30, 30, rapid.ID).Draw(t, "callers")
		for _, owner := range drawn {
			list, err := auth.ListRules(view, auth.CallerOf(owner, true), nil)
			n.check(err)
			if len(list.Rules) == 0 || MayRead(view, owner, []byte(list.Rules[len(list.Rules)-1].Text), nil) != nil {
				if owner.Token != "" {
					t.Fatalf("%+v may not read its own prefix, of %+v", owner, list)
				}
				continue // a common name that looks like an outside one
			}
			prefix := []byte(list.Rules[len(list.Rules)-1].Text)
			for _, other := range drawn {
				if other != owner && MayRead(view, other, prefix, nil) == nil {
					t.Fatalf("%+v may read %q, which is the prefix of %+v", other, prefix, owner)
				}
			}
		}
	})
}

// Promises: access-20.
func TestNoNameReachesAnothersKeysThroughASecondPrefix(t *testing.T) {
	names := []string{"a", "b", "ab", "z"}
	prefixes := rapid.Custom(func(t *rapid.T) string {
		parts := rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "b"}), 1, 3).Draw(t, "parts")
		place := rapid.IntRange(0, len(parts)-1).Draw(t, "place")
		return strings.Join(slices.Insert(parts, place, "{user}"), "/")
	})
	n := nodeWithFleet(t)
	n.do(&pb.AuthRoleAddRequest{Name: "other"})
	n.check(n.tryRule(Server, auth.Rule{Kind: auth.OwnPrefix, Role: "fleet", Text: "/s/{user}/"}, true))
	rapid.Check(t, func(t *rapid.T) {
		first, second := prefixes.Draw(t, "first"), prefixes.Draw(t, "second")
		n.setRule(auth.OwnPrefix, "fleet", first, "read")
		refusal := n.tryRule(Server, auth.Rule{Kind: auth.OwnPrefix, Role: "other", Text: second, Permission: "read"}, false)
		if refusal == nil {
			n.check(n.tryRule(Server, auth.Rule{Kind: auth.OwnPrefix, Role: "other", Text: second}, true))
		}
		n.check(n.tryRule(Server, auth.Rule{Kind: auth.OwnPrefix, Role: "fleet", Text: first}, true))

		shared := false
		for _, one := range names {
			for _, another := range names {
				x, y := strings.Replace(first, "{user}", one, 1), strings.Replace(second, "{user}", another, 1)
				shared = shared || one != another && (strings.HasPrefix(x, y) || strings.HasPrefix(y, x))
			}
		}
		if shared && refusal == nil {
			t.Fatal("two names share keys, and the second prefix was accepted")
		}
	})
	for _, apart := range []string{"/s/{user}/", "/s/{user}/logs/", "/t/logs/{user}/", "{user}/", "/t/log/s/{user}/"} {
		n.setRule(auth.OwnPrefix, "fleet", apart, "read")
	}
}

// Promises: access-20.
func TestAUserNeverSharesANameOrAPlaceholderWithAnOutsider(t *testing.T) {
	n := nodeWithFleet(t, "jwt:*")
	n.expectPut(t, jwtOf("a"), "/s/jwt:a/k", nil)
	n.addUser("jwt:a", permit(authpb.Permission_READWRITE, "/t/{user}/", "/t/{user}0"))
	user := n.login("jwt:a")
	n.expectPut(t, user, "/t/{user}/k", nil)
	n.expectPut(t, user, "/t/jwt%3Aa/k", errDenied)
	n.expectPut(t, user, "/s/jwt:a/k", errDenied)
	n.expectPut(t, jwtOf("a"), "/t/{user}/k", errDenied)
	n.expectPut(t, jwtOf("a"), "/s/jwt:a/k", errDenied)
	if _, err := n.query(jwtOf("a"), &pb.AuthUserGetRequest{Name: "jwt:a"}); !errors.Is(err, errDenied) {
		t.Errorf("the outsider's look at the user gave %v", err)
	}
}

func TestABlockHoldsAtOnceAgainstEveryKindOfCredential(t *testing.T) {
	n := nodeWithFleet(t, "jwt:*", "*")
	n.addUser("admin")
	n.do(&pb.AuthUserGrantRoleRequest{User: "admin", Role: "root"})
	callers := map[string]Credential{"jwt:a": jwtOf("a"), "b": auth.Present("", "b"), "admin": n.login("admin")}
	for name, c := range callers {
		key := "/s/" + name + "/k"
		n.expectPut(t, c, key, nil)
		n.setRule(auth.Blocked, "", name, "")
		n.expectPut(t, c, key, errDenied)
		if _, err := n.tryLogin(name, password); !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
			t.Errorf("the login of %s gave %v", name, err)
		}
		n.check(n.tryRule(Server, auth.Rule{Kind: auth.Blocked, Text: name}, true))
		n.expectPut(t, c, key, nil)
	}
}

// Promises: access-13.
func TestAUserWhoseNameFitsAPatternIsDeletedOnlyOnceItIsBlocked(t *testing.T) {
	n := nodeWithFleet(t, "m-*")
	n.addUser("m-1")
	if err := n.try(Server, &pb.AuthUserDeleteRequest{Name: "m-1"}).Err; err == nil {
		t.Error("it was deleted, and its certificate keeps the role")
	}
	n.setRule(auth.Blocked, "", "m-1", "")
	n.do(&pb.AuthUserDeleteRequest{Name: "m-1"})
	n.expectPut(t, auth.Present("", "m-1"), "/s/m-1/k", errDenied)
}

func TestADeletedRoleLeavesNoRulesToItsSuccessor(t *testing.T) {
	n := nodeWithFleet(t, "jwt:*")
	n.expectPut(t, jwtOf("a"), "/s/jwt:a/k", nil)
	n.do(&pb.AuthRoleDeleteRequest{Role: "fleet"}, &pb.AuthRoleAddRequest{Name: "fleet"})
	n.do(&pb.AuthRoleGrantPermissionRequest{Name: "fleet", Perm: readWrite("/", "0")})
	n.expectPut(t, jwtOf("a"), "/s/jwt:a/k", errDenied)
}

func TestARuleThatCouldMisleadIsRefused(t *testing.T) {
	n := nodeWithFleet(t, "jwt:*")
	prefix := func(text string) auth.Rule {
		return auth.Rule{Kind: auth.OwnPrefix, Role: "fleet", Text: text, Permission: "read"}
	}
	for _, rule := range []auth.Rule{
		prefix("/s/{user}"), prefix("/s/{user}-x/"), prefix("/s/x{user}/"), prefix("/s/"), prefix("/{user}/{user}"),
		{Kind: auth.OwnPrefix, Role: "fleet", Text: "/s/{user}/", Permission: "all"},
		{Kind: auth.Names, Role: "root", Text: "jwt:*"}, {Kind: auth.Names, Role: "none", Text: "jwt:*"},
		{Kind: auth.Names, Role: "fleet", Text: "spiffe://corp/*"}, {Kind: auth.Names, Role: "fleet", Text: "uri:**"},
		{Kind: auth.Empowered, Role: "fleet", Text: "root"}, {Kind: "other", Role: "fleet", Text: "backup"},
		{Kind: auth.Blocked, Text: "root"}, {Kind: auth.Blocked},
		{Kind: auth.Blocked, Text: strings.Repeat("n", schema.MaxKeyBytes+1)},
	} {
		if n.tryRule(Server, rule, false) == nil {
			t.Errorf("%.80v was accepted", rule)
		}
	}
	grab := auth.Rule{Kind: auth.Empowered, Role: "fleet", Text: "backup"}
	if err := n.tryRule(jwtOf("a"), grab, false); !errors.Is(err, errDenied) {
		t.Errorf("a holder's own change gave %v", err)
	}
}

func TestBeforeVersion6AnOutsiderHasAnInvalidTokenAndNoRuleIsProposed(t *testing.T) {
	n := newNodeAt(t, compat.Fifth)
	n.enableAuth()
	n.expectPut(t, jwtOf("a"), "k", rpctypes.ErrGRPCInvalidAuthToken)
	if err := ChangeRule(Server, auth.RuleChange{}).Check(compat.Fifth); !errors.Is(err, ErrNotUpgraded) {
		t.Errorf("got %v", err)
	}
}
