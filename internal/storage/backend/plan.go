package backend

import (
	"bytes"
	"runtime/debug"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/cores"
)

// planChunk is how many writes are handed over at once.
const planChunk = 256

// A plan turns one bucket's changes into the writes that bbolt is to make, each
// with its checksum.
type plan struct {
	chunks chan []change
	chunk  []change
	old    cursor

	// These are final once chunks is closed.
	digest   uint64 // to add to the header's
	scrubbed uint64 // the share of that which is behind the scrub
	inserts  bool   // a put goes elsewhere than at the end
	err      error
}

func startPlan(from *tree, b Bucket, changes []change, scrubbed position) *plan {
	p := &plan{chunks: make(chan []change, len(changes)/planChunk+1), old: cursor{tree: from, bucket: b}}
	go func() {
		defer close(p.chunks)
		defer catchDamage(&p.err, debug.SetPanicOnFault(true))
		turn := cores.Turn{Rank: cores.Upkeep}
		for _, c := range changes {
			turn.Step()
			p.add(c)
			if scrubbed.passed(b, c.key) { // changes are in key order, so these come first
				p.scrubbed = p.digest
			}
		}
		p.chunks <- p.chunk
	}()
	return p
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
	}
	if c.value != nil {
		p.inserts = p.inserts || p.old.key != nil
		sum := checksum(p.old.bucket, c.key, c.value)
		p.digest += uint64(sum)
		if cap(c.value) < len(c.value)+checksumSize {
			c.value = append(make([]byte, 0, len(c.value)+checksumSize), c.value...)
		}
		c.value = order.AppendUint32(c.value, sum)
	}
	if p.chunk = append(p.chunk, c); len(p.chunk) == planChunk {
		p.chunks <- p.chunk
		p.chunk = make([]change, 0, planChunk)
	}
}

func (p *plan) writeTo(bucket *bbolt.Bucket) (err error) {
	turn := cores.Turn{Rank: cores.Upkeep}
	for chunk := range p.chunks {
		turn.Stride()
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
