package snapshot

import (
	"sync"
	"time"

	"github.com/swapline/swapline/internal/storage/backend"
)

// A partial is a file that has not all arrived.
type partial struct {
	staging *backend.Staging
	offer   offer
	offset  int64 // where the last piece ended
	// began and advanced are when the file was offered, and when its last piece came.
	began, advanced time.Time
	// promising is set if its donor was sending well when the connection broke.
	promising bool
	course    course
	// broken is why its last connection ended.
	broken error
}

func (p *partial) write(f frame) error {
	if err := p.staging.Skip(f.offset - p.offset); err != nil {
		return err
	}
	if _, err := p.staging.Write(f.body); err != nil {
		return err
	}
	p.offset, p.advanced = f.offset+int64(len(f.body)), time.Now()
	return nil
}

// spent returns the time that it would take to get as far again.
func (p *partial) spent() time.Duration { return p.advanced.Sub(p.began) }

// A shelf holds a partial file between fetches, for as long as its donor keeps the image.
type shelf struct {
	mu    sync.Mutex
	kept  *partial
	lapse *time.Timer
}

func (s *shelf) put(p *partial, keep time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept, s.lapse = p, time.AfterFunc(keep, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.kept == p {
			s.kept = nil
			p.staging.Discard()
		}
	})
}

// take empties the shelf. It returns nil if that was empty.
func (s *shelf) take() *partial {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.kept
	if s.kept = nil; p != nil {
		s.lapse.Stop()
	}
	return p
}

// Resumable reports whether the last donor should be asked again before any other,
// since only it can send the rest of a file. If it cannot be reached at once,
// what has arrived is worth waiting for it as long as worth.
func (r *Receiver) Resumable() (worth time.Duration, ok bool) {
	r.shelf.mu.Lock()
	defer r.shelf.mu.Unlock()
	if p := r.shelf.kept; p != nil && p.promising {
		return p.spent() / waitShare, true
	}
	return 0, false
}

// Close deletes what is kept of a broken transfer. No Fetch may be running.
func (r *Receiver) Close() {
	if p := r.shelf.take(); p != nil {
		p.staging.Discard()
	}
}
