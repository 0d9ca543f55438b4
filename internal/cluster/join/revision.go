package join

// A cluster that is founded from an old one's data starts at the time in microseconds. No cluster
// makes a revision every microsecond, so that is above all of the old one's, and of any that was
// founded from the same data since. It holds as long as no cluster starts ahead of the clock.

import (
	"slices"
	"time"
)

// firstYear is the earliest that a clock which has been set can show.
const firstYear = 2020

// clockTolerance is how far a founder's clock may be from the median.
const clockTolerance = time.Minute

// blindRaise is added to a revision that is ahead of the clock, which then says nothing.
const blindRaise = 1_000_000_000

// raise is what is known of the revisions that a new cluster must start above.
type raise struct {
	// kept is the file's revision, to which a restore has added bump.
	kept, bump int64
	// ahead is set if an operator has let the bump pass the clock.
	ahead bool
	// seen is the highest revision that a read replica of the store has.
	seen int64
}

// firstRevision returns where the cluster starts if it is founded now.
func (r raise) firstRevision(now time.Time) (int64, error) {
	clock, saved := now.UnixMicro(), r.kept-r.bump
	switch {
	case now.Year() < firstYear || max(saved, r.seen) >= clock:
		return max(max(r.kept, r.seen)+blindRaise, clock), nil
	case r.ahead: // the start rises at half the clock's pace, so that two such restores differ
		since := max(saved, time.Date(firstYear, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
		return max(clock, r.kept+(clock-since)/2), nil
	case r.kept > clock:
		return 0, notYetf("--bump-revision has put the revision ahead of the clock, "+
			"where a later restore would repeat it, so the new cluster waits for %v: "+
			"to start now, restore again without that flag, which still starts above every earlier revision", time.UnixMicro(r.kept).Sub(now).Round(time.Second))
	}
	return clock, nil
}

// middleClock returns the median of the founders' clocks, so that a minority of wrong ones sets
// no revision. Of two in the middle it takes the later: an early start repeats revisions at once.
// If that one was never set, it takes the earliest that was.
func middleClock(founders []NodeStatus) time.Time {
	var clocks []time.Time
	for _, s := range founders {
		if !s.Clock.IsZero() { // earlier releases do not tell
			clocks = append(clocks, s.Clock)
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	firstSet := slices.IndexFunc(clocks, func(clock time.Time) bool { return clock.Year() >= firstYear })
	return clocks[max(len(clocks)/2, firstSet)]
}

// requireNoClockBehind refuses a time that may be in the future: the next restore would start below it.
func requireNoClockBehind(founders []NodeStatus, at time.Time) error {
	for _, s := range founders {
		if lag := at.Sub(s.Clock); s.Clock.Year() >= firstYear && lag > clockTolerance {
			return notYetf("the clock of %q is %v behind other voters', and the first revision comes from the time: "+
				"correct whichever is wrong", s.Name, lag.Round(time.Second))
		}
	}
	return nil
}

// requireNoClockAhead refuses a time that may be in the past: a cluster that the data knows nothing of may have started above it.
func requireNoClockAhead(founders []NodeStatus, at time.Time) error {
	for _, s := range founders {
		if lead := s.Clock.Sub(at); lead > clockTolerance && s.Clock.Year() >= firstYear {
			return notYetf("the clock of %q is %v ahead of other voters', "+
				"and the first revision comes from the time: correct whichever is wrong",
				s.Name, lead.Round(time.Second))
		}
	}
	return nil
}
