package health

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/node/snapshot"
	"github.com/swapline/swapline/internal/wait"
)

const (
	tick = 100 * time.Millisecond
	hung = time.Hour
)

// member is a replica whose parts always have work, and take a set time for each step.
type member struct {
	*Judge
	id        uint64
	work      Work
	step      [parts]time.Duration
	spent     [parts]time.Duration
	fetching  bool
	roundTrip time.Duration
}

// world is a cluster that commits one entry at each tick. Member 1 leads.
type world struct {
	t       *testing.T
	members []*member
	voters  []uint64
}

func newMember(id uint64) *member {
	m := &member{id: id, work: Work{Flusher: wait.Progress{Busy: true}}}
	m.Judge = New(Options{
		Work: func() Work { return m.work }, Interval: tick, Leader: func() uint64 { return 1 },
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	m.syncs.Begin()
	return m
}

func play(t *testing.T, size int, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t}
		for i := range size {
			w.members, w.voters = append(w.members, newMember(uint64(i+1))), append(w.voters, uint64(i+1))
		}
		w.run(time.Second)
		story(w)
	})
}

func (m *member) advance() {
	m.work.Committed++
	for part, finish := range map[Part]func(){
		Log:     func() { m.syncs.End(); m.syncs.Begin() },
		Flusher: func() { m.work.Flusher.Done++ },
		Applier: func() { m.work.Applied = m.work.Committed },
	} {
		if m.spent[part] += tick; m.spent[part] >= m.step[part] {
			m.spent[part] = 0
			finish()
		}
	}
}

func (w *world) run(d time.Duration) {
	for range d / tick {
		time.Sleep(tick)
		for _, m := range w.members {
			m.advance()
			m.Review(Situation{InTouch: true, Fetching: m.fetching, Self: m.id, Voters: w.voters})
			report := m.Report()
			report.Applying = 0
			for _, other := range w.members {
				if other != m {
					other.Hear(peer.Address{URL: "url", Member: m.id}, m.roundTrip, report)
				}
			}
		}
	}
}

// expectFit takes a letter for each member: F if it is fit, s if it has stalled, and - otherwise.
func (w *world) expectFit(when, want string) {
	w.t.Helper()
	got := ""
	for i, m := range w.members {
		switch {
		case m.Stalled() != NoPart:
			got += "s"
		case m.Fit():
			got += "F"
		default:
			got += "-"
		}
		if other := w.members[(i+1)%len(w.members)]; other.IsFit(m.id) != m.Fit() {
			w.t.Errorf("%s: members %d and %d disagree", when, m.id, other.id)
		}
	}
	if got != want {
		w.t.Errorf("%s: got %s, want %s", when, got, want)
	}
}

// Promises: slow-1, slow-2.
func TestAHungPartIsAStallAfterTwoSeconds(t *testing.T) {
	for _, part := range []Part{Log, Flusher, Applier} {
		t.Run(part.String(), func(t *testing.T) {
			play(t, 3, func(w *world) {
				sick := w.members[1]
				sick.step[part] = hung
				w.run(stallLimit / 4)
				w.expectFit("after a hiccup", "FFF")
				w.run(stallLimit)
				w.expectFit("after the limit", "FsF")
				if helpers := w.members[0].Helpers(0); sick.Stalled() != part || len(helpers) != 1 || helpers[0].Member != 3 {
					t.Errorf("%v has stalled, and the helpers are %v", sick.Stalled(), helpers)
				}
				sick.step[part] = 0
				w.run(time.Second)
				w.expectFit("just after the stall", "F-F")
				w.run(recovery)
				w.expectFit("later", "FFF")
			})
		})
	}
}

func TestALogFaltersBeforeItStallsUnlessAllAreAsSlow(t *testing.T) {
	play(t, 3, func(w *world) {
		sick := w.members[1]
		sick.step[Log] = hung
		w.run(2 * falterLimit)
		w.expectFit("before the limit", "FFF")
		if !sick.Faltering() || w.members[0].Faltering() {
			t.Error("only the hung log should falter")
		}
		for _, m := range w.members {
			m.step[Log] = 3 * falterLimit
		}
		w.run(stallLimit)
		for range 2 * stallLimit / tick {
			w.run(tick)
			if sick.Faltering() {
				t.Fatal("a log falters that is as slow as the others")
			}
		}
	})
}

