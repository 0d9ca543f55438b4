package archive

// Times are what the archiver's wall clock said, and that can be set. The order of events is in the indexes and eras.
// This file finds the times on which the two disagree. Those are refused, since nothing says which reading was right.

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Doubt is a range of times that name no single state, since the archiver's clock was set back.
type Doubt struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (d Doubt) has(when time.Time) bool { return !when.Before(d.From) && !when.After(d.To) }

func (d Doubt) String() string {
	return fmt.Sprintf("the times from %s to %s", d.From.UTC().Format(pointTime), d.To.UTC().Format(pointTime))
}

// refusal offers a file that is near the wanted time.
func (d Doubt) refusal(near file) error {
	return fmt.Errorf("the archiver's clock was set back, so %v name no single state: "+
		"give a revision or a file's name, such as %d or %s", d, near.end.Revision, near.name())
}

// setBack reports whether the clock was set back between two readings. A name may be a few milliseconds ahead of it.
func setBack(first, second time.Time) bool { return first.Sub(second) > pointInterval }

// doubtsIn takes readings of the clock in the order in which they were made. A reading is sound if the clock was set
// back neither to it nor past it. A doubt reaches to the sound ones on both sides, so it has the step forward too.
func doubtsIn(readings []time.Time) (doubts []Doubt) {
	earliestFrom := slices.Clone(readings)
	for i := len(readings) - 2; i >= 0; i-- {
		earliestFrom[i] = earlier(readings[i], earliestFrom[i+1])
	}
	var latest time.Time
	var open bool
	for i, at := range readings {
		sound := !setBack(latest, at) && !setBack(at, earliestFrom[i])
		if !sound && !open {
			from := earliestFrom[i]
			if i > 0 {
				from = earlier(from, latest.Add(time.Millisecond))
			}
			doubts = append(doubts, Doubt{From: from})
		}
		latest = later(latest, at)
		if !sound {
			doubts[len(doubts)-1].To = latest
		} else if open {
			doubts[len(doubts)-1].To = later(doubts[len(doubts)-1].To, at.Add(-time.Millisecond))
		}
		open = !sound
	}
	return doubts
}

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }
func later(a, b time.Time) time.Time   { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// byProgress orders the files of one era as they were written, but for those that leave the store at the same index.
func byProgress(a, b file) int {
	return cmp.Or(cmp.Compare(a.end.Index, b.end.Index), cmp.Compare(a.after, b.after), a.end.Time.Compare(b.end.Time))
}

// inOrder returns one era's files of changes as they were written. It follows them from one to the next, since a
// directory that was rolled back records some entries a second time, and those files are no sign of a wrong clock.
func (c catalog) inOrder(era eraID) (written catalog) {
	all := c.without(func(f file) bool { return f.kind != kindChanges || f.eraID() != era })
	for rest := all; len(rest) > 0; {
		links := rest.chainFrom(slices.MinFunc(rest, byProgress), never)
		written = append(written, links...)
		rest = rest.without(func(f file) bool { return f.end.Index <= links.last().end.Index })
	}
	// A chain passes over the empty files that are dated before the entries which they follow.
	arrived := map[uint64]time.Time{}
	for _, f := range slices.Backward(written) {
		arrived[f.end.Index] = f.end.Time
	}
	for _, f := range all {
		if f.after == f.end.Index && f.end.Time.Before(arrived[f.end.Index]) {
			written = append(written, f)
		}
	}
	slices.SortFunc(written, byProgress)
	return written
}

// ends returns the first and the last file of changes of each era.
func (c catalog) ends() (first, last map[eraID]file) {
	first, last = map[eraID]file{}, map[eraID]file{}
	for _, f := range c {
		if f.kind != kindChanges {
			continue
		}
		if known, ok := first[f.eraID()]; !ok || byProgress(f, known) < 0 {
			first[f.eraID()] = f
		}
		if known, ok := last[f.eraID()]; !ok || byProgress(f, known) > 0 {
			last[f.eraID()] = f
		}
	}
	return first, last
}

// ledTo reports whether an era that ended with one file surely came before an era that began with another.
// The numbers alone do not show that, since a directory that was rolled back counts its eras again.
func ledTo(last, first file) bool {
	if last.cluster != first.cluster {
		return last.predates(first) && last.end.Revision <= first.end.Revision
	}
	return last.predates(first) && last.end.Index <= first.end.Index
}

// doubts returns the times that an era cannot answer for.
func (c catalog) doubts(era eraID) []Doubt {
	first, last := c.ends()
	var before, after []time.Time
	for other := range first {
		if ledTo(last[other], first[era]) {
			before = append(before, last[other].end.Time)
		} else if ledTo(last[era], first[other]) {
			after = append(after, first[other].end.Time)
		}
	}
	var readings []time.Time
	if len(before) > 0 {
		readings = append(readings, slices.MaxFunc(before, time.Time.Compare))
	}
	for _, f := range c.inOrder(era) {
		readings = append(readings, f.end.Time)
	}
	if len(after) > 0 {
		readings = append(readings, slices.MinFunc(after, time.Time.Compare))
	}
	return doubtsIn(readings)
}

// allDoubts returns those of every era, in order, and joins those that overlap.
func (c catalog) allDoubts() (joined []Doubt) {
	var all []Doubt
	first, _ := c.ends()
	for era := range first {
		all = append(all, c.doubts(era)...)
	}
	slices.SortFunc(all, func(a, b Doubt) int { return a.From.Compare(b.From) })
	for _, doubt := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].has(doubt.From) {
			joined[last].To = later(joined[last].To, doubt.To)
		} else {
			joined = append(joined, doubt)
		}
	}
	return joined
}

