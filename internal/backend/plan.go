package backend

import (
	"bytes"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
)

// planChunk is how many writes are handed over at once.
const planChunk = 256

// A plan turns one bucket's changes into the writes that bbolt is to make: each
// key once, with its checksum.
type plan struct {
	chunks chan []change
	chunk  []change
	old    cursor

	// These are final once chunks is closed.
	digest  uint64 // to add to the header's
	inserts bool   // a new key goes before an old one
	err     error
}

func startPlan(from *tree, b Bucket, changes []*overlay) *plan {
	count := 0
	for _, o := range changes {
		count += o.len()
	}
	p := &plan{chunks: make(chan []change, count/planChunk+1), old: cursor{tree: from, bucket: b}}
	go func() {
		defer close(p.chunks)
		defer catchDamage(&p.err, debug.SetPanicOnFault(true))
		for age, o := range changes {
			p.addAll(o, changes[age+1:])
		}
		p.chunks <- p.chunk
	}()
	return p
}

// addAll adds the changes that no newer overlay hides.
func (p *plan) addAll(o *overlay, newer []*overlay) {
	b := p.old.bucket
	if o.trees[b] == nil {
		return
	}
	o.trees[b].Scan(func(c change) bool {
		if !slices.ContainsFunc(newer, func(o *overlay) bool { _, hides := o.get(b, c.key); return hides }) {
			p.add(c)
		}
		return true
	})
}

func (p *plan) add(c change) {
	// Besides finding the old checksum, this checks the pages that bbolt is
	// about to follow, and brings them into memory.
	p.old.seek(c.key)
	switch exists := bytes.Equal(p.old.key, c.key); {
	case exists:
		p.digest -= uint64(p.old.sum)
	case c.value == nil:
		return
	case p.old.key != nil:
		p.inserts = true
	}
	if c.value != nil {
		sum := checksum(p.old.bucket, c.key, c.value)
		p.digest += uint64(sum)
		c.value = order.AppendUint32(append(make([]byte, 0, len(c.value)+checksumSize), c.value...), sum)
	}
	if p.chunk = append(p.chunk, c); len(p.chunk) == planChunk {
		p.chunks <- p.chunk
		p.chunk = make([]change, 0, planChunk)
	}
}

func (p *plan) writeTo(bucket *bbolt.Bucket) (err error) {
	for chunk := range p.chunks {
		for _, c := range chunk {
			if c.value == nil {
				err = bucket.Delete(c.key)
			} else {
				err = bucket.Put(c.key, c.value)
			}
			if err != nil {
				return err
			}
		}
	}
	if bucket.FillPercent = appendFill; p.inserts {
		bucket.FillPercent = insertFill
	}
	return p.err
}

// drain waits until the plan has stopped reading the file.
func (p *plan) drain() {
	for range p.chunks {
	}
}
