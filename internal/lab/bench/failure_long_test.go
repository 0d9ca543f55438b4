//go:build faults

package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/record"
)

// TestFleetsRideOutFailures plays each failure in miniature. The gates that depend on the machine's speed are left alone.
func TestFleetsRideOutFailures(t *testing.T) {
	const (
		miniature  = "--plain --size 0.002 --workers 2 --retain 1s --warmup 0s --steady 1s --settle 4s --compact-every 0 "
		kubernetes = "--scene kubernetes --machines 2000 --connections 10 --page 30 "
		proxied    = "--scene proxied --machines 1500 --connections 10 --lapse 0 "
		direct     = "--scene direct --machines 500 --writes 100000 --broadcasts 2 "
		quickPings = " --ping 1s --ping-timeout 2s"
		noUnknown  = "no write through a survivor ends unknown"
	)
	for name, c := range map[string]struct {
		flags string
		gates []string
	}{
		"killed leader":  {kubernetes + "--fault kill-leader", []string{noUnknown}},
		"silent leader":  {proxied + "--fault silence-leader" + quickPings, []string{noUnknown}},
		"hung disk":      {direct + "--fault hang-leader", []string{noUnknown}},
		"hung in a swap": {proxied + "--fault partition --link-rate 1MB --mishap hang-leader", []string{noUnknown, "an install", "the mishap strikes in the swap"}},
		"dark zone":      {direct + "--fault dark-zone --outage 8s" + quickPings, []string{noUnknown, "both voters swap", "the replica catches up"}},
		"rolling restart": {
			direct + "--fault rolling-restart --drain-over 500ms --tls --auth", []string{"no request fails", "clients end up spread within 20%"},
		},
		"power cut": {proxied + "--fault power-cut", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, binary := mustParse(t, miniature+c.flags), clustertest.Binary(t, "-tags=troubles")
			o.Server, o.Worker, o.Dir = binary+" serve", []string{binary, "bench", "worker"}, t.TempDir()
			r, err := Run(t.Context(), o)
			requireRight(t, r, err)
			for _, gate := range append(c.gates, "every replica stays up") {
				if !slices.ContainsFunc(r.Summary.Gates, func(g Gate) bool { return g.Name == gate && g.Passed }) {
					t.Errorf("it does not pass %q", gate)
				}
			}
			if last := r.Record.Sum(record.Window{From: r.Timeline.End - o.Settle/4, To: r.Timeline.End}, record.Write); r.Elections == 0 || last.Count == last.Failed {
				t.Error("no other leader took writes at the end")
			}
			if strings.HasSuffix(c.flags, quickPings) && r.Record.Sum(record.Whole, record.Reconnect).Count == 0 {
				t.Error("no client noticed the silence")
			}
			if t.Failed() {
				t.Log(r.Report())
			}
		})
	}
}

func TestADarkZoneOfARunningClusterIsSeenAndJudged(t *testing.T) {
	t.Parallel()
	const outage = 8 * time.Second
	c := clustertest.Start(t, cluster.Options{
		Size: 5, Flags: []string{"--snapshot-count=300", "--snapshot-catchup-entries=300"},
		NodeFlags: func(index int) []string {
			if index%3 == 0 {
				return []string{"--leader-priority=1"}
			}
			return nil
		},
	})
	o := mustParse(t, "--plain --scene direct --size 0.002 --machines 500 --writes 100000 --warmup 0s "+
		"--steady 1s --settle 1s --compact-every 0 --fault dark-zone --ping 1s")
	o.Endpoints = c.Endpoints()
	restarted := make(chan error, 1)
	o.Notify = func(p Progress) {
		if p.Phase != Away {
			return
		}
		first, second := c.Nodes()[0], c.Nodes()[3]
		first.Pause()
		second.Pause()
		time.AfterFunc(outage, func() {
			first.LoseCounter()
			second.LoseCounter()
			restarted <- c.StartAll()
		})
	}
	r, err := Run(t.Context(), o)
	requireRight(t, r, err)
	if err := <-restarted; err != nil {
		t.Fatal(err)
	}
	if dark := r.Timeline.Returned - r.Timeline.Away; dark < outage-time.Second || r.Summary.WritesResumed == 0 || r.Summary.Installs < 2 || r.Summary.CatchUp == 0 {
		t.Errorf("dark for %v\n%s", dark, r.Report())
	}
}
