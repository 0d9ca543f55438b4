package backend

import "bytes"

// releaseEvery is how many records a Traversal reads between two releases.
const releaseEvery = 1024

// A Traversal is a Reader for one goroutine that goes through all records once, in order.
// It lets the file reuse the room of those that a scan has passed, after which reading
// them gives ErrPinExpired.
type Traversal struct {
	view   *View
	passed []byte // the key before which records may be gone
}

// Traversal returns a Traversal over the view's state. It has a pin of its own, which the caller must Release.
func (v *View) Traversal() *Traversal {
	h := v.generation.handle
	h.mu.Lock()
	defer h.mu.Unlock()
	l := v.layers
	if !l.expired() { // or its file may be closed
		l.base = l.base.fork(h.limits)
		defer l.base.release()
	}
	return &Traversal{view: newView(v.generation, l)}
}

// Release drops the pin.
func (p *Traversal) Release() { p.view.Release() }

// Mark implements Reader.
func (p *Traversal) Mark() Mark { return p.view.Mark() }

func (p *Traversal) gone(b Bucket, key []byte) bool {
	return b == Records && bytes.Compare(key, p.passed) < 0
}

// Get implements Reader.
func (p *Traversal) Get(b Bucket, key []byte) ([]byte, error) { return p.Borrow(b, key, nil) }

// Borrow implements Reader.
func (p *Traversal) Borrow(b Bucket, key []byte, w *Window) ([]byte, error) {
	if p.gone(b, key) {
		return nil, ErrPinExpired
	}
	return p.view.Borrow(b, key, w)
}

// Scan implements Reader. Two scans of records must not overlap.
func (p *Traversal) Scan(b Bucket, from, to []byte, visit func(key, value []byte) bool) error {
	if p.gone(b, from) {
		return ErrPinExpired
	} else if b != Records {
		return p.view.Scan(b, from, to, visit)
	}
	seen := 0
	return p.view.Scan(b, from, to, func(key, value []byte) bool {
		if seen++; seen%releaseEvery == 0 {
			p.passed = append(p.passed[:0], key...)
			p.view.base.snapshot.ReleaseRecordsBefore(recordID(key))
		}
		return visit(key, value)
	})
}
