package state

// This file chooses the form of a put's record: see form.go.

import (
	"bytes"
	"sync"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/state/schema"
)

// A layout is how a put is to be stored.
type layout struct {
	form recordForm
	// room is new memory that ends in the key and what follows it in the record. It has headroom bytes for a header.
	room []byte
	// keepsBase is set if the record uses the base of the version before it. If it uses a new one, that is newBase.
	keepsBase bool
	newBase   []byte
	// undo, if set, is for the put's event.
	undo *undo
}

// headroom holds the locator and header of all but a few versions.
const headroom = 64

func roomFor(key, stored []byte) []byte {
	var header [headroom]byte
	return bytes.Join([][]byte{header[:], key, stored}, nil) // which clears no memory first
}

// A sharing says whether a put may be stored by what it has in common with others.
type sharing uint8

const (
	// shareLater stores it whole. The next put may be compared with it.
	shareLater sharing = iota
	// shareNever is for a writer who may not read the key, or who is not known.
	shareNever
	// shareAll leaves all that it can to a base, and shareMost keeps to rule 5 of form.go.
	shareAll
	shareMost
)

// sharingUnder returns how a put shares if nothing speaks against it.
func sharingUnder(rules schema.Rules) sharing {
	switch {
	case rules.BoundedDifferences:
		return shareMost
	case rules.Differences:
		return shareAll
	}
	return shareLater
}

func (s sharing) now() bool { return s == shareAll || s == shareMost }

// comparedEvery is how often a key is tried again whose values have had little in common.
const comparedEvery = 8

// recentAt reports whether v is worth reading for the put that follows a revision. A key that is seldom written gains
// little from a base, and its record may have left memory. One that has a base has shown that it is written again.
func (v *version) recentAt(revision int64) bool {
	const recent, recentWithBase = 1 << 23, 1 << 25
	age := revision - v.at.revision // which is negative if a transaction writes the key twice
	return age >= 0 && (age < recent || v.form == recordDifference && age < recentWithBase)
}

// comparable reports whether a value may be compared with v's.
func (v *version) comparable() bool { return v.live() && v.form != recordApart }

// A predecessor is the version that a put replaces, with the memory to compare the two.
type predecessor struct {
	version
	// baseBytes are set once it is loaded, if it is a recordDifference.
	baseBytes []byte

	window  window
	bases   baseReader
	runs    difference.Runs
	scratch []byte
}

var predecessors = sync.Pool{New: func() any { return new(predecessor) }}

// borrowPredecessor returns one for a version that has been found in the index. The caller must release it.
func borrowPredecessor(v *version) *predecessor {
	p := predecessors.Get().(*predecessor)
	p.version = *v
	return p
}

func (p *predecessor) release() {
	large := len(p.value) > difference.MostBytes
	p.version, p.baseBytes = version{}, nil
	if !large { // or its window would keep that much memory
		predecessors.Put(p)
	}
}

// fetch is [keyspace.load], but keeps the base at hand.
func (p *predecessor) fetch(k keyspace) (err error) {
	if p.loaded && (p.form != recordDifference || p.baseBytes != nil) {
		return nil
	}
	if err := p.fetchRecord(k); err != nil || p.form != recordDifference {
		return err
	}
	if p.baseBytes, err = p.bases.read(k.r, &p.version); err != nil {
		return err
	}
	return p.expandFrom(p.baseBytes, &p.window)
}

// fetchRecord is the first step of fetch.
func (p *predecessor) fetchRecord(k keyspace) error {
	if p.difference != nil {
		return nil
	}
	k.window = &p.window
	read := p.version
	if err := k.readRecord(&read, p.recordKey); err != nil {
		return err
	}
	p.version = read
	return nil
}

// layOut chooses how the put after p is stored. Its value must be promising.
func (p *predecessor) layOut(k keyspace, d *Draft) (layout, error) {
	whole := recordWhole
	switch {
	case d.may == shareNever, p.form == recordApart && p.number%comparedEvery != 0:
		whole = recordApart
	case d.may.now() && p.comparable():
		if err := p.fetch(k); err != nil {
			return layout{}, err
		}
		if l, ok := p.asDifference(d); ok {
			l.undo = p.undoFrom(d.value)
			return l, nil
		}
		if p.form == recordWhole { // one large change among small ones is no reason to give up
			whole = recordApart
		}
	}
	return layout{form: whole, room: roomFor(d.key, d.value)}, nil
}

// undoFrom returns the way back to p from the value that replaces it. p must be loaded.
func (p *predecessor) undoFrom(value []byte) *undo {
	p.runs = difference.Common(p.runs[:0], value, p.value)
	if 2*p.runs.Bytes() < len(p.value) || len(p.value) > difference.MostBytes {
		return nil // events would hold much more memory than they are counted for
	}
	p.scratch = p.runs.Append(p.scratch[:0], p.value)
	return &undo{lease: p.lease, difference: bytes.Clone(p.scratch)}
}

// asDifference reports false unless half of the value can be left to a base.
func (p *predecessor) asDifference(d *Draft) (_ layout, ok bool) {
	value := d.value
	if p.form == recordDifference {
		runs, ok := difference.Within(p.runs[:0], p.baseBytes, value)
		if ok && 2*runs.Bytes() >= len(value) && (d.may != shareMost || runs.Bounded(len(value))) {
			at, _ := p.base()
			return layout{form: recordDifference, room: p.encode(d, at, runs), keepsBase: true}, true
		}
		// What is left of the old base has lasted longest, so a field that changes now and then costs one base only.
		if runs := p.lasting(p.baseBytes, value); 4*runs.Bytes() >= 3*len(value) {
			return p.withNewBase(d, runs), true
		}
	}
	if !difference.Promising(p.value) { // then its writer's rights were not looked at
		return layout{}, false
	}
	runs := p.lasting(p.value, value)
	if 2*runs.Bytes() < len(value) {
		return layout{}, false
	}
	return p.withNewBase(d, runs), true
}

func (p *predecessor) lasting(earlier, value []byte) difference.Runs {
	p.runs = difference.Common(p.runs[:0], earlier, value)
	return p.runs.Lasting(value)
}

func (p *predecessor) withNewBase(d *Draft, runs difference.Runs) layout {
	if d.may == shareMost {
		runs = runs.Bound(len(d.value))
	}
	base := version{form: recordBase, value: runs.Gather(d.value)}
	_, record := base.encode(nil)
	return layout{form: recordDifference, room: p.encode(d, locator{sub: d.basePlace}, runs), newBase: record}
}

// encode returns the room for a recordDifference.
func (p *predecessor) encode(d *Draft, base locator, runs difference.Runs) []byte {
	p.runs = runs
	p.scratch = schema.AppendInt(schema.AppendInt(p.scratch[:0], base.revision), int64(base.sub))
	p.scratch = runs.Append(p.scratch, d.value)
	return roomFor(d.key, p.scratch)
}
