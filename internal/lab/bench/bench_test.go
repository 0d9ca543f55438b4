package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/record"
)

func tiny(t *testing.T, fault Fault) Options {
	o := Defaults()
	binary := clustertest.Binary(t)
	o.Server, o.Worker, o.Workers, o.Replicas, o.Dir = binary+" serve", []string{binary, "bench", "worker"}, 2, 3, t.TempDir()
	o.Data, o.Machines, o.Reads, o.Writes, o.KeepAlives, o.ScanKeys = 1_000_000, 30, 200, 300, 20, 100
	o.Fault, o.Warmup, o.Steady, o.Settle, o.Retain, o.CompactEvery = fault, 0, time.Second, time.Second, time.Second, time.Second
	return o
}

// requireRight leaves the gates that depend on the machine's speed alone.
func requireRight(t *testing.T, r *Result, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if r.Record.Wrong > 0 || len(r.Record.LateEvents) > 0 || r.Record.LeasesLost+r.Record.LeasesNeglected > 0 || r.Broken != "" || r.Record.Unchecked || r.Record.Checked() == 0 {
		t.Fatal(r.Report())
	}
}

func TestPauseForcesAnInstallWithTLSAuthAndAReadReplica(t *testing.T) {
	o := tiny(t, Pause)
	o.TLS, o.Auth, o.ReadReplicas = true, true, 1
	r, err := Run(t.Context(), o)
	requireRight(t, r, err)
	if r.Summary.Installs == 0 || r.Summary.CatchUp == 0 || r.Summary.Steady.Memory.Anonymous == 0 || len(r.Replicas) != 4 {
		t.Error(r.Report())
	}
	if left, _ := os.ReadDir(o.Dir); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
}

func TestClientsThatReconnectOverTLSLogInBesideABystander(t *testing.T) {
	for _, kind := range []string{"lean", "clientv3"} {
		o := tiny(t, Reconnect)
		if o.Client, o.Replicas, o.TLS, o.Auth, o.Users = kind, 1, true, true, 3; kind == "lean" {
			o.Machines = leastCrowd
		}
		r, err := Run(t.Context(), o)
		requireRight(t, r, err)
		during := r.Summary.During.Latency
		if during[record.Login].Count != o.Machines || during[record.Reconnect].Count != o.Machines || (during[record.Bystander].Count > 0) != (kind == "lean") {
			t.Error(r.Report())
		}
		if timed := during[record.CrowdLag].Count; timed < o.Machines {
			t.Errorf("the load generator's own lateness is known for %d dials of %d", timed, o.Machines)
		}
	}
}

func TestAnOverloadMultipliesTheRatesForAWhile(t *testing.T) {
	t.Parallel()
	o := tiny(t, Overload)
	o.Replicas, o.Overload, o.Outage, o.Settle = 1, 5, 5*time.Second, 0 // a generator that is late at either end sends its backlog at the other rate
	r, err := Run(t.Context(), o)
	requireRight(t, r, err)
	extra := (o.Overload - 1) * (r.Timeline.Returned - r.Timeline.Away).Seconds()
	for kind, rate := range map[record.Kind]float64{record.Write: o.Writes, record.KeepAlive: o.KeepAlives} {
		if sent, due := float64(r.Record.Sum(record.Whole, kind).Count), rate*(r.Timeline.End.Seconds()+extra); sent < 0.8*due || sent > 1.3*due {
			t.Errorf("%s: %.0f were sent, where %.0f were due", kind, sent, due)
		}
	}
}

func TestKilledLeaderIsTimedUntilWritesResume(t *testing.T) {
	o := tiny(t, KillLeader)
	o.Settle = 4 * time.Second
	r, err := Run(t.Context(), o)
	requireRight(t, r, err)
	if r.Summary.WritesResumed == 0 || r.Elections == 0 || r.Summary.During.Latency[record.Reconnect].Count == 0 {
		t.Error(r.Report())
	}
}

// pauseAndCutOff returns the hooks for an outage. A replica that was only paused
// would find raft's window of appends in its socket, and might need no file.
func pauseAndCutOff(t *testing.T, c *cluster.Cluster, n *cluster.Node) (away, back string) {
	dir := t.TempDir()
	ran := func(hook string) bool {
		return cluster.Poll(t.Context(), func() error {
			_, err := os.Stat(filepath.Join(dir, hook))
			return err
		}) == nil
	}
	go func() {
		if ran("away") {
			c.Partition(cluster.Reset, n)
		}
		if ran("back") {
			c.Heal()
		}
	}()
	return fmt.Sprintf("kill -STOP %d && touch '%s/away'", n.PID(), dir), fmt.Sprintf("kill -CONT %d && touch '%s/back'", n.PID(), dir)
}

