package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/record"
	"github.com/swapline/swapline/internal/lab/testbed"
)

func TestWhatRidingOutAFailureTakes(t *testing.T) {
	const away, returned, end = 5 * time.Second, 37 * time.Second, 45 * time.Second
	type change func(*Result, observer)
	note := func(kind record.Kind, due, took time.Duration, err error) change {
		return func(_ *Result, observe observer) { observe(kind, due, took, err) }
	}
	for _, c := range []struct {
		fault       Fault
		from, until time.Duration // no write succeeds
		change      change
		fails       string
	}{
		{fault: KillLeader, from: away, until: away + time.Second},
		{fault: KillLeader, from: away, until: away + 1100*time.Millisecond, fails: "writes are back within 1s"},
		{fault: SilenceLeader, from: away + time.Second, until: end, fails: "writes are back within 1s"},
		{fault: HangLeader, from: away + time.Second, until: away + 4*time.Second},
		{fault: HangLeader, from: away + time.Second, until: away + 4100*time.Millisecond, fails: "writes are back within 3s"},
		{fault: KillLeader, change: note(record.Unknown, away, 0, nil), fails: "no write through a survivor ends unknown"},
		{fault: DarkZone, change: note(record.Read, away+26*time.Second, time.Second, nil)},
		{fault: DarkZone, change: note(record.Read, away+27*time.Second, time.Second, nil), fails: "15 s after clients notice: linearizable read p99 within 50ms"},
		{fault: DarkZone, change: func(r *Result, _ observer) { r.Replicas[0].Installs = 0 }, fails: "both voters swap"},
		{fault: RollingRestart},
		{fault: RollingRestart, change: note(record.Page, returned, 0, errors.New("refused")), fails: "no request fails"},
		{fault: RollingRestart, change: func(r *Result, _ observer) { r.Timeline.CaughtUp = 0 }, fails: "clients end up spread within 20%"},
		{fault: Overload, from: away, until: away + 6*time.Second, change: note(record.Read, returned+4*time.Second, time.Second, nil)},
		{fault: Overload, from: away, until: away + 7*time.Second, fails: "overload: write keeps 80% of its rate"},
		{fault: Overload, change: note(record.Read, returned+5*time.Second, time.Second, nil), fails: "recovered within 5s"},
		{fault: StallLeader, from: away + 2*time.Second, until: away + 3*time.Second},
		{fault: StallLeader, from: away, until: away + 1100*time.Millisecond, fails: "writes are back within 1s"},
		{
			fault: StallLeader, fails: "the replica catches up",
			change: func(r *Result, _ observer) { r.Timeline.CaughtUp = 0 },
		},
		{fault: StallFollower, change: func(r *Result, _ observer) { r.Elections = 1 }, fails: "no election"},
		{fault: PowerCut, from: away, until: returned + time.Second},
		{fault: PowerCut, from: away, until: end, fails: "serving within 10s"},
	} {
		s := swapWith(func(r *Result, observe observer) {
			r.Fault, r.Load.Writes, r.Load.Ping, r.Load.PingTimeout = c.fault, 10, 10*time.Second, 2*time.Second
			r.Timeline.Returned, r.Timeline.CaughtUp, r.Timeline.End = returned, returned+time.Second, end
			if r.Replicas = []Trace{{Victim: true, Installs: 1}, {Victim: true, Installs: 1}}; c.fault == PowerCut {
				r.Replicas = []Trace{{}}
			}
			for due := time.Duration(0); due < end; due += 50 * time.Millisecond {
				if due < c.from || due >= c.until {
					observe(record.Write, due, 0, nil)
				}
			}
			if c.change != nil {
				c.change(r, observe)
			}
		})
		var fails string
		for _, gate := range failed(s.Gates) {
			fails += gate.Name
		}
		if fails != c.fails {
			t.Errorf("with %s, %q fails, want %q", c.fault, fails, c.fails)
		}
	}
	if (Spread{100, 100, 100, 100, 75}).even() || (Spread{100, 100, 100, 100, 130}).even() || !(Spread{110, 100, 100, 100, 85}).even() {
		t.Error("a spread is misjudged")
	}
}

