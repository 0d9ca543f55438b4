package state

// Read replicas are no members, but after a lost majority their disks may have writes
// that no voter has. The state lists them, so that accepted voters know whom to ask.

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ListingLife is how long a read replica stays listed, once another has enrolled.
const ListingLife = 3 * 24 * time.Hour

const listingPrefix = "readreplica/"

var listings = schema.Span{From: []byte(listingPrefix), To: []byte("readreplica0")}

// A ReadReplica is listed under its peer URL and its disk's ID.
type ReadReplica struct {
	Name, URL string
	// Disk tells apart read replicas that advertise one URL. It is zero in a listing from before version 6.
	Disk uint64 `json:",omitempty"`
	// Enrolled is by its own clock.
	Enrolled time.Time
}

// Key is what no two listings share.
func (r ReadReplica) Key() string {
	if r.Disk == 0 {
		return r.URL
	}
	return fmt.Sprintf("%s %016x", r.URL, r.Disk)
}

func (r ReadReplica) storageKey() []byte { return []byte(listingPrefix + r.Key()) }

func (r ReadReplica) append(b []byte) []byte {
	b = schema.AppendBytes(b, r.Name)
	b = schema.AppendBytes(b, r.URL)
	b = schema.AppendInt(b, r.Enrolled.Unix())
	if r.Disk != 0 {
		b = schema.AppendInt(b, int64(r.Disk))
	}
	return b
}

func decodeReadReplica(b []byte) (_ ReadReplica, ok bool) {
	d := schema.Decoder{Rest: b}
	r := ReadReplica{Name: string(d.Bytes()), URL: string(d.Bytes()), Enrolled: time.Unix(d.Int(), 0)}
	if len(d.Rest) > 0 {
		r.Disk = d.Uint()
	}
	return r, !d.Bad && len(r.URL) <= schema.MaxKeyBytes
}

// ReadReplicas returns the list, in order of URL, without those that have since become members.
func ReadReplicas(r backend.Reader) ([]ReadReplica, error) {
	members, err := Members(r)
	if err != nil {
		return nil, err
	}
	listed, err := listedIn(r, listings)
	return slices.DeleteFunc(listed, func(reader ReadReplica) bool {
		return slices.ContainsFunc(members, func(m Member) bool { return m.Name == reader.Name && slices.Contains(m.PeerURLs, reader.URL) })
	}), err
}

// Enrolled returns when a read replica last enrolled, or zero if it is not listed.
func Enrolled(r backend.Reader, reader ReadReplica) (time.Time, error) {
	found, err := listedIn(r, schema.SpanOf(reader.storageKey(), nil))
	if len(found) == 0 {
		return time.Time{}, err
	}
	return found[0].Enrolled, err
}

func listedIn(r backend.Reader, span schema.Span) (found []ReadReplica, err error) {
	err = schema.Scan(r, schema.MetaBucket, span, func(_, value []byte) (bool, error) {
		listed, ok := decodeReadReplica(value)
		if !ok {
			return false, schema.Damaged("malformed read replica")
		}
		found = append(found, listed)
		return true, nil
	})
	return found, err
}

// Enrol encodes the entry that lists a read replica, and drops those whose listing has run out.
// With a disk's ID, it needs cluster version 6.
func Enrol(r ReadReplica) Command {
	if r.Disk != 0 {
		return r.append(envelope{kind: kindEnrolDisk, credential: Server}.seal(0))
	}
	return r.append(envelope{kind: kindEnrol, credential: Server}.seal(0))
}

// kinBits are the high bits of a disk's ID, which every later ID of that disk and of its copies keeps.
const kinBits = 32

// NextDiskID returns an ID that is kin to a disk's last, from a random number.
func NextDiskID(last, random uint64) uint64 { return last>>kinBits<<kinBits | random>>kinBits | 1 }

// EnrolAnew is Enrol for a disk that has drawn another ID, and drops the listings under its former ones. It needs
// cluster version 7.
//
// With none given, it drops those of all its kin at that URL. That is for a start, as the disk may have been rolled
// back from any of them. A copy that runs then enrols again, and one that does not has nothing past this entry.
func EnrolAnew(r ReadReplica, former []uint64) Command {
	b := schema.AppendBytes(envelope{kind: kindEnrolAnew, credential: Server}.seal(0), r.append(nil))
	for _, id := range former {
		b = schema.AppendInt(b, int64(id))
	}
	return b
}

func (u *update) enrolAnew(body []byte) error {
	d := schema.Decoder{Rest: body}
	listing := d.Bytes()
	var former []uint64
	for len(d.Rest) > 0 && !d.Bad {
		former = append(former, d.Uint())
	}
	if d.Bad {
		return schema.ErrMalformed
	}
	return u.enrolOver(listing, func(newcomer, listed uint64) bool {
		return slices.Contains(former, listed) || len(former) == 0 && newcomer>>kinBits == listed>>kinBits
	})
}

func (u *update) enrol(body []byte) error {
	return u.enrolOver(body, func(uint64, uint64) bool { return false })
}

// enrolOver also drops the listings at the newcomer's URL whose disk's ID it replaces.
func (u *update) enrolOver(body []byte, replaces func(newcomer, listed uint64) bool) error {
	newcomer, ok := decodeReadReplica(body)
	if !ok {
		return schema.ErrMalformed
	}
	all, err := listedIn(u.r, listings)
	if err != nil {
		return err
	}
	for _, r := range all {
		expired := newcomer.Enrolled.Sub(r.Enrolled) > ListingLife
		listedAgainByID := r.URL == newcomer.URL && (r.Disk == 0 || replaces(newcomer.Disk, r.Disk))
		if r.Key() != newcomer.Key() && (expired || listedAgainByID) {
			u.batch.Delete(schema.MetaBucket, r.storageKey())
		}
	}
	u.batch.Put(schema.MetaBucket, newcomer.storageKey(), bytes.Clone(body))
	return nil
}

// unlistHeir is for a member that has got its vote. A recovery would otherwise
// wait for its disk as for a read replica's, once it had moved or left.
func (u *update) unlistHeir(m Member) error {
	if len(m.Formerly) == 0 {
		return nil
	}
	all, err := listedIn(u.r, listings)
	for _, r := range all {
		if r.Name == m.Name && slices.Contains(m.PeerURLs, r.URL) {
			u.batch.Delete(schema.MetaBucket, r.storageKey())
		}
	}
	return err
}
