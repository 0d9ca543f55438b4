package admin

import "github.com/swapline/swapline/internal/state/auth"

// Both need the root role.
const (
	ChangeRule Method[auth.RuleChange, None] = "ChangeRule"
	// ListRules takes a name, or "" for all rules.
	ListRules Method[string, auth.RuleList] = "ListRules"
)
