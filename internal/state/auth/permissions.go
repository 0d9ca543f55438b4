package auth

import (
	"slices"
	"strings"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A Subject is a user or a role. The zero Subject stands for all of them.
type Subject struct {
	Name string
	Role bool

	// These two are only for the caches. With Prefix it is all the names that start with Name, and with Policy the
	// list of rules.
	Prefix, Policy bool
}

// Permissions are what one caller may do in one state. A stream repeats its checks from their [Summary].
type Permissions struct {
	// Lasting stands for the same caller in later states. It does not expire
	// with a token, but ends when a change to the user would have ended the token.
	Lasting Credential
	caller  *Principal
}

// PermissionsOf returns what a credential that has just passed a query may do in r.
// That query may have been answered by a peer, from a state with sessions that
// r lacks. So of a token only the claim is checked here.
func PermissionsOf(r backend.Reader, c Credential) (Permissions, error) {
	p, err := identifyBy(r, c, settings.claimantIn)
	if err != nil {
		return Permissions{}, err
	}
	if c.Token != "" && p.exists && !isOutside(c.Token) {
		c = Credential{CommonName: p.name, seal: p.seal}
	}
	return Permissions{Lasting: c, caller: p}, nil
}

func (a settings) claimantIn(token string) (*Principal, error) {
	if isOutside(token) {
		return a.outsider(token)
	}
	if strings.HasPrefix(token, sessionPrefix) {
		_, token = splitSessionToken(token)
	}
	return a.claimant(token)
}

// MayRead authorises reading or watching a range in etcd's notation.
func (r Permissions) MayRead(key, end []byte) error { return r.caller.MayRead(key, end) }

// Holder returns whose permissions they are. The name is empty while authentication is off.
func (r Permissions) Holder() (name string, root bool) { return r.caller.name, r.caller.root }

// A Summary says whose [Permissions] are and where they come from, but not what they allow, which can be large.
// Streams keep it, and it passes between replicas.
type Summary struct {
	Token, CommonName, Seal string
	User                    string
	Roles                   []string
	server                  bool
}

// SummaryOf is for a credential that has not been looked up. It has no sources.
func SummaryOf(c Credential) Summary {
	return Summary{Token: c.Token, CommonName: c.CommonName, Seal: c.seal, server: c.server}
}

// Summary describes r.
func (r Permissions) Summary() Summary {
	s := SummaryOf(r.Lasting)
	if r.caller != nil {
		s.User, s.Roles = r.caller.name, r.caller.roles
	}
	return s
}

// Lasting returns [Permissions.Lasting].
func (s Summary) Lasting() Credential {
	return Credential{Token: s.Token, CommonName: s.CommonName, seal: s.Seal, server: s.server}
}

// Equal reports whether two summaries say the same.
func (s Summary) Equal(other Summary) bool {
	return s.Lasting() == other.Lasting() && s.User == other.User && slices.Equal(s.Roles, other.Roles)
}

// Sources yields the user and the roles that the permissions come from. The caller
// cannot lose the right to read until [Apply] names one of these, or everybody.
func (s Summary) Sources(yield func(Subject) bool) {
	if s.User == "" || !yield(Subject{Name: s.User}) {
		return
	}
	if other := s.Lasting().otherName(); other != "" && !yield(Subject{Name: other}) {
		return
	}
	for _, role := range s.Roles {
		if !yield(Subject{Name: role, Role: true}) {
			return
		}
	}
}
