package upkeep

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestRetentionKeepsWhatWasAskedForAndATenthMore(t *testing.T) {
	const perSecond = 100
	for name, c := range map[string]struct {
		period    time.Duration
		revisions int64
		wantAge   time.Duration
	}{
		"a period": {period: time.Minute, wantAge: time.Minute},
		"a count":  {revisions: 1000, wantAge: revisionGrace},
	} {
		k := NewRetention(Replica{Metrics: prometheus.NewRegistry()}, c.period, c.revisions)
		least := int64(c.wantAge.Seconds())*perSecond + c.revisions
		most := least + int64(c.wantAge.Seconds())*perSecond/retentionSteps
		var floor, revision int64
		for second := range int64(3600) {
			revision = second * perSecond
			floor = max(floor, k.due(sighting{time.Unix(second, 0), revision}))
			if kept := revision - floor; kept > most || floor > 0 && kept < least {
				t.Fatalf("%s: %d revisions are kept after %d s, want %d to %d", name, kept, second, least, most)
			}
		}
		for second := range int64(3600) {
			floor = max(floor, k.due(sighting{time.Unix(3600+second, 0), revision}))
		}
		if kept := revision - floor; kept != c.revisions {
			t.Errorf("%s: an idle store keeps %d revisions, want %d", name, kept, c.revisions)
		}
	}
}