func TestAFaultBringsItsFlagsToAFleet(t *testing.T) {
	o := mustParse(t, "--scene direct --fault dark-zone --outage 1s")
	if o.Ping != 10*time.Second || o.Outage != time.Second || o.readReplicas() != 2 || mustParse(t, "--scene direct").Ping != 0 {
		t.Errorf("%+v", o)
	}
}

func TestAHungDiskIsRefusedWithAReleaseBuild(t *testing.T) {
	if _, err := Run(t.Context(), tiny(t, HangLeader)); !errors.Is(err, testbed.ErrNoTroubles) {
		t.Error(err)
	}
}

func TestAFleetIsExcusedOnlyWhatAKillMustCost(t *testing.T) {
	const away, returned, end = 5 * time.Second, 6 * time.Second, 20 * time.Second
	const late, behind = "afterwards: linearizable read p99 within 50ms", "no watch falls behind the history"
	for _, c := range []struct {
		fault              Fault
		slowRead           time.Duration
		cancelled, orphans int
		fails              string
	}{
		{fault: KillLeader, slowRead: away + 750*time.Millisecond, cancelled: 1, orphans: 1},
		{fault: KillLeader, slowRead: away + time.Second, fails: late},
		{fault: KillLeader, slowRead: away, cancelled: 2, orphans: 1, fails: behind},
		{fault: StallFollower, slowRead: away, fails: late},
		{fault: PowerCut, slowRead: returned + 9*time.Second},
		{fault: PowerCut, slowRead: returned + 10*time.Second, fails: late},
		{fault: Pause, slowRead: away, cancelled: 1, orphans: 1, fails: behind},
	} {
		s := swapWith(func(r *Result, observe observer) {
			r.Fault, r.Load.RatedFor, r.Record.Rewatches, r.Record.Orphans = c.fault, 1, c.cancelled, c.orphans
			if r.Timeline.Returned, r.Timeline.End = returned, end; c.fault == PowerCut {
				r.Replicas = []Trace{{}}
			}
			for due := time.Duration(0); due < end; due += 50 * time.Millisecond {
				observe(record.Write, due, 0, nil)
			}
			observe(record.Read, c.slowRead, time.Second, nil)
		})
		var fails string
		for _, gate := range failed(s.Gates) {
			fails += gate.Name
		}
		if fails != c.fails {
			t.Errorf("with %s, %q fails, want %q", c.fault, fails, c.fails)
		}
	}
}

func TestEachSwapOfALongRunIsJudged(t *testing.T) {
	const first, round = "swap 1 passes the same gates", 10 * time.Second
	for name, c := range map[string]struct {
		slowRead, caughtUp time.Duration
		installs           int
		fails              string
	}{
		"held":               {caughtUp: 7 * time.Second, installs: 2},
		"a late read":        {slowRead: time.Second, caughtUp: 7 * time.Second, installs: 2, fails: first},
		"no catch-up":        {installs: 2, fails: first},
		"an install is lost": {caughtUp: 7 * time.Second, installs: 1, fails: "one install"},
	} {
		s := swapWith(func(r *Result, observe observer) {
			later := func(at time.Duration) Timeline {
				return Timeline{
					Steady: record.Window{From: at, To: at + 4*time.Second},
					Away:   at + 4*time.Second, Returned: at + 6*time.Second, CaughtUp: at + 7*time.Second, End: at + round,
				}
			}
			r.Earlier, r.Timeline = []Timeline{later(0)}, later(round)
			r.Earlier[0].CaughtUp, r.Replicas = c.caughtUp, []Trace{{Victim: true, Installs: c.installs}}
			observe(record.Wait, 8*time.Second, c.slowRead, nil)
		})
		var fails string
		for _, gate := range failed(s.Gates) {
			fails += gate.Name
		}
		if fails != c.fails || len(s.Trend) != 2 {
			t.Errorf("%s: %q fails, want %q; the trend has %d parts", name, fails, c.fails, len(s.Trend))
		}
	}
}