func TestCopiesShareOneLoadAndMerge(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Size: 3, Proxy: true, Flags: []string{"--snapshot-count=200", "--snapshot-catchup-entries=200"}})
	followers, err := c.Followers(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	o := tiny(t, Outside)
	o.Endpoints, o.Copies, o.Workers = c.Endpoints(), 2, 1
	o.Victim, o.Outage = followers[0].ClientURL, 4*time.Second
	o.AwayHook, o.ReturnHook = pauseAndCutOff(t, c, followers[0])
	parts := runCopies(t, o)
	whole, err := Merge(parts)
	requireRight(t, whole, err)
	if whole.Summary.Installs == 0 || whole.Record.Checked() != parts[0].Record.Checked()+parts[1].Record.Checked() {
		t.Error(whole.Report())
	}
	if _, err := Merge(parts[:1]); err == nil {
		t.Error("half of a load merges")
	}
}

type observer func(kind record.Kind, due, took time.Duration, err error)

// swapWith is a made-up run at 100 linearizable reads each second, whose
// replica returns at 10 s.
func swapWith(change func(*Result, observer)) Summary {
	r := &Result{
		Load: Load{Reads: 200, Serializable: 0.5, Scale: 1}, Fault: Pause, Copies: 1, Record: record.New(),
		Timeline: Timeline{Steady: record.Window{To: 5 * time.Second}, Away: 5 * time.Second, Returned: 10 * time.Second, CaughtUp: 12 * time.Second, End: 17 * time.Second},
		Replicas: []Trace{{Leader: true}, {Victim: true, Installs: 1}},
	}
	r.Record.Start = time.Now()
	observe := func(kind record.Kind, due, took time.Duration, err error) {
		r.Record.Observe(kind, r.Record.Start.Add(due), r.Record.Start.Add(due+took), err)
	}
	observe(record.Scan, time.Second, time.Second, nil)
	change(r, observe)
	return summarize(r)
}

func TestLateReadSecondsCoverTheReturnUntilTheEnd(t *testing.T) {
	s := swapWith(func(_ *Result, observe observer) {
		observe(record.Read, 9*time.Second, time.Second, nil) // before the return
		observe(record.Read, 10*time.Second, 51*time.Millisecond, nil)
		observe(record.Read, 11*time.Second, 50*time.Millisecond, nil)
		observe(record.Serializable, 11*time.Second, time.Second, nil)
		observe(record.Read, 16*time.Second, time.Millisecond, errors.New("failed"))
		observe(record.Read, 17*time.Second, time.Second, nil) // after the end
	})
	if s.LateReads != 2 || s.LateReadSeconds != 0.02 || s.CatchUp != 2*time.Second || !s.Passed {
		t.Errorf("the summary is %+v", s)
	}
}

func TestEachGateCanFail(t *testing.T) {
	for gate, change := range map[string]func(*Result, observer){
		"no wrong answer":     func(r *Result, _ observer) { r.Record.WrongAnswer(errors.New("stale")) },
		"no read waits":       func(_ *Result, observe observer) { observe(record.Wait, 11*time.Second, 501*time.Millisecond, nil) },
		"over 500 ms":         func(_ *Result, observe observer) { observe(record.Wait, time.Second, 501*time.Millisecond, nil) }, // before the fault
		"no new connection":   func(_ *Result, observe observer) { observe(record.Connect, 11*time.Second, 501*time.Millisecond, nil) },
		"no lease lost":       func(r *Result, _ observer) { r.Record.LeasesLost = 1 },
		"renews every lease":  func(r *Result, _ observer) { r.Record.LeasesNeglected = 1 },
		"to a scan":           func(_ *Result, observe observer) { observe(record.Scan, 11*time.Second, 1501*time.Millisecond, nil) },
		"its share":           func(_ *Result, observe observer) { observe(record.VictimWait, time.Second, time.Millisecond, nil) },
		"stays up":            func(r *Result, _ observer) { r.Replicas[0].Lost = true },
		"no election":         func(r *Result, _ observer) { r.Elections = 1 },
		"one install":         func(r *Result, _ observer) { r.Replicas[1].Installs = 0 },
		"install":             func(r *Result, _ observer) { r.Replicas[1].Installs = 2 },
		"catches up":          func(r *Result, _ observer) { r.Timeline.CaughtUp = 0 },
		"reaches its watcher": func(r *Result, _ observer) { r.Record.LateEvents["n1"]++ },
		"reaches its end":     func(r *Result, _ observer) { r.Broken = "a replica died" },
	} {
		s := swapWith(change)
		for _, g := range s.Gates {
			if s.Passed || g.Passed == strings.Contains(g.Name, gate) {
				t.Errorf("with %q broken, the run passed: %t, and %+v", gate, s.Passed, g)
			}
		}
	}
}

func TestAKilledLeaderFailsNoCallThroughTheClient(t *testing.T) {
	o := tiny(t, KillLeader)
	o.Client, o.TLS, o.Auth, o.Settle, o.CompactEvery = "lean-swapline", true, true, 3*time.Second, 0
	o.RealOneIn, o.Cached = 2, 0.5
	r, err := Run(t.Context(), o)
	requireRight(t, r, err)
	for _, gate := range roamingGates(r) {
		if !gate.Passed {
			t.Error(r.Report())
		}
	}
	r.Record.Rewatches++
	if gates := roamingGates(r); gates[1].Passed {
		t.Errorf("a watch that listed again passed: %v", gates)
	}
}
