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

// CallerOf returns who sent a command that the log has accepted, or "" if that is not known.
// While authentication is off, nobody checks a session's token, so that names no caller then.
func CallerOf(c Credential, enabled bool) string {
	switch {
	case c.otherName() != "":
		return c.CommonName
	case isOutside(c.Token):
		return c.Token[len(outsidePrefix):]
	case c.Token == "" || !enabled:
		return c.CommonName
	case isHidden(c.Token):
		return ClaimedName(ClaimIn(c.Token))
	}
	return ClaimedName(c.Token)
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
