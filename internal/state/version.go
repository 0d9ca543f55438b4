package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A locator names one change: its revision, and its place among the changes of
// that revision. It is the same on every replica. The zero locator names none.
type locator struct {
	revision int64
	sub      uint32
}

const locatorBytes = 12

// append encodes l so that byte order is the order of the changes.
func (l locator) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(l.revision)), l.sub)
}

func (l locator) before(other locator) bool {
	return l.revision < other.revision || l.revision == other.revision && l.sub < other.sub
}

func (l locator) key() []byte { return l.append(make([]byte, 0, locatorBytes)) }

func (l locator) id() backend.RecordID {
	return backend.RecordID{Major: uint64(l.revision), Minor: l.sub}
}

func decodeLocator(b []byte) locator {
	return locator{int64(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint32(b[8:])}
}

// The versions of a key form a perfect skip list, newest first: every second one
// reaches level 1, every fourth level 2, and so on. A past read takes about one
// hop for each 1 in the binary number of versions that it goes back. A new
// version's links follow from those of the one before, so a write reads no history.
//
// A reader needs only that the first link is the previous version and that none
// is newer than the one before it.
const (
	// maxLinks keeps reads logarithmic up to eight million versions.
	maxLinks = 24
	// maxLinkBytes is the room for maxLinks pairs of varints.
	maxLinkBytes = maxLinks * (binary.MaxVarintLen64 + binary.MaxVarintLen32)
)

// A version is a key as one change left it. Its slices are borrowed.
type version struct {
	key     []byte
	at      locator
	number  int64 // etcd's version: 1 at creation, 0 if deleted or absent
	created int64
	lease   int64
	// links holds, for each level, the newest earlier version that reaches it.
	// The first is thus the previous version.
	links []byte
	// value is set once loaded is; until then recordKey says where it is.
	value     []byte
	recordKey []byte
	loaded    bool

	// The rest is how it is stored: see form.go.
	form     recordForm
	endsBase bool
	// difference is in place of the value from the reading of a recordDifference, until that is expanded.
	difference []byte
}

func (v *version) live() bool { return v.number != 0 }

// nextLink takes one link from d, which reads v.links.
func (v *version) nextLink(d *schema.Decoder) locator {
	return locator{v.at.revision - d.Int(), uint32(d.Uint())}
}

func (v *version) previous() locator {
	if len(v.links) == 0 {
		return locator{}
	}
	return v.nextLink(&schema.Decoder{Rest: v.links})
}

// furthestFrom returns v's oldest link that is not before end.
func (v *version) furthestFrom(end locator) (link locator, ok bool) {
	for d := (schema.Decoder{Rest: v.links}); len(d.Rest) > 0; {
		next := v.nextLink(&d)
		if next.before(end) {
			break
		}
		link, ok = next, true
	}
	return link, ok
}

// level is the highest that v reaches. Its links count the versions before it in
// binary, across deletions too: bit n is set if links n and n+1 differ. The level
// is how far adding one carries.
func (v *version) level() (level int) {
	var below locator
	for d := (schema.Decoder{Rest: v.links}); len(d.Rest) > 0; level++ {
		link := v.nextLink(&d)
		if link == below {
			return level - 1
		}
		below = link
	}
	return min(level, maxLinks-1)
}

// appendSuccessorLinks encodes the links of the version that follows v at the
// given revision. Jumps to the floor or below are dropped: no read takes them.
//
// A deletion below the floor counts as swept, whether or not this replica's sweep has
// got to it. So a record has the same bytes on every replica.
func (v *version) appendSuccessorLinks(b []byte, revision, floor int64) []byte {
	if v.at.revision == 0 || !v.live() && v.at.revision < floor {
		return b
	}
	d := schema.Decoder{Rest: v.links}
	for level, top := 0, v.level(); level <= top || len(d.Rest) > 0; level++ {
		var link locator
		if len(d.Rest) > 0 {
			link = v.nextLink(&d)
		}
		if level <= top {
			link = v.at
		}
		if level > 0 && link.revision <= floor {
			break
		}
		b = schema.AppendInt(schema.AppendInt(b, revision-link.revision), int64(link.sub))
	}
	return b
}

// encode lays v out as locator, header, key, value in one new buffer, and
// returns the two stored values, which overlap: the index entry is locator and
// header, and the record is all but the locator.
// It points v's key, value and record key into the buffer.
func (v *version) encode(links []byte) (indexEntry, record []byte) { return v.encodeIn(nil, links) }

// encodeIn is encode into the room of a layout, if there is one. The value of a difference stays where it is.
func (v *version) encodeIn(room, links []byte) (indexEntry, record []byte) {
	var scratch [locatorBytes + 6*binary.MaxVarintLen64 + maxLinkBytes]byte
	head := v.appendHeader(v.at.append(scratch[:0]), links)
	indexEnd := len(head)
	if v.form != recordWhole || v.endsBase {
		head = append(head, v.formByte())
		indexEnd = len(head)
		head = append(head, afterForm...)
	}
	head = schema.AppendInt(head, int64(len(v.key)))

	var b []byte
	switch {
	case room == nil:
		b = bytes.Join([][]byte{head, v.key, v.value}, nil) // which clears no memory first
	case len(head) > headroom:
		b = bytes.Join([][]byte{head, room[headroom:]}, nil)
	default:
		b = room[headroom-len(head):]
		copy(b, head)
	}
	keyEnd := len(head) + len(v.key)
	v.recordKey, v.key = b[:locatorBytes:locatorBytes], b[len(head):keyEnd:keyEnd]
	if v.form != recordDifference {
		v.value = slices.Clip(b[keyEnd:])
	}
	return b[:indexEnd:indexEnd], b[locatorBytes:]
}

func (v *version) appendHeader(b, links []byte) []byte {
	b = schema.AppendInt(b, v.number)
	if v.live() {
		b = schema.AppendInt(schema.AppendInt(b, v.at.revision-v.created), v.lease)
	}
	return schema.AppendBytes(b, links)
}

func (v *version) decodeHeader(d *schema.Decoder) {
	if v.number = d.Int(); v.live() {
		v.created = v.at.revision - d.Int()
		v.lease = d.Int()
	}
	v.links = d.Bytes()
}

func (v *version) decodeIndexEntry(key, entry []byte) error {
	if len(entry) < locatorBytes {
		return schema.Damaged("short index entry")
	}
	*v = version{key: key, at: decodeLocator(entry), recordKey: entry[:locatorBytes]}
	d := schema.Decoder{Rest: entry[locatorBytes:]}
	v.decodeHeader(&d)
	if len(d.Rest) > 0 {
		v.decodeForm(&d)
	}
	if d.Bad {
		return schema.Damaged("malformed index entry")
	}
	return nil
}

// decodeRecord leaves v not loaded if its value is stored as a difference: see [keyspace.expand].
func (v *version) decodeRecord(recordKey, record []byte) error {
	if len(recordKey) != locatorBytes {
		return schema.Damaged("malformed record key")
	}
	*v = version{at: decodeLocator(recordKey), recordKey: recordKey, loaded: true}
	d := schema.Decoder{Rest: record}
	v.decodeHeader(&d)
	if len(d.Rest) > len(afterForm) && d.Rest[0]&formMark != 0 && string(d.Rest[1:][:len(afterForm)]) == afterForm {
		v.decodeForm(&d)
		d.Take(uint64(len(afterForm)))
	}
	v.key = d.Bytes()
	if v.form == recordDifference {
		v.difference, v.loaded = d.Rest, false
	} else {
		v.value = d.Rest
	}
	if d.Bad {
		return schema.Damaged("missing or malformed record")
	}
	return nil
}

// describe fills kv with v, sharing v's key and value.
func (v *version) describe(kv *mvccpb.KeyValue) {
	kv.Key = v.key
	if len(v.value) > 0 {
		kv.Value = v.value
	}
	kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease = v.created, v.at.revision, v.number, v.lease
}

// size returns the bytes of the key and the whole value, once the record has been read.
func (v *version) size() int {
	if v.difference == nil {
		return len(v.key) + len(v.value)
	}
	_, encoded := v.base()
	return len(v.key) + difference.Length(encoded)
}

// weight is what the index counts for a version whose record has been read: its size, or zero for a deletion.
func (v *version) weight() uint32 {
	if !v.live() {
		return 0
	}
	return uint32(v.size())
}

// keyValue describes v, sharing its key and value.
func (v *version) keyValue() *mvccpb.KeyValue {
	kv := new(mvccpb.KeyValue)
	v.describe(kv)
	return kv
}
