package health

import "time"

// A Part is something in a replica that can stall. The numbers are part of the protocol.
type Part uint8

// The parts. When several have stalled, the first is named.
const (
	NoPart Part = iota
	Log
	Flusher
	Applier
	parts
)

func (p Part) String() string {
	return [parts]string{"none", "log", "flusher", "applier"}[p]
}

// Pace is the longest recent step of each part that all replicas have in use.
type Pace struct{ Log, Flusher, Applier time.Duration }

// of returns how long a step of a part may be expected to take. The flusher
// shares the log's disk, and the applier waits for the flusher.
func (p Pace) of(part Part) time.Duration {
	switch part {
	case Log:
		return p.Log
	case Flusher:
		return max(p.Log, p.Flusher)
	case Applier:
		return max(p.Log, p.Flusher, p.Applier)
	default:
		return 0
	}
}

// Report is what a member tells the others of its health.
type Report struct {
	Applied uint64
	// Fit is set by a member that is following, and has had no stalled part for a while. One that is leaving tells the others that it is not.
	Fit bool
	// Slow is set by a member whose last sync, or a recent one, has faltered. Writes would wait for several of its
	// syncs if it took the lead.
	Slow bool
	// LastSync is how long its last sync took, or the running one if that is longer.
	LastSync time.Duration
	Late     Delays
	Cold     bool // see Work
	// Applying is how long the entry after Applied has been running, here or at a peer that began it sooner.
	// It is not sent: peers work it out from Pace.
	Applying time.Duration
	// CanElect is [Judge.CanElect]. It, Unheard and the Place are filled in only for other members.
	CanElect bool
	// Unheard are the voters whose reports do not reach it.
	Unheard VoterSet
	Place
	Vitals
}

// Vitals are the fields of a Report that go on the wire as they are laid out here.
type Vitals struct {
	// Measured is set in every real report.
	Measured bool
	// InTouch is set by a follower that hears its leader, and by a leader that hears a majority.
	InTouch bool
	// Following adds that the member has caught up.
	Following bool
	// Syncing is set while a sync of the log is taking longer than a heartbeat.
	Syncing bool
	Stalled Part
	Pace    Pace
}

// Summary is what the members' reports add up to. Read replicas hear it from their upstream.
type Summary struct {
	// Pace is that of the quickest voter, part by part.
	Pace     Pace           `json:",omitzero"`
	SyncTime time.Duration  `json:",omitzero"`
	Late     [delays]Extent `json:",omitzero"`
	// LeaderLate is set while the leader's own renewals are late. All others pass through it.
	LeaderLate bool `json:",omitzero"`
	// Cold is set while most voters' files are not in memory, and no fit voter's is.
	Cold bool `json:",omitzero"`
}

// A Delay is a kind of work that can be late. A voter that is late alone should send
// its clients elsewhere. When most are, that would only add to the load. The numbers
// are part of the protocol.
type Delay int

// The kinds of delay.
const (
	LateRounds Delay = iota
	LateRenewals
	delays
)

// Delays says which kinds of work a member has lately found late.
type Delays [delays]bool

// Extent says how many of the voters report a delay.
type Extent int32

// The extents. A voter that is not heard from reports nothing.
const (
	Nowhere Extent = iota
	AtSome
	AtMost // at a majority
)
