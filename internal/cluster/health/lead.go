package health

import (
	"slices"
	"time"
)

// A Prospect says how soon a voter could serve if it took the lead. A higher one is better.
type Prospect uint8

// The prospects.
const (
	// Unfit is for a voter that is behind, has stalled, is leaving or is not heard.
	Unfit Prospect = iota
	// Doubtful is for a fit one whose election would be slow, or could fail.
	Doubtful
	// Ready is for one that could serve at once.
	Ready
)

// Claim returns another member's prospect, and its priority, which is zero unless it is Ready.
func (j *Judge) Claim(id uint64) (_ Prospect, priority uint16) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch p := j.find(id); {
	case !p.fit():
		return Unfit, 0
	case p.Slow || !p.CanElect:
		return Doubtful, 0
	default:
		return Ready, p.Priority
	}
}

// OutrankedBySlow reports whether a member has a higher priority than this one, and is fit but [Report.Slow].
func (j *Judge) OutrankedBySlow() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.ContainsFunc(j.peers, func(p *record) bool { return p.Slow && p.fit() && p.Priority > j.Place.Priority })
}

// ShouldStandLast reports whether this voter should leave an election to the others, if one of them can win it.
func (j *Judge) ShouldStandLast() bool {
	v := j.findings.Load()
	return v.Stalled != NoPart || v.behind || j.Leaving()
}

// SyncTimeOf returns another member's [Report.LastSync], and whether its log has stalled.
func (j *Judge) SyncTimeOf(id uint64) (_ time.Duration, stalled bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.find(id)
	return p.LastSync, p.Stalled == Log
}
