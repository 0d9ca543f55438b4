package state

// Read replicas are no members, but after a lost majority their disks may have writes
// that no voter has. The state lists them, so that accepted voters know whom to ask.

import (
	"bytes"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ListingLife is how long a read replica stays listed, once another has enrolled.
const ListingLife = 3 * 24 * time.Hour

const listingPrefix = "readreplica/"

var listings = schema.Span{From: []byte(listingPrefix), To: []byte("readreplica0")}

// A ReadReplica is listed under its peer URL.
type ReadReplica struct {
	Name, URL string
	// Enrolled is by its own clock.
	Enrolled time.Time
}

func (r ReadReplica) append(b []byte) []byte {
	return schema.AppendInt(schema.AppendBytes(schema.AppendBytes(b, r.Name), r.URL), r.Enrolled.Unix())
}

func decodeReadReplica(b []byte) (_ ReadReplica, ok bool) {
	d := schema.Decoder{Rest: b}
	r := ReadReplica{Name: string(d.Bytes()), URL: string(d.Bytes()), Enrolled: time.Unix(d.Int(), 0)}
	return r, !d.Bad && len(r.URL) <= schema.MaxKeyBytes
}

func listingKey(url string) []byte { return []byte(listingPrefix + url) }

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

// Enrolled returns when the read replica at a URL last enrolled, or zero if it is not listed.
func Enrolled(r backend.Reader, url string) (time.Time, error) {
	found, err := listedIn(r, schema.SpanOf(listingKey(url), nil))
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
func Enrol(r ReadReplica) Command {
	return r.append(envelope{kind: kindEnrol, credential: Server}.seal(0))
}

func (u *update) enrol(body []byte) error {
	newcomer, ok := decodeReadReplica(body)
	if !ok {
		return schema.ErrMalformed
	}
	all, err := listedIn(u.r, listings)
	if err != nil {
		return err
	}
	for _, r := range all {
		if r.URL != newcomer.URL && newcomer.Enrolled.Sub(r.Enrolled) > ListingLife {
			u.batch.Delete(schema.MetaBucket, listingKey(r.URL))
		}
	}
	u.batch.Put(schema.MetaBucket, listingKey(newcomer.URL), bytes.Clone(body))
	return nil
}
