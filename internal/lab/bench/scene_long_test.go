//go:build faults

package bench

import (
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/record"
)

// TestScenesGiveRightAnswers plays each scene in miniature, and makes sure that what
// sets it apart did happen. The gates that depend on the machine's speed are left alone.
func TestScenesGiveRightAnswers(t *testing.T) {
	const miniature = "--size 0.003 --scale 0.05 --reads 10000 --keep-alives 400 --warmup 0s --steady 2s --settle 2s --workers 2 --scene "
	succeeded := func(r *Result, kind record.Kind) bool {
		sum := r.Record.Sum(record.Window{To: r.Timeline.End}, kind)
		return sum.Count > sum.Failed
	}
	swapped := func(r *Result) bool { return r.Summary.Installs > 0 && r.Summary.CatchUp > 0 }
	struck := func(r *Result) bool { return swapped(r) && r.Casualty != "" }
	// A partition makes a short outage enough, where a paused replica's sockets would hold all that it missed.
	const brief = " --fault partition --retain 1s"
	// But only a pause leaves the watchers on the replica.
	const paused = " --writes 12000 --retain 2s"
	cases := map[string]struct {
		flags    string
		happened func(*Result) bool
	}{
		"standard": {brief + " --history 4s --compact-every 1s", func(r *Result) bool {
			return swapped(r) && r.Setup.Ageing.Times > 0 && r.Compactions > 0 && r.Setup.TLS && r.Setup.Auth
		}},
		"forgotten": {paused + " --compact-every 500ms --watches 200", func(r *Result) bool { return swapped(r) && r.Record.Rewatches > 0 }},
		"crowd": {brief, func(r *Result) bool {
			return swapped(r) && succeeded(r, record.Stream) && r.Defragmented != "" && crowdIsAimed(r)
		}},
		"push": {brief + " --lease-churn 20", func(r *Result) bool {
			return swapped(r) && succeeded(r, record.Broadcast) && succeeded(r, record.Lease)
		}},
		"small-keys": {brief, func(r *Result) bool { return swapped(r) && r.Load.dataset().Keys() > 30_000 }},
		"tight":      {brief + " --memory 0", func(r *Result) bool { return swapped(r) && succeeded(r, record.Stream) }},
		"watchers": {paused + " --watches 5000", func(r *Result) bool {
			events := r.Summary.Steady.Latency
			return swapped(r) && 2*events[record.VictimEvent].Count > events[record.Event].Count
		}},
		"cloud": {brief + " --round-trip 30ms", func(r *Result) bool {
			return swapped(r) && r.Summary.Steady.Latency[record.Write].P50.Milliseconds() >= 30
		}},
		"cold":    {"", func(r *Result) bool { return r.Elections > 0 && r.Summary.Serving > 0 }},
		"failure": {brief, struck},
	}
	for _, scene := range scenes[1:] {
		if strings.HasPrefix(scene.flags, fleetFlags) {
			continue // TestFleetsGiveRightAnswers plays it
		}
		t.Run(scene.name, func(t *testing.T) {
			t.Parallel()
			c := cases[scene.name]
			o, binary := mustParse(t, miniature+scene.name+c.flags), clustertest.Binary(t)
			o.Server, o.Worker, o.Dir = binary+" serve", []string{binary, "bench", "worker"}, t.TempDir()
			r, err := Run(t.Context(), o)
			if requireRight(t, r, err); !c.happened(r) {
				t.Errorf("the scene was not played:\n%s", r.Report())
			}
		})
	}
}

// crowdIsAimed reports whether the victim got more reads than its fifth of those with a set rate, and
// the others no more than those and its refusals. How many the crowd makes depends on the machine.
func crowdIsAimed(r *Result) bool {
	steady := r.Summary.Steady
	paced := r.Load.pace().Reads * steady.Window.Length().Seconds()
	attempts, atVictim := steady.Latency[record.Wait].Count, steady.Latency[record.VictimWait].Count
	repeated := attempts - steady.Latency[record.Read].Count - steady.Latency[record.Serializable].Count
	return float64(atVictim) > paced/4 && float64(attempts-atVictim-repeated) < paced
}