func TestStallsAreRelativeToTheQuickestVoter(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		part  Part
		steps [3]time.Duration
		want  string
	}{
		{Log, [3]time.Duration{9 * s, 9 * s, 9 * s}, "FFF"},
		{Flusher, [3]time.Duration{3 * s, 9 * s, 11 * s}, "FFF"},
		{Applier, [3]time.Duration{hung, hung, hung}, "FFF"},
		{Log, [3]time.Duration{0, s, 2 * s}, "FFF"},
		{Log, [3]time.Duration{hung, 3 * s, 3 * s}, "sFF"},
		{Flusher, [3]time.Duration{hung, hung, 0}, "ssF"},
	} {
		t.Run(fmt.Sprint(c.part, c.steps), func(t *testing.T) {
			play(t, 3, func(w *world) {
				for i, m := range w.members {
					m.step[c.part] = c.steps[i]
				}
				w.run(13 * s)
				for range 30 {
					w.run(s)
					w.expectFit("in the long run", c.want)
				}
			})
		})
	}
}

// startLongWrite has every applier spend some time on one entry.
func (w *world) startLongWrite(d time.Duration) {
	for _, m := range w.members {
		m.step[Applier] = hung
	}
	w.run(d)
}

// restart gives a member a new judge, and keeps its work.
func (w *world) restart(i int) {
	m := newMember(w.members[i].id)
	m.work, m.step = w.members[i].work, w.members[i].step
	w.members[i] = m
}

func TestAPeerThatRestartsInALongWriteIsNoQuicker(t *testing.T) {
	play(t, 3, func(w *world) {
		w.startLongWrite(10 * time.Second)
		w.restart(2)
		for range 50 {
			if w.run(tick); w.members[0].Stalled() != NoPart {
				t.Fatal("the leader has stalled")
			}
		}
	})
}

func TestTheTimeOfALongWriteOutlivesARestartOfEachMember(t *testing.T) {
	play(t, 3, func(w *world) {
		began := time.Now()
		w.startLongWrite(10 * time.Second)
		for i := range w.members {
			w.restart(i)
			w.run(time.Second)
			if got, want := w.members[i].Report().Applying, time.Since(began); got > want || got < want-time.Second {
				t.Errorf("member %d has %v, want about %v", i+1, got, want)
			}
		}
		w.members[0].step[Applier] = 0
		if w.run(tick); w.members[0].Report().Applying != 0 {
			t.Error("the time outlived the write")
		}
	})
}

func TestTheTimeOfAFinishedWriteIsNotTakenForTheNext(t *testing.T) {
	play(t, 3, func(w *world) {
		w.startLongWrite(10 * time.Second)
		for _, m := range w.members {
			m.step[Applier] = 0
		}
		w.run(tick)
		w.restart(2)
		if w.startLongWrite(time.Second); w.members[2].Report().Applying > time.Second {
			t.Errorf("a write of 1 s has taken %v", w.members[2].Report().Applying)
		}
	})
}

func TestAMemberWhoseEveryStepStallsIsNeverFitInBetween(t *testing.T) {
	play(t, 3, func(w *world) {
		w.members[2].step[Log] = 3 * time.Second
		w.run(3 * time.Second)
		for range 100 {
			if w.run(tick); w.members[2].Fit() || !w.members[0].Follows(3) {
				t.Fatal("it is fit, or is not following")
			}
		}
	})
}

func TestAMemberThatNeedsAFileSetsNoPace(t *testing.T) {
	play(t, 3, func(w *world) {
		w.members[0].step[Flusher], w.members[1].step[Flusher], w.members[2].fetching = hung, hung, true
		w.run(time.Minute)
		w.expectFit("with one that does no work", "FF-")
	})
}