// requireSoundTime fails if a time is in doubt in an era.
func (c catalog) requireSoundTime(era eraID, when time.Time) error {
	for _, doubt := range c.doubts(era) {
		if doubt.has(when) {
			return doubt.refusal(chain(c.inOrder(era)).lastBy(when))
		}
	}
	return nil
}

// arrivedAfter reports whether the file with a base's last entry is dated after a time.
func (c catalog) arrivedAfter(base file, when time.Time) bool {
	i := slices.IndexFunc(c, func(f file) bool {
		return f.kind == kindChanges && f.sameEra(base) && f.after < base.end.Index && base.end.Index <= f.end.Index
	})
	return i >= 0 && c[i].end.Time.After(when)
}

// overtaken reports whether changes that led to a base are dated after a time, as the base itself is not.
func (c catalog) overtaken(base file, when time.Time) bool {
	before, ok := c.inOrder(base.eraID()).last(func(f file) bool { return f.end.Index < base.end.Index })
	return ok && setBack(before.end.Time, base.end.Time) && before.end.Time.After(when)
}

// requireOneState fails if a time could mean another state than the one that a chain has for it.
func (c catalog) requireOneState(when time.Time, links chain) error {
	base := links[0]
	if other, reaches := c.rivalsOf(base).cover(Target{time: when}); reaches {
		return fmt.Errorf("%v and %v each cover that time: give a revision or a file's name, "+
			"such as %s for the first, or %s for the second",
			other[0].eraID(), base.eraID(), other.lastBy(when).name(), links.lastBy(when).name())
	}
	if c.overtaken(base, when) {
		return fmt.Errorf("the archiver's clock was behind when it wrote %s, which has later writes: give a revision",
			base.name())
	}
	return c.requireSoundTime(base.eraID(), when)
}

// lastBy returns the last link that is dated no later than a time, or else the first.
func (c chain) lastBy(when time.Time) file {
	last, _ := catalog(c).last(func(f file) bool { return !f.end.Time.After(when) })
	return cmp.Or(last, c[0])
}

// requireSoundTime is for a step of the clock that was over before a file was named, which only a point shows.
// The file is a link of the chain for that time, but not its base.
func (c *changes) requireSoundTime(files catalog, links chain, link int, when time.Time) error {
	var readings []time.Time
	if link > 1 {
		readings = append(readings, links[link-1].end.Time)
	} else if before, ok := files.last(links[link].comesAfter); ok { // a base's date may be later than the next points
		readings = append(readings, before.end.Time)
	}
	for _, s := range c.stretches {
		if s.noted {
			readings = append(readings, s.point.Time)
		}
	}
	// A name may be earlier than its points, if the replica had lost touch. It then only adds a millisecond to the last.
	if named := links[link].end.Time; !slices.ContainsFunc(readings, named.Before) {
		readings = append(readings, named)
	}
	if last := len(links) - 1; link < last && links[last].end.Time.Sub(links[last-1].end.Time) > pointInterval {
		readings = append(readings, links[last].end.Time)
	}
	for _, doubt := range doubtsIn(readings) {
		if doubt.has(when) {
			return doubt.refusal(links[link])
		}
	}
	return nil
}

// comesAfter reports whether a file of changes goes on from another, which is dated earlier.
func (f file) comesAfter(other file) bool {
	return other.kind == kindChanges && other.sameEra(f) && other.end.Index == f.after && byDate(other, f) < 0
}
