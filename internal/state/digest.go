package state

// The file keeps the digest at each entry in pages, for as long as it keeps the revisions that those entries
// made. So any replica whose watchers could go on from this file can be compared with it, however short the log is.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// pageEntries is small because each batch rewrites the open page.
	pageEntries = 128
	pageHeader  = 3 * 8
	sumSize     = 4
)

// A digestPage has the digests at consecutive entries. The open one, which ends at the file's last entry, is replicated state.
type digestPage struct {
	last uint64
	// revision is the one after entry last. It was made by entry revisedAt, unless that is zero.
	revision  int64
	revisedAt uint64
	sums      []byte
}

func (p digestPage) first() uint64 { return p.last + 1 - uint64(len(p.sums)/sumSize) }

func (p digestPage) at(index uint64) epoch.Digests {
	if index < p.first() || index > p.last {
		return epoch.Digests{}
	}
	return epoch.DigestAt(index, epoch.Digest(binary.BigEndian.Uint32(p.sums[(index-p.first())*sumSize:])))
}

func appendSum(sums []byte, sum epoch.Digest) []byte {
	return binary.BigEndian.AppendUint32(sums, uint32(sum))
}

func (p digestPage) store(b *backend.Batch, key []byte) {
	stored := make([]byte, 0, pageHeader+len(p.sums))
	for _, field := range [...]uint64{p.last, uint64(p.revision), p.revisedAt} {
		stored = binary.BigEndian.AppendUint64(stored, field)
	}
	b.Put(schema.MetaBucket, key, append(stored, p.sums...))
}

func decodePage(stored []byte) (digestPage, error) {
	if len(stored) <= pageHeader || len(stored)%sumSize != 0 {
		return digestPage{}, schema.Damaged("malformed digests")
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(stored[8*i:]) }
	return digestPage{last: field(0), revision: int64(field(1)), revisedAt: field(2), sums: slices.Clip(stored[pageHeader:])}, nil
}

// loadPage returns the zero page if there is none.
func loadPage(r backend.Reader, key []byte) (digestPage, error) {
	stored, err := r.Get(schema.MetaBucket, key)
	if stored == nil {
		return digestPage{}, err
	}
	return decodePage(stored)
}

func closedPageKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(schema.ClosedDigests.From), index/pageEntries)
}

// Digest returns the one at the file's last entry. A file from before the fourth version has none.
func Digest(r backend.Reader) (epoch.Digests, error) {
	open, err := loadPage(r, schema.DigestKey)
	return open.at(open.last), err
}

// DigestAt returns the digest at index, if the file still has it.
func DigestAt(r backend.Reader, index uint64) (epoch.Digests, error) {
	page, err := loadPage(r, schema.DigestKey)
	if err == nil && index < page.first() {
		page, err = loadPage(r, closedPageKey(index))
	}
	return page.at(index), err
}

// DigestedFor returns the history of r's disk with the digest that the other's last can be compared with, if that is only in the file.
func DigestedFor(r backend.Reader, own, other epoch.History) (epoch.History, error) {
	index, _ := other.Digests.Last()
	if index == 0 || index >= own.Digests.First {
		return own, nil
	}
	var err error
	own.Digests, err = DigestAt(r, index)
	return own, err
}

// compactedIn reports whether the file refuses a watcher that has had all of the page's revisions.
func (p digestPage) compactedIn(r backend.Reader) bool { return p.revision+1 < r.Mark().Floor }

// A Fingerprint is what an applied entry adds to the file's digests.
type Fingerprint struct {
	Sum epoch.Digest
	// Revision is the file's after the entry.
	Revision int64
}

// ExtendDigest brings the digests up to b's last entry. It is given the fingerprints of b's entries, from the index first on.
func ExtendDigest(b *backend.Batch, first uint64, fingerprint func(index uint64) Fingerprint) error {
	open, err := loadPage(b, schema.DigestKey)
	if len(open.sums) == 0 {
		return err
	}
	_, sum := open.at(open.last).Last()
	if open.last+1 < first { // the mark was moved without entries
		open.last, open.sums = first-1, nil
	}
	for open.last < b.Mark().Index {
		if (open.last+1)%pageEntries == 0 && len(open.sums) > 0 {
			closePage(b, open)
			open.sums = nil
		}
		open.last++
		entry := fingerprint(open.last)
		if entry.Revision != open.revision {
			open.revision, open.revisedAt = entry.Revision, open.last
		}
		sum += entry.Sum
		open.sums = appendSum(open.sums, sum)
	}
	open.store(b, schema.DigestKey)
	return nil
}

// closePage keeps no page that made no revision, or an idle store would grow for ever.
func closePage(b *backend.Batch, page digestPage) {
	if page.revisedAt >= page.first() {
		page.store(b, closedPageKey(page.last))
	}
}

// sweepPages removes up to so many closed pages whose revisions are compacted, and reports whether more are left.
// Where few entries make a revision, these are most of the history.
func sweepPages(s *backend.Sweep, most int) (more bool, err error) {
	keys, err := oldestPages(s, func(page digestPage, found int) bool { return found < most && page.compactedIn(s) })
	for _, key := range keys {
		s.Delete(schema.MetaBucket, key)
	}
	return len(keys) == most, err
}

// oldestPages returns the keys of the closed pages, for as long as wanted agrees.
func oldestPages(r backend.Reader, wanted func(page digestPage, found int) bool) (keys [][]byte, err error) {
	err = schema.Scan(r, schema.MetaBucket, schema.ClosedDigests, func(key, stored []byte) (bool, error) {
		page, err := decodePage(stored)
		if err != nil || !wanted(page, len(keys)) {
			return false, err
		}
		keys = append(keys, bytes.Clone(key))
		return true, nil
	})
	return keys, err
}

// beginDigest starts from zero at b's last entry, without the pages of any cluster that the file was restored from.
func beginDigest(b *backend.Batch) error {
	digestPage{last: b.Mark().Index, revision: keyspaceOf(b).revision, sums: make([]byte, sumSize)}.store(b, schema.DigestKey)
	keys, err := oldestPages(b, func(digestPage, int) bool { return true })
	for _, key := range keys {
		b.Delete(schema.MetaBucket, key)
	}
	return err
}
