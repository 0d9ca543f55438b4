package auth

import (
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state/schema"
)

// A hidden token is "3.INDEX.DIGEST.CLAIM". It names the same session to the state
// machine, holds nothing that the file does not, and [Present] refuses it from a client.
const hiddenPrefix = "3."

// Hide returns the hidden form of a session's token.
func Hide(token string) (_ string, hidden bool) {
	if !strings.HasPrefix(token, sessionPrefix) {
		return token, false
	}
	ref, claim := splitSessionToken(token)
	return ref.hidden(claim), true
}

func (ref sessionRef) hidden(claim string) string {
	return hiddenPrefix + strconv.FormatUint(ref.index, 10) + "." + tokenEncoding.EncodeToString(ref.digest[:]) + "." + claim
}

func isHidden(token string) bool { return strings.HasPrefix(token, hiddenPrefix) }

// digestIn returns the digest in the part of a hidden token after its index.
func digestIn(private string) (digest tokenDigest) {
	encoded, _, _ := strings.Cut(private, ".")
	decoded, _ := tokenEncoding.DecodeString(encoded) // a wrong one names no session
	copy(digest[:], decoded)
	return digest
}

// hiddenHolder refuses what a replica of an earlier release would.
func (a settings) hiddenHolder(token string) (*Principal, error) {
	rules, err := schema.RulesOf(a.r)
	if err != nil {
		return nil, err
	}
	if !rules.HiddenTokens {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return a.sessionHolder(token)
}
