package health

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cluster/route"
)

// MonitorOptions connects a Monitor to its replica. None of the functions may wait.
type MonitorOptions struct {
	Judge  *Judge
	Routes *route.Table
	// Renewals is the lane of the keep-alives, and CommitTime is how long disks and distance make any of them take.
	Renewals   *route.Lane
	CommitTime func() time.Duration
	// Distrust returns Disputed or Retiring while the file may answer nothing, and otherwise Healthy.
	Distrust func() Reason
	// MoveTime is how long a read replica may need to miss its upstream and find another. It is nil on a member.
	MoveTime        func() time.Duration
	ElectionTimeout time.Duration
}

// A Monitor publishes a replica's Verdict.
type Monitor struct {
	started time.Time
	opts    MonitorOptions
	verdict atomic.Pointer[Verdict]
	// electingAt is the last look that found most voters with no leader.
	electingAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	changed chan struct{}
	// lookedAt is the last look, and relayedAt the last that found a way through a peer.
	lookedAt, relayedAt time.Time
	// adrift is how long the replica has not been quorate. served is how long
	// the cluster has served while a renewal has had no answer.
	adrift, served time.Duration
	firstQuorate   time.Time
}

// NewMonitor returns a Monitor, whose verdicts follow events while Run runs.
func NewMonitor(o MonitorOptions) *Monitor {
	m := &Monitor{opts: o, changed: make(chan struct{}), lookedAt: time.Now(), started: time.Now()}
	m.verdict.Store(&Verdict{condition{Reason: Searching}, m.changed})
	return m
}

// Verdict returns the present verdict. Distrust of the file shows in it at once, since answers depend on that.
func (m *Monitor) Verdict() *Verdict {
	v := m.verdict.Load()
	if distrust := m.opts.Distrust(); distrust != v.Reason && (distrust != Healthy || !v.TrustsFile()) {
		m.look()
		m.opts.Judge.troubled.Raise()
		return m.verdict.Load()
	}
	return v
}

// ElectingWithin reports whether a verdict of the last d was Electing, though a leader may be back by now.
func (m *Monitor) ElectingWithin(d time.Duration) bool {
	at := m.electingAt.Load()
	return at != nil && time.Since(*at) < d
}

// Run keeps the verdict up to date until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for {
		_, sameRoute := m.opts.Routes.Get()
		var next <-chan time.Time
		overdue := m.opts.Renewals.Overdue
		if calm := m.look(); !calm {
			next, overdue = time.After(troubleStep), nil
		}
		select {
		case <-next:
		case <-overdue:
		case <-sameRoute.Done():
		case <-m.opts.Judge.troubled:
		case <-ctx.Done():
			return
		}
	}
}

// look publishes a new verdict if the condition has changed. It reports whether only an event can change that again.
func (m *Monitor) look() (calm bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	way, _ := m.opts.Routes.Get()
	now := condition{HasLeader: way.Leader != 0, SlowElsewhere: m.slowElsewhere(way)}
	if now.Reason = m.reach(way, now.SlowElsewhere); now.Reason == Relayed && m.opts.Routes.LeaderlessFor() > m.opts.ElectionTimeout {
		m.relayedAt = time.Now()
	}
	if now.Reason == Searching && !way.Leading {
		if now.Electing, _ = m.opts.Judge.justHeardFrom(m.opts.Judge.fresh().situation); now.Electing {
			m.electingAt.Store(new(time.Now()))
		}
	}
	now.Reason = max(now.Reason, m.opts.Distrust())
	now.leaderless = m.timeouts(m.opts.Routes.LeaderlessFor())
	now.unled = min(now.leaderless, m.timeouts(time.Since(m.relayedAt)))
	if before := m.verdict.Load(); now != before.condition {
		outdated := m.changed
		m.changed = make(chan struct{})
		m.verdict.Store(&Verdict{now, m.changed})
		close(outdated)
		if now.Reason != before.Reason {
			m.opts.Judge.Logger.Debug("this replica's standing has changed", "from", before.Reason.String(), "to", now.Reason.String())
		}
	}
	return now.Reason == Healthy && !now.SlowElsewhere && m.opts.Renewals.Progress().Waited < troubleStep
}

func (m *Monitor) timeouts(d time.Duration) int {
	return int(min(d/m.opts.ElectionTimeout, openStreamTimeouts))
}

func (m *Monitor) slowElsewhere(way route.Route) bool {
	// What a read replica knows of the voters is from its last beat, and nothing takes that back while it is cut off.
	outdated := m.opts.MoveTime != nil && way.Upstream.URL == "" && time.Since(m.opts.Judge.UpstreamHeard()) >= max(leaderlessNews, m.opts.MoveTime())
	found := m.opts.Judge.leaderless.Load()
	return m.opts.Judge.Late(LateRenewals) == AtMost && !outdated || found != nil && time.Since(*found) < leaderlessNews
}

// reach judges the replica's way to the leader.
func (m *Monitor) reach(way route.Route, slowElsewhere bool) Reason {
	judge, found := m.opts.Judge, m.opts.Judge.fresh()
	// A longer gap is a calm, or a pause of this process.
	step := min(time.Since(m.lookedAt), 2*troubleStep)
	m.lookedAt = time.Now()
	hearsMajority, peerInTouch := judge.justHeardFrom(found.situation)
	quorate := found.quorate && way.Leader != 0 && (way.Leading || way.Upstream.URL != "")

	if m.adrift += step; quorate {
		m.adrift = 0
	}
	quiet := time.Since(found.clusterHeard)
	unheard := found.at.Sub(found.clusterHeard)
	if found.situation.Self == 0 { // no review has looked at the links yet
		unheard = min(unheard, time.Since(m.started))
	}
	alone := unheard >= quietBeats*judge.Interval && !hearsMajority && m.adrift > max(aloneLimit, silentBeats*judge.Interval)
	// A cluster that is not heard is taken to serve, since nothing shows an election.
	clusterServes := quorate || peerInTouch || !hearsMajority && quiet >= silentBeats*judge.Interval
	if m.opts.MoveTime != nil {
		alone, clusterServes = way.Upstream.URL == "" && time.Since(judge.UpstreamHeard()) >= m.opts.MoveTime(), true
	}

	renewals := m.opts.Renewals.Progress()
	if clusterServes = clusterServes && (!way.Leading || !quorate) && !judge.Summary().LeaderLate; clusterServes {
		m.served = min(m.served+step, renewals.Waited)
	} else {
		m.served = max(m.served-step, 0)
	}
	allowance := max(m.opts.CommitTime(), 2*renewals.Usual)
	unanswered := clusterServes && renewals.Waited >= unansweredLimit+allowance && m.served >= servedLimit+allowance
	if quorate && m.firstQuorate.IsZero() {
		m.firstQuorate = time.Now()
	}
	// After a start, the leader may be replaying its log too. It gets the time to say that it is late.
	unanswered = unanswered && time.Since(m.firstQuorate) >= unansweredLimit

	switch _, chosen, relayed := m.opts.Routes.Relay(); {
	case relayed && time.Since(chosen) < relayNews && !unanswered:
		return Relayed
	case (alone || unanswered) && !slowElsewhere:
		return Partitioned
	case relayed, !quorate && peerInTouch && !way.Leading:
		return Relayed
	case quorate:
		return Healthy
	default:
		return Searching
	}
}
