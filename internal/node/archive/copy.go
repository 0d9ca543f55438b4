package archive

// This file says what a copy of an archive lacks, and what it can do without, for whoever keeps one elsewhere.

import (
	"context"
	"maps"
	"slices"
	"time"
)

// HeadName is the one file that changes.
const HeadName = headName

// SecondCopy names a file that a place has once more, because the first may be encrypted to other keys.
func SecondCopy(name string) string { return name + ".again" }

// A Copy is the files that another place has of an archive.
type Copy struct {
	has map[string]bool
	// recent are those from the newest base on. A week's 300,000 are too many to go through for each new one.
	recent catalog
	// cluster is the one that the place was found to be free for.
	cluster uint64
}

// NewCopy takes the names that the place has.
func NewCopy(names []string) *Copy {
	c := &Copy{has: make(map[string]bool, len(names)), recent: catalogOf(names)}
	for _, name := range names {
		c.has[name] = true
	}
	return c
}

// Empty reports whether the place has no file of an archive.
func (c *Copy) Empty() bool { return len(c.recent) == 0 }

// Add notes a file that has arrived.
func (c *Copy) Add(name string) {
	if f, ok := parseName(name); ok && !c.has[name] {
		c.has[name], c.recent = true, append(c.recent, f)
	}
}

// A Backlog is what a copy lacks at one moment. Copy the changes in their order, and only then the head and any base.
// The copy then never shows a gap that the archive does not have.
type Backlog struct {
	// Changes and Bases are names, oldest first.
	Changes, Bases []string
	// Head is the text of that file.
	Head []byte
	head head
}

// Lacks compares the copy with a directory. It fails with fs.ErrNotExist if no replica has begun an archive there.
func (c *Copy) Lacks(ctx context.Context, dir Dir) (b Backlog, err error) {
	b.Head, err = dir.Read(ctx, headName, mostHeadBytes) // first, so that the list has the file that it names
	if err != nil {
		return b, err
	}
	b.head, err = decodeHead(b.Head)
	if err != nil {
		return b, err
	}
	names, err := dir.Names(ctx)
	for _, f := range catalogOf(slices.DeleteFunc(names, func(name string) bool { return c.has[name] })) {
		if f.kind == kindBase {
			b.Bases = append(b.Bases, f.name())
		} else {
			b.Changes = append(b.Changes, f.name())
		}
	}
	return b, err
}

// Complete returns a time by which every acknowledged write can be restored from the copy, going by a backlog's head.
// It is zero unless the copy has a base, and all the changes from there up to that head.
func (c *Copy) Complete(b Backlog) time.Time {
	if c.chainTo(b) == nil {
		return time.Time{}
	}
	return b.head.complete
}

// Needs returns the names of that base and those changes, or none.
func (c *Copy) Needs(b Backlog) (names []string) {
	for _, f := range c.chainTo(b) {
		names = append(names, f.name())
	}
	return names
}

// chainTo also forgets the files before the chain that it returns.
func (c *Copy) chainTo(b Backlog) chain {
	c.recent.sort()
	ofEra := c.recent.without(func(f file) bool { return !f.sameEra(b.head.newest) })
	links, reaches := ofEra.cover(Target{last: b.head.newest})
	if !reaches {
		return nil
	}
	base := links[0]
	c.recent = c.recent.without(func(f file) bool {
		return f.predates(base) || f.sameEra(base) && f.end.Index < base.end.Index
	})
	return links
}

// Expired returns the files that no restore from the copy within the retention needs, oldest first. It spares those
// of another directory's ID, and those that the directory still has, which would only be copied again.
// Each call must get the same ages.
func (c *Copy) Expired(ctx context.Context, dir Dir, retention time.Duration, ages *Ages) (expired []string, _ error) {
	h, err := readHead(ctx, dir)
	if err != nil {
		return nil, err
	}
	local, err := dir.Names(ctx)
	if err != nil {
		return nil, err
	}
	slices.Sort(local)
	isLocal := func(name string) bool {
		_, found := slices.BinarySearch(local, name)
		return found
	}
	// A base grows old while it waits to be copied, but only one that has arrived can take the place of earlier files.
	both := catalogOf(append(slices.DeleteFunc(slices.Collect(maps.Keys(c.has)), isLocal), local...))
	arrived := func(base file) bool { return c.has[base.name()] }
	for _, f := range ages.expired(both, horizon{retention, time.Now(), h.newest}, arrived) {
		if isLocal(f.name()) {
			continue
		}
		if second := SecondCopy(f.name()); c.has[second] {
			expired = append(expired, second)
		}
		expired = append(expired, f.name())
	}
	return expired, nil
}