func TestLagIsMeasuredInTime(t *testing.T) {
	play(t, 3, func(w *world) {
		w.members[2].step[Applier] = hung
		w.run(time.Second + tick)
		w.expectFit("eleven entries behind", "FF-")
	})
}

func TestDistanceIsNoLag(t *testing.T) {
	play(t, 3, func(w *world) {
		leader, old := w.members[0], w.members[2].Report()
		w.run(1500 * time.Millisecond)
		for roundTrip, want := range map[time.Duration]bool{0: false, time.Second: true} {
			if leader.Hear(peer.Address{Member: 3}, roundTrip, old); leader.Follows(3) != want {
				t.Errorf("%v away and 1.5 s behind, it follows: %v", roundTrip, !want)
			}
		}
	})
}

func TestAPauseOfTheProcessIsNoStallAndVouchesForNothing(t *testing.T) {
	play(t, 3, func(w *world) {
		m := w.members[0]
		m.step[Log] = 5 * tick
		time.Sleep(time.Minute)
		if m.Fit() || m.Quorate() {
			t.Error("a verdict from a minute ago still holds")
		}
		w.run(3 * tick)
		w.expectFit("after the pause", "FFF")
	})
}

func TestAHelperElsewhereWillDoOnlyIfThisZoneHasNoFollower(t *testing.T) {
	m := newMember(5)
	m.Place.Zone = "here"
	report := func(id uint64) {
		m.Hear(peer.Address{URL: "url", Member: id}, 0, Report{Fit: true, Vitals: Vitals{Following: true}, Place: m.PlaceOf(id)})
	}
	for _, step := range []struct {
		what  string
		do    func()
		lacks bool
	}{
		{"only the leader has reported", func() { m.Meet(1, m.Place); report(1) }, true},
		{"a follower elsewhere has", func() { m.Meet(2, Place{Zone: "there"}); report(2) }, false},
		{"one here has greeted", func() { m.Meet(3, m.Place) }, true},
		{"it was removed", func() { m.Remove(3) }, false},
		{"another here has reported", func() { m.Meet(4, m.Place); report(4) }, false},
	} {
		if step.do(); m.LacksHelper() != step.lacks {
			t.Errorf("when %s, it lacks a helper: %v", step.what, !step.lacks)
		}
	}
}

func TestAStallOfAllDisksIsNoLastingSyncTime(t *testing.T) {
	play(t, 3, func(w *world) {
		for _, step := range []time.Duration{time.Second, 0} {
			for _, m := range w.members {
				m.step[Log] = step
			}
			w.run(2 * time.Second)
			if m := w.members[0]; m.SyncTime() < time.Second-2*tick || (m.LastingSyncTime()-step).Abs() > 2*tick {
				t.Errorf("with syncs of %v the sync time is %v, of which %v lasts", step, m.SyncTime(), m.LastingSyncTime())
			}
		}
	})
}

func TestTheSyncTimeIsAMajoritysAndOutlastsIdleness(t *testing.T) {
	play(t, 5, func(w *world) {
		for i, step := range []time.Duration{0, 0, time.Second, 2 * time.Second, hung} {
			w.members[i].step[Log] = step
		}
		w.run(10 * time.Second)
		if got := w.members[4].SyncTime(); got < time.Second-2*tick || got > time.Second {
			t.Errorf("the sync time is %v, want just under a second", got)
		}
	})
	m := meter{longest: [2]time.Duration{time.Second}}
	if m.look(wait.Progress{}, time.Hour); m.pace() != time.Second {
		t.Errorf("after an idle hour the pace is %v", m.pace())
	}
}

func TestAFollowerIsQuorateOnlyIfItsLeaderIs(t *testing.T) {
	play(t, 3, func(w *world) {
		leader, follower := w.members[0], w.members[1]
		before := follower.Quorate()
		leader.Review(Situation{Self: 1, Voters: w.voters})
		follower.Hear(peer.Address{Member: 1}, 0, leader.Report())
		follower.Review(Situation{InTouch: true, Self: 2, Voters: w.voters})
		if !before || follower.Quorate() {
			t.Errorf("quorate before the leader lost its majority: %v, and after: %v", before, follower.Quorate())
		}
	})
}

