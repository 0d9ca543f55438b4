package auth

import (
	"crypto/ed25519"
	"strings"
)

// signatureMark, in a token's RANDOM, comes before a public key and its signature. The third release
// opened some sessions before their users were known, under the digest of a key that later signed the
// claim. No such token is given out any more, but one lives for as long as it is in use.
const signatureMark = "~"

// digestOf returns the digest of the session that the part of a token after its index opens.
func digestOf(private string) tokenDigest {
	front, claim, _ := strings.Cut(private, ".")
	random, encoded, signed := strings.Cut(front, signatureMark)
	if !signed {
		return hashOf(private)
	}
	signature, err := tokenEncoding.DecodeString(encoded)
	if err != nil || len(signature) != ed25519.PublicKeySize+ed25519.SignatureSize {
		return tokenDigest{}
	}
	public := signature[:ed25519.PublicKeySize]
	if !ed25519.Verify(public, []byte(random+"."+claim), signature[len(public):]) {
		return tokenDigest{}
	}
	return digestOfKey(public)
}

// digestOfKey hashes what no token without a signature can be.
func digestOfKey(public ed25519.PublicKey) tokenDigest { return hashOf(signatureMark + string(public)) }
