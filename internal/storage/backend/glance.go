package backend

import (
	"bytes"
	"slices"

	"github.com/swapline/swapline/internal/storage/btree"
)

// A Glance is [View.InMemory] for one goroutine that is about to read many keys of a bucket. It looks them
// up together, and each setting once. It gives the same answers as the view. The zero value is ready for Begin.
type Glance struct {
	*memoryReader
	bucket   Bucket
	lookups  []btree.Lookup
	next     int // the lookup that is expected to be asked for
	settings settingsMemo
}

// Begin looks up n keys, which are cheapest to read in that order. The view must stay pinned until End.
func (g *Glance) Begin(v *View, b Bucket, n int, key func(i int) []byte) {
	g.memoryReader, g.bucket, g.next = (*memoryReader)(&v.layers), b, 0
	for i := range n {
		key := key(i)
		if _, changed := v.changed(b, key, hashKey(key)); !changed {
			g.lookups = append(g.lookups, btree.Lookup{Key: key})
		}
	}
	if !v.expired() {
		v.base.inMemory.GetAll(int(b), g.lookups)
	}
}

// Get implements Reader.
func (g *Glance) Get(b Bucket, key []byte) ([]byte, error) {
	switch {
	case (*layers)(g.memoryReader).expired():
		return nil, ErrPinExpired
	case b == Settings:
		return g.settings.get(g.memoryReader, key)
	case b == g.bucket:
		if i := slices.IndexFunc(g.lookups[g.next:], func(l btree.Lookup) bool { return bytes.Equal(l.Key, key) }); i >= 0 {
			found := &g.lookups[g.next+i]
			g.next += i + 1
			return found.Value, found.Err
		}
	}
	return g.memoryReader.Get(b, key)
}

// Stored visits the values that Begin has found in the file.
func (g *Glance) Stored(visit func(value []byte) bool) {
	for _, l := range g.lookups {
		if l.Value != nil && !visit(l.Value) {
			return
		}
	}
}

// End lets go of all that g refers to.
func (g *Glance) End() {
	g.memoryReader, g.lookups = nil, slices.Delete(g.lookups, 0, len(g.lookups))
	g.settings.forget()
}
