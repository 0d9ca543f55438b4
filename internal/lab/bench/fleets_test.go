package bench

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/record"
)

// TestFleetsGiveRightAnswers plays each fleet in miniature through a swap, and makes sure that what
// sets it apart did happen. The gates that depend on the machine's speed are left alone.
func TestFleetsGiveRightAnswers(t *testing.T) {
	const miniature = "--plain --size 0.002 --replicas 3 --workers 2 --fault partition --retain 1s " +
		"--warmup 0s --steady 1s --settle 2s --scene "
	for name, c := range map[string]struct {
		flags          string
		kinds          []record.Kind
		eventsPerWrite int
		replicas       int
	}{
		"kubernetes": {"--machines 2000 --connections 6 --page 30 --scans 20", []record.Kind{record.Page, record.Scan}, 4, 3},
		"proxied":    {"--machines 1500 --connections 6 --lease-ttl 15s --keep-alives 100000", []record.Kind{record.KeepAlive, record.Lapse}, 2, 3},
		"direct": {
			"--machines 500 --writes 100000 --broadcasts 2 --most-connections 60 --tls --auth",
			[]record.Kind{record.KeepAlive, record.Broadcast, record.Reconnect, record.Page}, 0, 4,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, binary := mustParse(t, miniature+name+" --compact-every 0 "+c.flags), clustertest.Binary(t)
			o.Server, o.Worker, o.Dir = binary+" serve", []string{binary, "bench", "worker"}, t.TempDir()
			r, err := Run(t.Context(), o)
			requireRight(t, r, err)
			succeeded := func(kind record.Kind) int {
				sum := r.Record.Sum(record.Whole, kind)
				return sum.Count - sum.Failed
			}
			missing := slices.ContainsFunc(append(c.kinds, record.Read, record.Write, record.Event), func(kind record.Kind) bool { return succeeded(kind) == 0 })
			if missing || r.Summary.Installs == 0 || succeeded(record.Event) < c.eventsPerWrite*succeeded(record.Write) || len(r.Replicas) != c.replicas {
				t.Errorf("the fleet was not played:\n%s", r.Report())
			}
		})
	}
}

func TestMachinesScaleAFleetsRatesAndNothingElse(t *testing.T) {
	for name, want := range map[string]string{
		"kubernetes": "80000 writes, 40000 reads, 0 keep-alives, 0 leases, 40 connections, 1000000 keys, 0 read replicas",
		"proxied":    "44000 writes, 40000 reads, 100000 keep-alives, 500000 leases, 1000 connections, 750000 keys, 0 read replicas",
		"direct":     "20000 writes, 200000 reads, 50000 keep-alives, 500000 leases, 90000 connections, 1980000 keys, 1 read replicas",
	} {
		o := mustParse(t, "--plain --machines 500000 --scene "+name)
		pace, config := o.pace(), o.config()
		got := fmt.Sprintf("%.0f writes, %.0f reads, %.0f keep-alives, %d leases, %d connections, %d keys, %d read replicas",
			pace.Writes, pace.Reads, config.KeepAlives, config.Leases, config.Connections, config.Data.Keys(), o.readReplicas())
		if got != want {
			t.Errorf("%s has %s", name, got)
		}
	}
}

func TestWhatHoldingAFleetTakes(t *testing.T) {
	const before, away, after = time.Second, 7 * time.Second, 11 * time.Second
	type change func(*Result, observer)
	slow := func(count int, kind record.Kind, due, took time.Duration) change {
		return func(_ *Result, observe observer) {
			for range count {
				observe(kind, due, took, nil)
			}
		}
	}
	refuse := func(count int, by record.Kind, due time.Duration) change {
		return func(_ *Result, observe observer) {
			for range count {
				observe(record.Write, due, 0, errors.New("refused"))
				observe(by, due, 0, nil)
			}
		}
	}
	for _, c := range []struct {
		change change
		fails  string
	}{
		{slow(1, record.Read, after, time.Minute), ""},
		{slow(50, record.Read, away, time.Minute), ""},
		{slow(50, record.Write, after, 250*time.Millisecond), ""},
		{slow(2, record.Read, before, 51*time.Millisecond), "steady: linearizable read p99 within 50ms"},
		{slow(2, record.Write, after, 251*time.Millisecond), "fault: write p99 within 250ms"},
		{slow(2, record.Event, after, 1001*time.Millisecond), "fault: watch delay p99 within 1s"},
		{slow(2, record.Broadcast, after, 1001*time.Millisecond), "fault: broadcast delay p99 within 1s"},
		{slow(2, record.KeepAlive, after, 1001*time.Millisecond), "fault: keep-alive p99 within 1s"},
		{slow(2, record.Page, after, 1001*time.Millisecond), "fault: page of a list p99 within 1s"},
		{refuse(50, record.VictimRefusal, after), ""},
		{refuse(1, record.VictimRefusal, before), "steady: no healthy replica refuses a write"},
		{refuse(1, record.Refusal, after), "fault: no healthy replica refuses a write"},
		{func(r *Result, _ observer) {
			for range 2 {
				r.Record.ObserveRetried(record.Read, r.Record.Start.Add(after), r.Record.Start.Add(after), 1, nil)
			}
		}, "fault: linearizable read p99 within 50ms"},
		{func(r *Result, _ observer) { r.Record.Rewatches++ }, "no watch falls behind the history"},
		{func(_ *Result, observe observer) { observe(record.Lapse, after, time.Minute, errors.New("never")) }, "abandoned leases end"},
	} {
		s := swapWith(func(r *Result, observe observer) {
			r.Load.RatedFor = 1
			for _, kind := range heldKinds {
				slow(100, kind, before, 0)(r, observe)
				slow(100, kind, after, 0)(r, observe)
			}
			c.change(r, observe)
		})
		var fails string
		for _, gate := range failed(s.Gates) {
			fails += gate.Name
		}
		if fails != c.fails {
			t.Errorf("%q fails, want %q", fails, c.fails)
		}
	}
}

func TestRampClosesInFromEitherSide(t *testing.T) {
	const capacity = 123_456
	for _, first := range []int{50_000, 125_000, 500_000} {
		b, err := Ramp{Factor: 1.4, Within: 0.1, Runs: 8}.search(first, func(machines int) (bool, error) { return machines <= capacity, nil })
		if err != nil || b.Held > capacity || b.NotHeld <= capacity || b.NotHeld > b.Held*11/10 {
			t.Errorf("from %d: %v, %v", first, b, err)
		}
	}
}
