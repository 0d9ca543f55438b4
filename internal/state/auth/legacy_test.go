package auth

import (
	"crypto/ed25519"
	"strings"
	"testing"
)

// Whoever has a backup can sign any claim.
func TestSignedTokenOfTheThirdReleaseTakesNoOtherClaim(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	signature := tokenEncoding.EncodeToString(append(public, ed25519.Sign(key, []byte("proof.claim"))...))
	given, session := "proof~"+signature+".claim", hashOf("~"+string(public))
	if digestOf(given) != session {
		t.Error("the token does not open its session")
	}
	for what, token := range map[string]string{
		"another claim":   strings.Replace(given, ".claim", ".other", 1),
		"another proof":   strings.Replace(given, "proof", "guess", 1),
		"a cut signature": strings.Replace(given, signature, signature[:len(signature)-4], 1),
		"the key alone":   "~" + string(public),
	} {
		if digestOf(token) == session {
			t.Error("the session opens with", what)
		}
	}
}
