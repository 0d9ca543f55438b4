package state

// A rewrite often changes a few bytes of a large value. Its record then holds only those, as a difference from a base.
//
// A base is a record of its own, with the bytes that two versions of a key had in common. It follows the changes of
// the revision that made it, but is none itself: it has no key, and no scan of the changes shows it. These rules hold:
//
//  1. A version uses every byte of its base. So a base holds nothing that has been replaced or deleted.
//  2. The versions that share a base follow one another. The change after the last has the mark endsBase,
//     and the sweep removes the base together with the version before that change.
//  3. A record's form follows from the log alone, so that replicas have equal records, which a swap need not send.
//     No answer, hash, limit or command depends on it.
//  4. A record's length shows how much two values have in common. So no value is compared with another if the writer
//     of either could not read the key.
//  5. A record holds a share of its value itself, so that a file's size bounds the work on it: see
//     [difference.MostRatio]. That is since cluster version 7.

import (
	"slices"
	"sync"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A recordForm says what a record holds after its key. The numbers are stored in the file.
type recordForm uint8

const (
	// recordWhole is the value.
	recordWhole recordForm = iota
	// recordApart is the value too, but the next one is not to be compared with it.
	recordApart
	// recordDifference is the base's revision, or 0 for the record's own; its place; and the difference.
	recordDifference
	// recordBase is a base.
	recordBase
)

// A header ends in a byte with the form and these marks, unless it has recordWhole and ends no base.
const (
	formMark = 1 << 7
	// endsBase is for a change whose previous version is the last to use a base.
	endsBase = 1 << 6
	// afterForm follows that byte in a record. Earlier releases take the four for a key's length that is too large.
	// So they refuse such a record in a backup, where they would otherwise export a difference as a value.
	afterForm = "\x80\x80\x7f"
)

func (v *version) formByte() byte {
	if v.endsBase {
		return formMark | endsBase | byte(v.form)
	}
	return formMark | byte(v.form)
}

func (v *version) decodeForm(d *schema.Decoder) {
	stored := d.Take(1)[0]
	v.form, v.endsBase = recordForm(stored&^(formMark|endsBase)), stored&endsBase != 0
	d.Bad = d.Bad || stored&formMark == 0 || v.form > recordBase
}

// base returns where a recordDifference has its base, and the difference. The record must have been read.
func (v *version) base() (at locator, _ []byte) {
	d := schema.Decoder{Rest: v.difference}
	at = locator{d.Int(), uint32(d.Uint())}
	if at.revision == 0 {
		at.revision = v.at.revision
	}
	return at, d.Rest
}

// A window is memory for one version at a time.
type window struct {
	backend.Window
	// value is for one that is stored as a difference.
	value []byte
}

func (w *window) records() *backend.Window {
	if w == nil {
		return nil
	}
	return &w.Window
}

// A baseReader is memory for one base at a time.
type baseReader struct {
	window backend.Window
	key    [locatorBytes]byte
}

var baseReaders = sync.Pool{New: func() any { return new(baseReader) }}

// read returns the bytes of v's base.
func (b *baseReader) read(r backend.Reader, v *version) ([]byte, error) {
	at, _ := v.base()
	key := at.append(b.key[:0])
	record, err := r.Record(key, &b.window)
	if err != nil {
		return nil, err
	}
	var base version
	if err := base.decodeRecord(key, record); err != nil {
		return nil, err
	}
	if base.form != recordBase {
		return nil, schema.Damaged("a difference names a record that is no base")
	}
	return base.value, nil
}

// expand gives a version whose record has been read its value, if that is stored as a difference.
func (k keyspace) expand(v *version) error {
	if v.difference == nil {
		return nil
	}
	bases := baseReaders.Get().(*baseReader)
	defer baseReaders.Put(bases)
	base, err := bases.read(k.r, v)
	if err != nil {
		return err
	}
	err = v.expandFrom(base, k.window)
	v.difference = nil // which would keep its record in memory
	return err
}

// expandFrom puts the value into a window, or into new memory if that is nil.
func (v *version) expandFrom(base []byte, w *window) error {
	_, encoded := v.base()
	return v.setValue(base, encoded, w)
}

// setValue is expandFrom for any difference.
func (v *version) setValue(earlier, encoded []byte, w *window) (err error) {
	var room []byte
	if w != nil {
		room = w.value[:0]
	}
	room, err = difference.Expand(room, earlier, encoded)
	if err != nil {
		return schema.Damaged("a difference does not fit its base")
	}
	if w != nil {
		w.value = room
	}
	v.value, v.loaded = slices.Clip(room), true
	return nil
}

// endedBase returns the base that goes with the version before v, or the zero locator if there is none any more.
func (k keyspace) endedBase(v *version) (locator, error) {
	if !v.endsBase {
		return locator{}, nil
	}
	key := v.previous().key()
	record, err := k.r.Record(key, nil)
	if record == nil {
		return locator{}, err
	}
	var previous version
	if err := previous.decodeRecord(key, record); err != nil {
		return locator{}, err
	}
	if previous.form != recordDifference {
		return locator{}, schema.Damaged("a change ends a base that the one before it lacks")
	}
	at, _ := previous.base()
	return at, nil
}
