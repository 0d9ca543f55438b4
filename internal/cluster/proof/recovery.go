package proof

// A Report is a peer's state at some moment after this process started.
type Report struct {
	// Term is the peer's term, and Last the index at which its log ends.
	Term, Last uint64
	Voice      Voice
	// Changing is set if the peer leads, and its log has a change of voters that it has not applied.
	Changing bool
}

// Recovery is what an unproven voter has heard since it started, by peer. From
// that it learns which leader it may help, and how much of that leader's log it needs.
type Recovery map[uint64]earliest

// earliest holds the reports of a peer that ask the least of this voter.
// Even they are later than anything that the voter can have forgotten.
type earliest struct {
	first Report
	// proven is the first in which the peer was proven, or zero.
	proven Report
}

// Hear takes a report, and says whether it is that peer's first.
func (r Recovery) Hear(from uint64, report Report) (first bool) {
	peer, heard := r[from]
	if !heard {
		peer.first = report
	}
	if report.Voice == Proven && peer.proven.Voice != Proven {
		peer.proven = report
	}
	r[from] = peer
	return !heard
}

// Confirms reports whether a leader was still in its term when the voter self
// started, or has been elected since. Until then the voter must not count towards
// the leader's commits or reads. It may have elected a successor and saved its
// writes, while this leader was paused or cut off. The voters are the leader's, or nil if not known.
func (r Recovery) Confirms(self, leader, term uint64, voters []uint64) bool {
	peer, heard := r[leader]
	if !heard {
		return false
	}
	if peer.first.Term < term { // all its grants were given since, and they sufficed
		return true
	}
	voice := func(id uint64) Voice {
		if id == self {
			return Unproven
		}
		return r[id].voiceUpTo(term)
	}
	if peer.first.Changing { // a voter that the leader does not list yet may be the only one that knows of a successor
		return ProvenMajority(voters, voice)
	}
	return Suffices(voters, voice)
}

// voiceUpTo returns the best voice with which the peer has said that it was not past a term.
func (e earliest) voiceUpTo(term uint64) Voice {
	switch {
	case e.proven.Voice == Proven && e.proven.Term <= term:
		return Proven
	case e.first.Term <= term:
		return e.first.Voice
	}
	return Absent
}

// CaughtUp reports whether a log that ends at (lastIndex, lastTerm) has every
// entry that the voter can have acknowledged, if its leader is confirmed. The
// commit index would not do: the leader may yet commit an entry on an acknowledgement from before the start.
func (r Recovery) CaughtUp(leader, term, lastIndex, lastTerm uint64) bool {
	peer, heard := r[leader]
	return heard && lastTerm == term && (peer.first.Term < term || lastIndex >= peer.first.Last)
}
