package status

import (
	"strings"
	"testing"
)

func TestTheTableHasRecentSyncsAndAbsentReadReplicas(t *testing.T) {
	survey := func(a, b Syncs) Cluster {
		a.Bounds, b.Bounds = []float64{0.001, 0.064}, []float64{0.001, 0.064}
		return Cluster{Absent: []string{"rack\n7"}, Replicas: []Replica{
			{ID: "1", Name: "slowed", Syncs: &a}, {ID: "2", Name: "restarted", Syncs: &b},
		}}
	}
	quick := func(count uint64) Syncs {
		return Syncs{Count: count, Seconds: float64(count) / 2000, Within: []uint64{count, count}}
	}
	now := survey(Syncs{Count: 10_010, Seconds: 5.5, Within: []uint64{10_000, 10_010}}, quick(4))
	now.CountSyncsSince(survey(quick(10_000), quick(10_000)))
	var table strings.Builder
	if err := now.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"at slowed: 50ms on average, and 99% within 64ms", "at restarted: 500µs on average, and 99% within 1ms",
		`are absent: "rack\n7".`,
	} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("got\n%s\nwant %q in it", &table, want)
		}
	}
}