func TestAReadReplicaHearsOfCongestionAndIsUsedToItsOwnDisk(t *testing.T) {
	play(t, 3, func(w *world) {
		reader, upstream := newMember(0), w.members[2]
		follow := func(d time.Duration) {
			for range d / tick {
				w.run(tick)
				reader.work.Committed = upstream.work.Applied - 1
				reader.advance()
				reader.HearUpstream(upstream.work.Applied, upstream.Summary())
				reader.Review(Situation{InTouch: true})
			}
		}
		for i, want := range []Extent{AtSome, AtMost} {
			w.members[i].NoteLate(LateRounds)
			if follow(2 * tick); reader.Late(LateRounds) != want || reader.Late(LateRenewals) != Nowhere {
				t.Errorf("with %d late, the extent is %v", i+1, reader.Late(LateRounds))
			}
		}
		reader.step[Flusher] = 3 * time.Second
		follow(10 * time.Second)
		if !reader.Fit() || reader.Late(LateRounds) != Nowhere {
			t.Error("a disk that is always slow is unfit, or the congestion lasts")
		}
		reader.step[Flusher] = hung
		if follow(15 * time.Second); reader.Stalled() != Flusher {
			t.Error("a hung flusher is no stall")
		}
	})
}

func TestOnlyAnUnfitDonorThatSendsNothingIsGivenUp(t *testing.T) {
	for _, c := range []struct {
		phase          string
		rate           int64
		unfit, givenUp bool
	}{
		{snapshot.PhaseWaiting, 0, true, true},
		{snapshot.PhaseWaiting, 0, false, false},
		{snapshot.PhaseReceiving, 1, true, false},
		{snapshot.PhaseReceiving, 0, true, false},
		{snapshot.PhaseVerifying, 0, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var received atomic.Int64
			progress := func() snapshot.Progress {
				return snapshot.Progress{Active: true, Phase: c.phase, Received: received.Add(c.rate)}
			}
			ctx, stop := WatchDonor(t.Context(), progress, func() bool { return c.unfit })
			defer stop()
			time.Sleep(2 * stallLimit)
			if got := errors.Is(context.Cause(ctx), ErrDonorUnfit); got != c.givenUp {
				t.Errorf("%+v: given up: %v", c, got)
			}
		})
	}
}

func TestVotersThatFetchTogetherTakeDifferentDonors(t *testing.T) {
	for first := 1; first < 5; first++ {
		for second := first + 1; second < 5; second++ {
			play(t, 5, func(w *world) {
				a, b := w.members[first], w.members[second]
				a.fetching, b.fetching = true, true
				w.run(3 * tick)
				if donor := a.Helpers(a.DonorTurn())[0].Member; donor == b.Helpers(b.DonorTurn())[0].Member {
					w.t.Errorf("members %d and %d both turn to %d", a.id, b.id, donor)
				}
			})
		}
	}
}

func TestTheVotersAreColdUntilAFitOneIsWarm(t *testing.T) {
	cold := Report{Cold: true, Fit: true}
	for i, c := range []struct {
		reports []Report
		want    bool
	}{{[]Report{cold}, false}, {[]Report{cold, cold}, true}, {[]Report{cold, cold, {}}, true}, {[]Report{cold, cold, {Fit: true}}, false}} {
		if got := (panel{reports: c.reports, majority: 2}).cold(); got != c.want {
			t.Errorf("case %d: cold is %t", i, got)
		}
	}
}

func TestAVoterWithNoReportIsMissed(t *testing.T) {
	play(t, 3, func(w *world) {
		first := w.members[0]
		if first.MissedVoters() != 0 {
			w.t.Error("a voter is missed while all report")
		}
		first.Forget(w.members[1].id)
		if first.MissedVoters() != 1 {
			w.t.Error("a voter with no report is not missed")
		}
	})
}
