package proof

// A Report is a peer's state at some moment after this process started.
type Report struct {
	// Term is the peer's term, and Last the index at which its log ends.
	Term, Last uint64
	Voice      Voice
}

// Recovery is what an unproven voter has heard since it started, by peer. From
// that it learns which leader it may help, and how much of that leader's log it needs.
type Recovery map[uint64]Report

// Hear takes a report. The earliest one asks the least of this voter, and is
// still later than anything that the voter can have forgotten.
func (r Recovery) Hear(from uint64, report Report) {
	if first, heard := r[from]; heard {
		if first.Term == report.Term {
			first.Voice = max(first.Voice, report.Voice)
		}
		report = first
	}
	r[from] = report
}

// Confirms reports whether a leader was still in its term when the voter self
// started, or has been elected since. Until then the voter must not count towards
// the leader's commits or reads. It may have elected a successor and saved its
// writes, while this leader was paused or cut off. The voters are the leader's, or nil if not known.
func (r Recovery) Confirms(self, leader, term uint64, voters []uint64) bool {
	first, heard := r[leader]
	if !heard {
		return false
	}
	if first.Term < term { // all its grants were given since, and they sufficed
		return true
	}
	return Suffices(voters, func(id uint64) Voice {
		if id == self {
			return Unproven
		}
		if r[id].Term > term {
			return Absent
		}
		return r[id].Voice
	})
}

// CaughtUp reports whether a log that ends at (lastIndex, lastTerm) has every
// entry that the voter can have acknowledged, if its leader is confirmed. The
// commit index would not do: the leader may yet commit an entry on an acknowledgement from before the start.
func (r Recovery) CaughtUp(leader, term, lastIndex, lastTerm uint64) bool {
	first, heard := r[leader]
	return heard && lastTerm == term && (first.Term < term || lastIndex >= first.Last)
}
