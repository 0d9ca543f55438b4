package auth

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"strings"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Only the entries of old logs and archives reach this file: no build gives out such tokens any more.

var claimGraceKey = []byte("claimgrace")

// A claimGrace lets the bare claims that were issued before an upgrade run out.
// It holds for one cluster and one secret, so a restore ends it, and so does disabling authentication.
type claimGrace struct {
	cluster uint64
	began   time.Duration
	secret  []byte
}

// BeginClaimGrace is called as a running cluster leaves the first version.
func BeginClaimGrace(b *backend.Batch) error {
	a, authErr := loadSettings(b)
	cluster, clusterErr := schema.ClusterID(b)
	clock, clockErr := loadTokenClock(b)
	if a.enabled {
		grace := appendMillis(schema.AppendInt(nil, int64(cluster)), clock.now)
		b.Put(schema.MetaBucket, claimGraceKey, append(grace, a.secret...))
	}
	return cmp.Or(authErr, clusterErr, clockErr)
}

func loadClaimGrace(r backend.Reader) (*claimGrace, error) {
	stored, err := r.Get(schema.MetaBucket, claimGraceKey)
	if stored == nil {
		return nil, err
	}
	d := schema.Decoder{Rest: stored}
	g := &claimGrace{cluster: d.Uint(), began: takeMillis(&d)}
	g.secret = d.Rest
	if d.Bad {
		return nil, schema.Damaged("malformed grace for claims")
	}
	return g, nil
}

// takesBareClaims reports whether a claim is a token by itself.
func (a settings) takesBareClaims() (bool, error) {
	rules, err := schema.RulesOf(a.r)
	if err != nil || !rules.Sessions {
		return true, err
	}
	grace, graceErr := loadClaimGrace(a.r)
	cluster, clusterErr := schema.ClusterID(a.r)
	return grace != nil && grace.cluster == cluster && bytes.Equal(grace.secret, a.secret), cmp.Or(graceErr, clusterErr)
}

// signatureMark, in a token's RANDOM, comes before a public key and its signature. The third release
// opened some sessions before their users were known, under the digest of a key that later signed the
// claim.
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
