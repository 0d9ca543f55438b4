package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

// signatureMark, in a token's RANDOM, comes before a public key and its signature.
const signatureMark = "~"

// A Reserved is a session that was opened before its user was known, for a login that
// cannot wait for the log. Its digest is that of a public key, so it cannot cover the
// claim. The key signs that instead, and is only ever in one replica's memory.
//
// The log gets such a token only in its hidden form, so it needs cluster version 3.
type Reserved struct {
	ref sessionRef
	key ed25519.PrivateKey
}

// NewReserved is [NewSession] for nobody yet.
func NewReserved(now ClockReading, life time.Duration) (login []byte, session func(index uint64) Reserved) {
	public, key, _ := ed25519.GenerateKey(nil) // the system's source does not fail
	digest := digestOfKey(public)
	return encodeLogin(now, life, digest), func(index uint64) Reserved { return Reserved{sessionRef{index, digest}, key} }
}

// Name stands for the session's token in [NewReport], and opens nothing.
func (s Reserved) Name() string { return s.ref.hidden("") }

// Fresh reports whether r shows the session with over half of its life left.
func (s Reserved) Fresh(r backend.Reader) bool {
	session, left, _ := lifeLeft(r, s.ref)
	return left > session.life/2
}

// Stale reports whether r is new enough to show that the session is not fresh.
func (s Reserved) Stale(r backend.Reader) bool { return r.Mark().Index >= s.ref.index && !s.Fresh(r) }

// Token gives the session to the user in a claim. It must be called only once.
func (s Reserved) Token(claim, proof string) string {
	random := rand.Text()[:randomBytes] + proof
	signature := append(s.key.Public().(ed25519.PublicKey), ed25519.Sign(s.key, []byte(random+"."+claim))...)
	return sessionToken(s.ref.index, random+signatureMark+tokenEncoding.EncodeToString(signature)+"."+claim)
}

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
