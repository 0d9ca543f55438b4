package backend

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/storage/btree"
)

// A Preview is what one commit of the file holds for some keys that a batch is about to read. Looking them
// up together is cheaper, lets waits for the disk overlap, and can be done on another goroutine.
//
// It cannot change what a batch reads. The batch asks its overlays first, and passes over a preview of
// another commit than its own, and a key that is not in it or could not be read. The zero value is empty.
type Preview struct {
	from    *layers // while keys are being named
	base    *base
	used    bool // by a batch
	lookups [buckets][]btree.Lookup
	places  map[uint64]int32 // among a bucket's lookups, by the key's hash plus the bucket
}

// Preview fills p with the keys that name passes to [Preview.Want].
func (l *layers) Preview(p *Preview, name func()) {
	p.Reset()
	p.from, p.base = l, l.base
	name()
	p.from = nil
	var missed []missedLookup
	for b, lookups := range p.lookups {
		if len(lookups) == 0 {
			continue
		}
		l.base.resident.GetAll(b, lookups)
		for i := range lookups {
			if lookups[i].Err != nil {
				missed = append(missed, missedLookup{b, &lookups[i]})
			}
		}
	}
	if len(missed) > 0 {
		readSideBySide(l.base.snapshot, missed)
	}
}

// Want names a key, of any bucket but Records. It keeps the slice until Reset.
func (p *Preview) Want(b Bucket, key []byte) {
	hash := hashKey(key)
	if _, named := p.places[hash+uint64(b)]; named {
		return
	}
	if _, changed := p.from.changed(b, key, hash); changed {
		return
	}
	if p.places == nil {
		p.places = map[uint64]int32{}
	}
	p.places[hash+uint64(b)] = int32(len(p.lookups[b]))
	p.lookups[b] = append(p.lookups[b], btree.Lookup{Key: key})
}

func (p *Preview) find(b Bucket, key []byte, hash uint64) *btree.Lookup {
	if i, named := p.places[hash+uint64(b)]; named && int(i) < len(p.lookups[b]) && bytes.Equal(p.lookups[b][i].Key, key) {
		return &p.lookups[b][i]
	}
	return nil
}

// Previewed is Get for a view that has made p, and takes from it what it can.
func (v *View) Previewed(p *Preview, b Bucket, key []byte) ([]byte, error) {
	if l := p.find(b, key, hashKey(key)); l != nil && l.Err == nil { // Want left out what the overlays have
		return l.Value, nil
	}
	return v.Get(b, key)
}

// Serves reports whether p is of the commit that b reads.
func (p *Preview) Serves(b *Batch) bool { return p.base == b.base }

// Reset empties p, and lets go of all that it refers to.
func (p *Preview) Reset() {
	if p.base == nil {
		return
	}
	p.base, p.used = nil, false
	clear(p.places)
	for b, lookups := range p.lookups {
		p.lookups[b] = slices.Delete(lookups, 0, len(lookups))
	}
}

// A missedLookup needs a page that is not in memory.
type missedLookup struct {
	tree int
	*btree.Lookup
}

// readSideBySide has as many reads waiting for the disk as the file allows.
func readSideBySide(s *btree.Snapshot, missed []missedLookup) {
	var taken atomic.Int64
	read := func() {
		for i := taken.Add(1); i <= int64(len(missed)); i = taken.Add(1) {
			m := missed[i-1]
			m.Value, m.Weight, m.Err = s.Get(m.tree, m.Key)
		}
	}
	var readers sync.WaitGroup
	for range min(len(missed), maxDiskReads) - 1 {
		readers.Go(read)
	}
	read()
	readers.Wait()
}
