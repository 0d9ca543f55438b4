package auth

import (
	"strings"

	"github.com/swapline/swapline/internal/storage/backend"
)

// IsUser reports whether a user has that name.
func IsUser(r backend.Reader, name string) (bool, error) {
	u, err := findUser(r, name)
	return u != nil, err
}

// ClaimedName returns the user whom a token names, or "". It does not check the token.
func ClaimedName(token string) string {
	claim := strings.TrimPrefix(token, "Bearer ")
	if rest, ok := strings.CutPrefix(claim, sessionPrefix); ok {
		_, private, _ := strings.Cut(rest, ".")
		_, claim, _ = strings.Cut(private, ".")
	}
	_, encoded, _ := splitClaim(claim)
	name, _ := tokenEncoding.DecodeString(encoded) // a malformed one names whoever it names
	return string(name)
}
