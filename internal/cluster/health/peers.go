package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
)

// record is what is known of one other member.
type record struct {
	Report
	address   peer.Address
	heard     time.Time
	roundTrip time.Duration
	// floor is how far it must have applied to be following.
	floor uint64
}

// Hear takes another member's report.
func (j *Judge) Hear(from peer.Address, roundTrip time.Duration, r Report) {
	j.mu.Lock()
	defer j.mu.Unlock()
	i, known := slices.BinarySearchFunc(j.peers, from.Member, func(p *record, id uint64) int { return cmp.Compare(p.address.Member, id) })
	if !known {
		j.peers = slices.Insert(j.peers, i, new(record))
	}
	p := j.peers[i]
	r.Applying = p.applyingBy(r)
	p.Report, p.address, p.roundTrip, p.heard = r, from, roundTrip, time.Now()
	p.floor = j.floor(p.heard, roundTrip)
	j.newest = max(j.newest, r.Applied)
}

// applyingBy works out [Report.Applying] for a member's next report. A pace that
// grows while nothing more is applied is that of the running entry, and not of an earlier one.
func (p *record) applyingBy(next Report) time.Duration {
	switch {
	case !p.Measured || next.Applied != p.Applied || next.Pace.Applier < p.Pace.Applier:
		return 0
	case next.Pace.Applier > p.Pace.Applier:
		return next.Pace.Applier
	}
	return p.Applying
}

// Forget drops the report of a member that has gone.
func (j *Judge) Forget(id uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.peers = slices.DeleteFunc(j.peers, func(p *record) bool { return p.address.Member == id })
}

// HearUpstream takes what a read replica's upstream says of itself and of the voters.
func (j *Judge) HearUpstream(applied uint64, s Summary) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.newest, j.upstream, j.upstreamHeard = applied, s, time.Now()
}

// UpstreamHeard returns when HearUpstream was last called.
func (j *Judge) UpstreamHeard() time.Time {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.upstreamHeard
}

// Newest returns the highest index that any peer has applied.
func (j *Judge) Newest() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.newest
}

// agePeers drops the reports that are too old to believe, and expects more of the rest.
func (j *Judge) agePeers(now time.Time) {
	j.peers = slices.DeleteFunc(j.peers, func(p *record) bool { return now.Sub(p.heard) > ReportLifetime })
	for _, p := range j.peers {
		p.floor = j.floor(now, p.roundTrip)
	}
}

// find returns a member's record, which says nothing if there is none.
func (j *Judge) find(id uint64) *record {
	for _, p := range j.peers {
		if p.address.Member == id {
			return p
		}
	}
	return new(record)
}

// follows does not take a member's word alone: one whose link is full hears late how far the others are.
func (p *record) follows() bool { return p.Following && p.Applied >= p.floor }

func (p *record) fit() bool { return p.Fit && p.follows() }

// MissedVoters counts the other voters from which this replica, if it is a member, has no recent report.
func (j *Judge) MissedVoters() (count int) {
	s := j.fresh().situation
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, id := range s.Voters {
		if s.Self != 0 && id != s.Self && j.find(id).heard.IsZero() {
			count++
		}
	}
	return count
}

// IsHeard reports whether another member has sent a report lately, and has not hung up since.
func (j *Judge) IsHeard(id uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return !j.find(id).heard.IsZero()
}

// Follows reports whether another member has caught up, however slow its disk is.
func (j *Judge) Follows(id uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.find(id).follows()
}

// KeepsUp is Follows, but also holds for a member that has yet to say that it hears a new leader.
func (j *Judge) KeepsUp(id uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.find(id)
	return p.Measured && p.Applied >= p.floor
}

// IsFit reports whether another member is fit.
func (j *Judge) IsFit(id uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.find(id).fit()
}

// HasBetterThan reports whether a member is unfit while another is fit.
func (j *Judge) HasBetterThan(id uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return !j.find(id).fit() && slices.ContainsFunc(j.peers, (*record).fit)
}

// justHeard reports whether a member's reports are arriving at every heartbeat.
func (j *Judge) justHeard(p *record, now time.Time) bool {
	return now.Sub(p.heard) < silentBeats*j.Interval+p.roundTrip
}

// justHeardFrom reports whether most voters' reports are arriving, and whether any of them is in touch.
func (j *Judge) justHeardFrom(s Situation) (majority, peerInTouch bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	now := time.Now()
	return j.hearsMajority(s, now), slices.ContainsFunc(j.peers, func(p *record) bool { return p.InTouch && j.justHeard(p, now) })
}

// HearNoLeader notes that a read replica has just found most voters without a leader.
func (j *Judge) HearNoLeader() { j.leaderless.Store(new(time.Now())) }

// Relays returns the members that could pass a call on to the leader, with the one that was heard last first.
func (j *Judge) Relays() (members []route.Relay) {
	leader := j.Leader()
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, p := range slices.SortedFunc(slices.Values(j.peers), func(a, b *record) int { return b.heard.Compare(a.heard) }) {
		if p.InTouch && p.address.Member != leader && p.address.URL != "" {
			members = append(members, route.Relay{Address: p.address, Vouched: true})
		}
	}
	return members
}

// SetDonor names the member that is sending this one a file, or nobody with zero.
func (j *Judge) SetDonor(id uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.donor = id
}
