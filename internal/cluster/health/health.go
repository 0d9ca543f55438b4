// Package health is the one judge of which replicas are healthy enough to lead, to send a snapshot, to feed a read
// replica and to answer a peer's reads. The code calls such a replica fit.
//
// A replica whose disk hangs still answers heartbeats, so peers that went by those would keep giving it work. Here each
// replica judges itself, and tells the others. It is following if it has applied what the cluster had a moment ago.
// A part of it has stalled if it has work, and has gone without progress for far longer than the same part needs on the
// quickest voter. A replica is fit if it is following and nothing has stalled.
// A [Monitor] turns all that into one [Verdict] on what the replica does with its clients' calls.
//
// Invariants:
//  1. A verdict only decides who is asked, and how long to wait. No answer
//     depends on one being right.
//  2. A stall is relative. The quickest voter never has one, so when everyone is
//     slow nobody is unfit.
package health

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/wait"
)

// Work is how far a replica's parts have got. The log's syncs are told by [Judge.Syncing].
type Work struct {
	Flusher            wait.Progress
	Applied, Committed uint64
	// Cold is set while lookups wait for the disk, as after a reboot.
	Cold bool
}

// Options configures a Judge.
type Options struct {
	// Work must not wait for the disk or the applier.
	Work func() Work
	// Interval is about the time from one Review to the next.
	Interval time.Duration
	// Leader returns the leader's ID, or zero.
	Leader  func() uint64
	Place   Place
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Situation is what the source of a replica's entries knows of it.
type Situation struct {
	// InTouch is set if it has just heard from its leader or upstream, or as the leader from a majority.
	InTouch bool
	// LeaderHeard and MajorityHeard go by the bytes on a member's links, read or not, so they also know of a slow message or a backlog.
	LeaderHeard, MajorityHeard time.Time
	// Fetching is set while it needs a file, or replays the log after one.
	Fetching bool
	// Self and Voters are members' IDs. A read replica gives neither.
	Self   uint64
	Voters []uint64
}

// A Judge keeps one replica's view of its own health and of its peers'.
type Judge struct {
	Options
	syncs    stopwatch
	marks    stopwatch
	lateAt   [delays]atomic.Pointer[time.Time]
	findings atomic.Pointer[findings]
	// troubled wakes the Monitor.
	troubled wait.Signal
	// leaderless is when a read replica last found most voters without a leader.
	leaderless atomic.Pointer[time.Time]
	leaving    atomic.Bool
	drains     atomic.Int64

	mu         sync.Mutex
	meters     [parts]meter
	logMeters  struct{ syncs, marks meter } // the Log's is the worse of these
	sickUntil  time.Time
	slowUntil  time.Time
	aloneUntil time.Time
	peers      []*record // in order of ID
	donor      uint64
	// places outlast the reports.
	places map[uint64]Place
	// newest is how far the cluster has applied.
	newest        uint64
	trail         trail
	upstream      Summary
	upstreamHeard time.Time
}

// New returns a Judge that finds nobody fit until it has reviewed them.
func New(o Options) *Judge {
	j := &Judge{Options: o, troubled: wait.NewSignal(), places: map[uint64]Place{}}
	j.findings.Store(&findings{Report: Report{Vitals: Vitals{Measured: true}}, at: time.Now()})
	declare := metric.In(o.Metrics)
	declare.GaugeFunc("swapline_fit", "1 while this replica has caught up and nothing in it has stalled.",
		func() float64 { return metric.Flag(j.Fit()) })
	declare.GaugeFunc("swapline_stalled", "1 while this replica's log, flusher or applier has stopped and its peers' have not.",
		func() float64 { return metric.Flag(j.Stalled() != NoPart) })
	declare.GaugeFunc("swapline_silent_voters", "The other voters that this member does not hear.",
		func() float64 { return float64(j.MissedVoters()) })
	return j
}

// Syncing times a sync of the log, or a swap in its place, with any other disk that the log waits for.
// They must not overlap.
func (j *Judge) Syncing() (done func()) { return j.syncs.start() }

// Marking is Syncing for the log's mark, which is synced beside the next batch.
func (j *Judge) Marking() (done func()) { return j.marks.start() }

// NoteLate has this member report a delay for the next few seconds.
func (j *Judge) NoteLate(d Delay) { j.lateAt[d].Store(new(time.Now())) }

// TimeRenewal reports a renewal as late if it has not ended within limit. The wait
// for a leader does not count, since no lease ages meanwhile.
func (j *Judge) TimeRenewal(limit time.Duration) (ended func()) {
	late := func() {
		if v := j.fresh(); v.quorate && time.Since(v.quorateSince) >= limit {
			j.NoteLate(LateRenewals)
		}
	}
	timer := time.AfterFunc(limit, late)
	return func() {
		if !timer.Stop() {
			late()
		}
	}
}

// Review looks at this replica's parts, and brings the findings up to date.
func (j *Judge) Review(s Situation) {
	switch before, now := j.review(s, j.Work()); {
	case now.sick && !before.sick:
		j.Logger.Warn("this replica has stalled while its peers have not: they will do without it", "part", now.Stalled.String())
	case before.sick && !now.sick:
		j.Logger.Info("this replica has recovered from its stall")
	}
}

func (j *Judge) review(s Situation, work Work) (before, v *findings) {
	j.mu.Lock()
	defer j.mu.Unlock()
	before, v = j.findings.Load(), &findings{at: time.Now()}
	// A longer gap is a pause of the whole process, which is no part's fault.
	elapsed := min(v.at.Sub(before.at), 3*j.Interval)
	// A long write cannot end without a majority, and a peer that returns must not take the outage for the write's time.
	served := elapsed
	if !s.InTouch {
		served = 0
	}
	j.measure(work, elapsed, served)
	// Time out of touch leaves no marks, so a replica that returns is held to the first news that it gets.
	if s.InTouch {
		j.trail.note(v.at, max(j.newest, work.Applied))
	}
	j.agePeers(v.at)

	floor := j.floor(v.at, 0)
	v.behind = work.Applied < min(floor, work.Committed)
	applying := j.applying(work.Applied, before.Applying+served)
	v.Report = Report{Applied: work.Applied, Late: j.ownDelays(v.at), Cold: work.Cold, Applying: applying, Vitals: Vitals{
		Measured: true, InTouch: s.InTouch, Syncing: j.meters[Log].stall > 0,
		Following: s.InTouch && !s.Fetching && work.Applied >= floor,
		Pace:      Pace{j.meters[Log].pace(), j.meters[Flusher].pace(), max(j.meters[Applier].pace(), applying)},
	}}
	v.LastSync = max(j.meters[Log].latest, j.meters[Log].stall)
	voters := j.otherVoters(s.Voters, v.Report)
	if peers, ok := j.yardstick(s, voters); ok {
		// A disk that has nothing to sync is no quicker for that.
		v.Slow = s.Self != 0 && v.LastSync > max(falterLimit, stallFactor*peers.Log)
		v.Stalled = j.stalledPart(peers)
		v.faltering = s.Self != 0 && j.meters[Log].stall > max(falterLimit, stallFactor*peers.Log)
	} else if j.meters[before.Stalled].stall > stallLimit {
		v.Stalled = before.Stalled // as during the election that this stall has caused
	}
	if v.Stalled != NoPart {
		j.sickUntil = v.at.Add(recovery)
	}
	if v.Stalled != NoPart && j.meters[v.Stalled].stall > stallFactor*voters.majorityPace(v.Stalled) {
		j.aloneUntil = v.at.Add(recovery)
	}
	v.sickAlone = v.at.Before(j.aloneUntil)
	if v.faltering {
		j.slowUntil = v.at.Add(recovery)
	}
	v.sick, v.Slow = v.at.Before(j.sickUntil), v.Slow || v.at.Before(j.slowUntil)
	v.Fit = v.Following && !v.sick

	if slices.Contains(s.Voters, s.Self) {
		voters.reports = append(voters.reports, v.Report)
	}
	v.summary, v.awaitsDisks, v.canElect = j.summarize(s, v, voters), voters.awaitsDisks(), voters.canElect()
	leader := j.Leader()
	v.quorate = s.InTouch && (s.Self == 0 || leader == s.Self || j.find(leader).InTouch)
	if v.quorateSince = before.quorateSince; !before.quorate {
		v.quorateSince = v.at
	}
	v.situation, v.clusterHeard = s, s.MajorityHeard
	if leaderAdrift := j.find(leader).Measured && !j.find(leader).InTouch; !leaderAdrift && s.LeaderHeard.After(s.MajorityHeard) {
		v.clusterHeard = s.LeaderHeard
	}
	v.peerAdrift = slices.ContainsFunc(j.peers, func(p *record) bool { return p.Measured && !p.InTouch })
	j.findings.Store(v)
	if !v.quorate || v.summary.Late != before.summary.Late {
		j.troubled.Raise()
	}
	return before, v
}

func (j *Judge) measure(work Work, elapsed, served time.Duration) {
	j.logMeters.syncs.read(&j.syncs, elapsed, j.Interval)
	j.logMeters.marks.read(&j.marks, elapsed, j.Interval)
	j.meters[Log] = worse(j.logMeters.syncs, j.logMeters.marks)
	j.meters[Flusher].look(work.Flusher, elapsed)
	j.meters[Applier].look(wait.Progress{Done: work.Applied, Busy: work.Applied < work.Committed}, served)
}

// applying returns [Report.Applying], given what it has come to if the applier is still at the same entry.
func (j *Judge) applying(applied uint64, longest time.Duration) time.Duration {
	if j.meters[Applier].stall == 0 {
		return 0
	}
	for _, p := range j.peers {
		if p.Applied == applied {
			longest = max(longest, p.Applying)
		}
	}
	return longest
}

func (j *Judge) ownDelays(now time.Time) (late Delays) {
	for d := range late {
		met := j.lateAt[d].Load()
		late[d] = met != nil && now.Sub(*met) < lateFor
	}
	return late
}

// floor returns how far a replica that is following has applied, as seen from a round trip away.
func (j *Judge) floor(now time.Time, roundTrip time.Duration) uint64 {
	return j.trail.since(now.Add(-j.maxLag() - roundTrip))
}

func (j *Judge) maxLag() time.Duration { return lagLimit + 2*j.Interval }

// yardstick returns the pace with which this replica's is compared, if there is one.
// Read replicas often have far slower disks than the voters, and hear nothing of each
// other's. So a pace that a read replica has kept before also counts.
func (j *Judge) yardstick(s Situation, others panel) (_ Pace, ok bool) {
	if s.Self != 0 {
		return others.quickest()
	}
	voters := j.upstream.Pace
	return Pace{
		max(voters.Log, j.meters[Log].usual()), max(voters.Flusher, j.meters[Flusher].usual()), max(voters.Applier, j.meters[Applier].usual()),
	}, true
}

func (j *Judge) stalledPart(peers Pace) Part {
	for part := Log; part < parts; part++ {
		if j.meters[part].stall > max(stallLimit, stallFactor*peers.of(part)) {
			return part
		}
	}
	return NoPart
}

func (j *Judge) summarize(s Situation, own *findings, voters panel) (sum Summary) {
	if s.Self == 0 {
		if own.at.Sub(j.upstreamHeard) > ReportLifetime {
			return Summary{}
		}
		return j.upstream
	}
	sum.Pace, _ = voters.quickest()
	sum.SyncTime, sum.Cold = voters.syncTime(), voters.cold()
	leader := j.Leader()
	sum.LeaderLate = leader == s.Self && own.Late[LateRenewals] || j.find(leader).Late[LateRenewals]
	for d := range delays {
		sum.Late[d] = voters.extent(d, own.Late[d] || slices.ContainsFunc(j.peers, func(p *record) bool { return p.Late[d] }))
	}
	return sum
}
