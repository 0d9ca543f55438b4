package auth

// A fleet's machines have identities already: a URI in a certificate, or a JWT. The replica that takes a call checks
// those, since that needs a clock and files, and passes on only the name, as it does a certificate's common name.
// The name travels in place of a token, in a form that [Present] refuses from a client.

import (
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
)

// An outside name begins with its source, so that no source can speak for another.
const (
	URISource = "uri:"
	JWTSource = "jwt:"

	// MaxOutsideBytes limits what follows the source. Each of the caller's writes has the name in the log.
	MaxOutsideBytes = 2048

	outsidePrefix = "4."
)

// Outsider returns the credential of a caller whom this replica has found to have a name from a source.
func Outsider(source, name string) Credential {
	if name == "" || len(name) > MaxOutsideBytes {
		return Invalid
	}
	return Credential{Token: outsidePrefix + source + name}
}

// UnlessBlocked returns c, a certificate's common name, as a credential that fails once the certificate's URI is
// blocked. uri is that one's [Outsider]. It is for a replica that names nobody by URIs, and needs cluster version 7.
func (c Credential) UnlessBlocked(uri Credential) Credential {
	if isOutside(uri.Token) {
		c.Token = uri.Token
	}
	return c
}

// otherName returns the URI that [Credential.UnlessBlocked] has added, or "".
func (c Credential) otherName() string {
	if c.CommonName == "" || !isOutside(c.Token) || c.IsGuest() {
		return ""
	}
	return c.Token[len(outsidePrefix):]
}

func isOutside(token string) bool { return strings.HasPrefix(token, outsidePrefix) }

// sourceOf is empty for the name of a user, or one in a certificate's subject.
func sourceOf(name string) string {
	for _, source := range [...]string{URISource, JWTSource} {
		if strings.HasPrefix(name, source) {
			return source
		}
	}
	return ""
}

// outsider returns what the token of an [Outsider] may do.
func (a settings) outsider(token string) (*Principal, error) {
	p, found := outsiders.get(a.epoch, token)
	if !found {
		token = strings.Clone(token)
		p = &Principal{name: token[len(outsidePrefix):], outside: true}
		if err := a.admitOutsider(p); err != nil {
			return nil, err
		}
		outsiders.put(a.epoch, token, p)
	}
	if p.exists {
		return p, nil
	}
	rules, err := schema.RulesOf(a.r)
	if err == nil && !rules.OutsideNames {
		return nil, rpctypes.ErrGRPCInvalidAuthToken // as a replica of an earlier release says
	}
	return p, err
}

// admitOutsider shuts out one whose name a user has. Earlier releases let a user have any name, and the two would
// share quotas and a place in the history.
func (a settings) admitOutsider(p *Principal) error {
	taken, err := IsUser(a.r, p.name)
	if err != nil || taken {
		p.shutOut = true
		return err
	}
	return a.giveRights(p)
}
