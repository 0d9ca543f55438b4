// Package archive is continuous backup. A read replica keeps, in one directory,
// base files and the committed log entries after them. A restore replays those
// entries on a base, up to a revision or a time.
//
// Invariants:
//
//  1. A file gets its name only once it is whole and synced. None but the head changes after that.
//  2. The names alone say what can be restored. The head only says whether that is all.
//  3. An archiver deletes only regular files whose names carry its directory's random ID.
//  4. Nothing that fails here stops or slows the replica. It only makes the archive late.
//  5. An era is one history with no entry missing. A restore keeps to one era, and compares histories at each file.
//  6. The wall clock dates files, but deletes none. A time that it was set back past is refused.
package archive

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// A kind is the ending of a file's name.
type kind string

const (
	kindBase    kind = "db"
	kindChanges kind = "changes"

	nameTime  = "20060102T150405.000Z"
	pointTime = "2006-01-02T15:04:05.000Z"
)

var namePattern = regexp.MustCompile(`^(\d{8}T\d{6}\.\d{3}Z)-([0-9a-f]{16})-(\d+)-(\d+)-r(\d+)-([0-9a-f]{16})-e(\d+)\.(db|changes)$`)

// A Point is a state of the store that the archiving replica had reached by some time.
type Point struct {
	Time     time.Time `json:"time"`
	Index    uint64    `json:"-"`
	Revision int64     `json:"revision"`
}

func (p Point) String() string {
	return fmt.Sprintf("revision %d (%s)", p.Revision, p.Time.UTC().Format(pointTime))
}

// A file is what a name in the archive says.
type file struct {
	kind           kind
	cluster, owner uint64
	// era counts how often its owner had begun afresh, which orders histories whatever the clock said.
	era uint64
	// after is the index before its first entry, and zero for a base.
	after uint64
	// end is where it leaves the store. In the middle of a backlog, the store's revision may be higher.
	end Point
}

func (f file) name() string {
	return fmt.Sprintf("%s-%016x-%d-%d-r%d-%016x-e%d.%s", f.end.Time.UTC().Format(nameTime), f.cluster, f.after, f.end.Index, f.end.Revision, f.owner, f.era, f.kind)
}

type eraID struct{ cluster, owner, era uint64 }

func (e eraID) String() string { return fmt.Sprintf("era %d of cluster %x", e.era, e.cluster) }

func (f file) eraID() eraID { return eraID{f.cluster, f.owner, f.era} }

func (f file) sameEra(other file) bool { return f.eraID() == other.eraID() }

// predates reports whether f is of an earlier era. Those of two owners cannot be compared.
func (f file) predates(other file) bool { return f.owner == other.owner && f.era < other.era }

func parseName(name string) (f file, ok bool) {
	part := namePattern.FindStringSubmatch(name)
	if part == nil {
		return f, false
	}
	// A field that cannot be parsed gives another name.
	f.end.Time, _ = time.Parse(nameTime, part[1])
	f.cluster, _ = strconv.ParseUint(part[2], 16, 64)
	f.after, _ = strconv.ParseUint(part[3], 10, 64)
	f.end.Index, _ = strconv.ParseUint(part[4], 10, 64)
	f.end.Revision, _ = strconv.ParseInt(part[5], 10, 64)
	f.owner, _ = strconv.ParseUint(part[6], 16, 64)
	f.era, _ = strconv.ParseUint(part[7], 10, 64)
	f.kind = kind(part[8])
	return f, f.name() == name && f.after <= f.end.Index
}

// A catalog lists an archive's files, oldest first.
type catalog []file

func list(dir string) (catalog, error) {
	names, err := Dir(dir).Names(context.Background())
	return catalogOf(names), err
}

// catalogOf leaves out the names that are no archive's.
func catalogOf(names []string) (c catalog) {
	for _, name := range names {
		if f, ok := parseName(name); ok {
			c = append(c, f)
		}
	}
	c.sort()
	return c
}

// sort goes by time, except that no file comes after the first of a later era.
func (c catalog) sort() {
	byTime := func(a, b file) int {
		return cmp.Or(a.end.Time.Compare(b.end.Time), cmp.Compare(a.end.Index, b.end.Index))
	}
	slices.SortStableFunc(c, byTime)
	var firsts catalog
	for _, f := range c {
		if !slices.ContainsFunc(firsts, func(first file) bool { return first.owner == f.owner && first.era == f.era }) {
			firsts = append(firsts, f)
		}
	}
	writtenBy := func(f file) time.Time {
		if i := slices.IndexFunc(firsts, f.predates); i >= 0 && firsts[i].end.Time.Before(f.end.Time) {
			return firsts[i].end.Time
		}
		return f.end.Time
	}
	slices.SortStableFunc(c, func(a, b file) int { return cmp.Or(writtenBy(a).Compare(writtenBy(b)), cmp.Compare(a.era, b.era)) })
}

// last returns the newest file that matches.
func (c catalog) last(matches func(file) bool) (file, bool) {
	for _, f := range slices.Backward(c) {
		if matches(f) {
			return f, true
		}
	}
	return file{}, false
}

func (c catalog) without(unwanted func(file) bool) catalog {
	return slices.DeleteFunc(slices.Clone(c), unwanted)
}

// bases returns them with those of each era in the order of their indexes, whatever their dates.
func (c catalog) bases() catalog {
	bases := c.without(func(f file) bool { return f.kind != kindBase })
	queues := map[eraID]catalog{}
	for _, f := range slices.SortedFunc(slices.Values(bases), byProgress) {
		queues[f.eraID()] = append(queues[f.eraID()], f)
	}
	for i, f := range bases {
		bases[i], queues[f.eraID()] = queues[f.eraID()][0], queues[f.eraID()][1:]
	}
	return bases
}

// A chain is a base, and files of changes that follow it with no entry missing.
type chain []file

// chainFrom follows a base until it has enough, or can go no further. Where the clock was set back,
// the next file is listed earlier, so it goes through the list until that adds nothing.
func (c catalog) chainFrom(base file, enough func(chain) bool) chain {
	links := chain{base}
	for known := 0; known < len(links); {
		known = len(links)
		for _, f := range c {
			if end := links.last().end; f.kind != kindChanges || !f.sameEra(base) || f.after > end.Index ||
				f.end.Index < end.Index || f.end.Index == end.Index && !f.end.Time.After(end.Time) {
				continue
			}
			if enough(links) {
				return links
			}
			links = append(links, f)
		}
	}
	return links
}

func never(chain) bool { return false }

func (c chain) last() file { return c[len(c)-1] }

func (c chain) end() Point {
	end := c.last().end
	end.Revision = max(end.Revision, c[0].end.Revision)
	end.Time = later(end.Time, c[0].end.Time)
	return end
}
