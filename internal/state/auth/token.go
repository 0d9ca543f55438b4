package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
)

// A claim is "1.EXPIRY.NAME.SIGNATURE": a version, Unix seconds, and two fields
// in base64. The signature also covers the user's stored password, so the claim
// dies when that changes or the user is deleted.
//
// At the first cluster version a claim is the whole token. But whoever reads a
// backup can sign one. So from then on it has no expiry, and counts only as part
// of a [session]'s token.
const (
	claimPrefix = "1."
	noExpiry    = "0"
	// maxTokenBytes fits the longest user name.
	maxTokenBytes = 2 * schema.MaxKeyBytes
	// rejectedToken stands in for a token that is none of ours.
	rejectedToken = "-"
)

var tokenEncoding = base64.RawURLEncoding

// A Credential is what a client presented. Make it with [Present]. The token
// counts if there is one, and otherwise the name in the verified certificate.
type Credential struct {
	Token, CommonName string
	server            bool
	seal              string // of the token that this stands in for: see [Rights.Lasting]
}

// Server is the credential of the server's own requests. It passes every check,
// and no client can present it.
var Server = Credential{server: true}

// Invalid passes only while authentication is off.
var Invalid = Credential{Token: rejectedToken}

// IsServer reports whether c is [Server].
func (c Credential) IsServer() bool { return c.server }

// Resembles reports whether two credentials seem to be one user's. It is quick, and checks nothing.
func (c Credential) Resembles(other Credential) bool {
	const compared = 16 // of the signature, in which all of a user's tokens end
	if isOutside(c.Token) {
		return c.Token == other.Token && c.CommonName == other.CommonName
	}
	return c.CommonName == other.CommonName && c.Token[max(len(c.Token)-compared, 0):] == other.Token[max(len(other.Token)-compared, 0):]
}

// Present makes the credential of a client's request. A token without a session is refused later,
// and only if authentication is enabled. Bare claims count only in entries that are already in a log.
func Present(token, commonName string) Credential {
	c := Credential{Token: strings.TrimPrefix(token, "Bearer "), CommonName: commonName}
	if token != "" && (len(c.Token) > maxTokenBytes || !c.HasSession()) {
		c.Token = rejectedToken
	}
	return c
}

func splitClaim(claim string) (expiry, encodedName string, ok bool) {
	rest, ok := strings.CutPrefix(claim, claimPrefix)
	if !ok {
		return "", "", false
	}
	expiry, rest, _ = strings.Cut(rest, ".")
	encodedName, _, ok = strings.Cut(rest, ".")
	return expiry, encodedName, ok
}

func signClaim(secret []byte, u *user, expiry string) string {
	fields := claimPrefix + expiry + "." + tokenEncoding.EncodeToString(u.Name) + "."
	mac := hmac.New(sha256.New, secret)
	mac.Write(schema.AppendInt(schema.AppendBytes(schema.AppendBytes(nil, fields), u.Password), int64(u.passwordSet)))
	return fields + tokenEncoding.EncodeToString(mac.Sum(nil))
}

// sealBy digests all that ends a user's tokens when it changes.
func sealBy(secret []byte, u *user) string {
	fields := schema.AppendBytes(schema.AppendBytes(nil, secret), u.Password)
	sum := sha256.Sum256(schema.AppendInt(fields, int64(u.passwordSet)))
	return string(sum[:])
}

// bearer returns whom a token was issued to, if it is still valid.
func (a settings) bearer(token string) (*Principal, error) {
	if strings.HasPrefix(token, sessionPrefix) {
		return a.sessionHolder(token)
	}
	if isHidden(token) {
		return a.hiddenHolder(token)
	}
	if isOutside(token) {
		return a.outsider(token)
	}
	if taken, err := a.takesBareClaims(); err != nil {
		return nil, err
	} else if !taken {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return a.claimant(token)
}

// claimant returns the user whom a claim names, if its signature is right.
func (a settings) claimant(claim string) (*Principal, error) {
	if p, found := claimants.get(a.epoch, claim); found {
		return p, nil
	}
	expiry, encodedName, ok := splitClaim(claim)
	name, err := tokenEncoding.DecodeString(encodedName)
	if !ok || err != nil {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	signed, err := a.claimOf(string(name), expiry)
	if err != nil {
		return nil, err
	}
	if !hmac.Equal([]byte(claim), []byte(signed)) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	p, err := a.principal(string(name))
	if err == nil {
		claimants.put(a.epoch, strings.Clone(claim), p)
	}
	return p, err
}

// claimOf returns the one valid claim with that name and expiry, or "" if there is no such user.
func (a settings) claimOf(name, expiry string) (string, error) {
	u, err := findUser(a.r, name)
	if err != nil || u == nil {
		return "", err
	}
	if expiry != noExpiry {
		return signClaim(a.secret, u, expiry), nil
	}
	current, err := a.marksOf(u)
	return current.claim, err
}
