package upkeep

import (
	"cmp"
	"context"
	"time"

	"github.com/swapline/swapline/internal/metric"
)

// retentionSteps is in how many steps the retained history is turned over,
// so at most a tenth more is kept than was asked for.
const retentionSteps = 10

// shortGrace replaces revisionGrace if it is a duration. Only a test's build sets it, with the linker's -X.
var shortGrace string

// A Retention compacts the history that is older than the operator asked for.
type Retention struct {
	replica Replica
	// What stays is the last period, and that many revisions before it.
	period    time.Duration
	revisions int64
	// sightings are kept on every replica, so that a new leader can carry on at once.
	sightings []sighting
}

// sighting is the revision that this replica had at some time.
type sighting struct {
	at       time.Time
	revision int64
}

// NewRetention keeps a period of history, or a count of revisions. If both are
// zero it compacts nothing.
func NewRetention(r Replica, period time.Duration, revisions int64) *Retention {
	declare := metric.In(r.Metrics)
	declare.GaugeFunc("etcd_debugging_mvcc_current_revision", "The newest revision.", func() float64 { return float64(r.mark().Revision) })
	declare.GaugeFunc("etcd_debugging_mvcc_compact_revision", "The oldest revision that can be read.", func() float64 { return float64(r.mark().Floor) })
	if revisions > 0 {
		short, _ := time.ParseDuration(shortGrace) // zero if it is not set
		period = cmp.Or(short, revisionGrace)
	}
	return &Retention{replica: r, period: period, revisions: revisions}
}

// Tend compacts if that is due. It is called about once a second.
func (k *Retention) Tend(ctx context.Context) error {
	floor := k.due(sighting{time.Now(), k.replica.mark().Revision})
	if !k.replica.Leading() {
		return nil
	}
	return k.replica.compact(ctx, floor)
}

// due notes a sighting, and returns the floor that has come due since the last. It is not above zero if none has.
func (k *Retention) due(now sighting) (floor int64) {
	if k.period == 0 {
		return 0
	}
	if len(k.sightings) == 0 || now.at.Sub(k.sightings[len(k.sightings)-1].at) >= k.period/retentionSteps {
		k.sightings = append(k.sightings, now)
	}
	for len(k.sightings) > 0 && now.at.Sub(k.sightings[0].at) >= k.period {
		floor, k.sightings = k.sightings[0].revision-k.revisions, k.sightings[1:]
	}
	return floor
}
