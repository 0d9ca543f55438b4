package health

import (
	"slices"
	"time"
)

// A panel is the reports of the voters that are heard from.
type panel struct {
	reports []Report
	// majority is of all the voters, heard from or not.
	majority int
}

// otherVoters returns the panel without this replica. A voter that has got no further is no
// quicker at the running entry, though after a restart it has spent little time on it.
func (j *Judge) otherVoters(voters []uint64, own Report) panel {
	v := panel{majority: len(voters)/2 + 1}
	for _, p := range j.peers {
		if slices.Contains(voters, p.address.Member) {
			r := p.Report
			if r.Applied <= own.Applied {
				r.Pace.Applier = max(r.Pace.Applier, own.Applying)
			}
			v.reports = append(v.reports, r)
		}
	}
	return v
}

// hearsMajority reports whether most voters' reports are arriving. This replica's own counts.
func (j *Judge) hearsMajority(s Situation, now time.Time) bool {
	heard := 0
	for _, id := range s.Voters {
		if id == s.Self || j.justHeard(j.find(id), now) {
			heard++
		}
	}
	return 2*heard > len(s.Voters)
}

func (v panel) count(is func(Report) bool) (n int) {
	for _, r := range v.reports {
		if is(r) {
			n++
		}
	}
	return n
}

// quickest returns the best pace among the voters that are following. The others
// have not been given the same work, so their ease proves nothing.
func (v panel) quickest() (best Pace, found bool) {
	for _, r := range v.reports {
		if !r.Following {
			continue
		}
		pace := Pace{r.Pace.of(Log), r.Pace.of(Flusher), r.Pace.of(Applier)}
		if found {
			pace = Pace{min(best.Log, pace.Log), min(best.Flusher, pace.Flusher), min(best.Applier, pace.Applier)}
		}
		best, found = pace, true
	}
	return best, found
}

// syncTime returns the time within which a majority syncs, or all that are heard from if those are fewer.
func (v panel) syncTime() time.Duration { return v.majorityPace(Log) }

// majorityPace is syncTime for a step of any part.
func (v panel) majorityPace(part Part) time.Duration {
	var times []time.Duration
	for _, r := range v.reports {
		if r.Measured {
			times = append(times, r.Pace.of(part))
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[min(v.majority, len(times))-1]
}

// awaitsDisks reports whether any majority has to wait for a sync that is running now.
func (v panel) awaitsDisks() bool {
	syncing := v.count(func(r Report) bool { return r.Syncing })
	return syncing > 0 && len(v.reports)-syncing < v.majority
}

// canElect reports whether a majority could sync its votes.
func (v panel) canElect() bool {
	return v.count(func(r Report) bool { return r.Stalled != Log }) >= v.majority
}

// cold is [Summary.Cold].
func (v panel) cold() bool {
	return v.count(func(r Report) bool { return r.Cold }) >= v.majority && v.count(func(r Report) bool { return r.Fit && !r.Cold }) == 0
}

// extent returns how far a delay has spread. A learner's counts only towards AtSome.
func (v panel) extent(d Delay, atAnyMember bool) Extent {
	switch {
	case v.count(func(r Report) bool { return r.Late[d] }) >= v.majority:
		return AtMost
	case atAnyMember:
		return AtSome
	}
	return Nowhere
}
