package state

import (
	"testing"

	"github.com/swapline/swapline/internal/state/auth"
)

// Promises: watch-10.
func TestAChangeOfARuleHasOnlyItsRolesWatchersCheckedAgain(t *testing.T) {
	n := nodeWithFleet(t)
	checked := func(change auth.RuleChange) []auth.Subject {
		var fx Effects
		b := n.Begin()
		result, err := Apply(b, b.Mark().Index+1, b.Mark().Term, ChangeRule(Server, change), false, &fx)
		n.check(err)
		n.check(result.Err)
		b.Publish()
		return fx.Recheck
	}
	holders := []auth.Subject{{Name: "fleet", Role: true}}
	pattern := auth.Rule{Kind: auth.Names, Role: "fleet", Text: "jwt:m-*"}
	n.expectPut(t, jwtOf("m-1"), "/s/jwt:m-1/k", errDenied)
	same(t, "after a new pattern", len(checked(auth.RuleChange{Rule: pattern})), 0)
	n.expectPut(t, jwtOf("m-1"), "/s/jwt:m-1/k", nil)

	narrower := auth.Rule{Kind: auth.OwnPrefix, Role: "fleet", Text: "/s/{user}/", Permission: "write"}
	same(t, "after a narrower prefix", checked(auth.RuleChange{Rule: narrower}), holders)
	same(t, "after a pattern's removal", checked(auth.RuleChange{Rule: pattern, Remove: true}), holders)
	n.expectPut(t, jwtOf("m-1"), "/s/jwt:m-1/k", errDenied)
}
