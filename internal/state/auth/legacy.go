package auth

import (
	"bytes"
	"cmp"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Only the entries of old logs and archives reach this file: a client can no longer present a bare claim.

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
		b.Put(schema.MetaBucket, claimGraceKey, append(appendMillis(schema.AppendInt(nil, int64(cluster)), clock.now), a.secret...))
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
	if g.secret = d.Rest; d.Bad {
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
