package apply

import (
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// stretchEntries are looked up together. What they touch stays in a processor's own cache until they are applied.
	stretchEntries = 64
	// Readers start only once so many stretches wait. Waking one costs as much as looking up a dozen keys.
	leastBacklog = 4
	// furthestAhead bounds the stretches that are read in vain when a flush ends.
	furthestAhead = 24
	// mostReaders keep up with the applier even if each lookup reads the file.
	mostReaders = 3
	// A command is fetched into the processor's cache while so many before it are worked on.
	prefetchAhead = 3
)

// A readAhead looks up the keys of queued entries before they are applied, a stretch at a time.
// While there is a backlog, readers do that on other goroutines. The applier waits for
// none of them: if a stretch has no preview that is of use, it makes one itself.
type readAhead struct {
	backend *backend.Handle
	running sync.WaitGroup

	mu        sync.Mutex
	stretches []*stretch // the applier is at the first
	taken     int        // of them, by the applier or a reader
	readers   int
}

// A stretch is some consecutive entries.
type stretch struct {
	last     uint64
	commands []state.Command
	preview  atomic.Pointer[backend.Preview]
}

var previews = sync.Pool{New: func() any { return new(backend.Preview) }}

// add queues entries. A stretch that has not been taken yet is filled up.
func (r *readAhead) add(entries []Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range entries {
		if n := len(r.stretches); n == r.taken || len(r.stretches[n-1].commands) == stretchEntries {
			r.stretches = append(r.stretches, &stretch{commands: make([]state.Command, 0, min(len(entries)-i, stretchEntries))})
		}
		s := r.stretches[len(r.stretches)-1]
		s.last, s.commands = max(s.last, entries[i].Index), append(s.commands, entries[i].Command)
	}
}

// prepare gives b the preview for an entry, and returns the last index that this covers.
func (r *readAhead) prepare(b *backend.Batch, index uint64) (last uint64) {
	r.pass(index - 1)
	s := r.takeFirst()
	p := s.preview.Load()
	if p == nil || !p.Serves(b) {
		p = s.read(b.Preview)
	}
	b.Use(p)
	return s.last
}

// read makes the stretch's preview from a view or a batch.
func (s *stretch) read(preview func(*backend.Preview, func())) *backend.Preview {
	p := previews.Get().(*backend.Preview)
	preview(p, func() {
		for i, c := range s.commands {
			if i+prefetchAhead < len(s.commands) {
				s.commands[i+prefetchAhead].PrefetchKeys()
			}
			c.Foresee(p)
		}
	})
	s.preview.Store(p)
	return p
}

// pass drops the stretches that end at or before an index. No batch may go on using their previews.
func (r *readAhead) pass(index uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	passed := 0
	for ; passed < len(r.stretches) && r.stretches[passed].last <= index; passed++ {
		if p := r.stretches[passed].preview.Load(); p != nil {
			p.Reset()
			previews.Put(p)
		}
	}
	clear(r.stretches[:passed])
	r.stretches, r.taken = r.stretches[passed:], max(r.taken-passed, 0)
}

// takeFirst returns the applier's stretch, and starts another reader if too few are ready behind it.
func (r *readAhead) takeFirst() *stretch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.stretches) == 0 { // the entry was passed before a swap to a file with a lower index
		return new(stretch)
	}
	r.taken = max(r.taken, 1)
	if len(r.stretches)-r.taken >= leastBacklog && r.taken <= furthestAhead/(2+r.readers) && r.readers < min(max(cores.Most()/2, 1), mostReaders) {
		r.readers++
		r.running.Go(r.readOn)
	}
	return r.stretches[0]
}

func (r *readAhead) readOn() {
	for s := r.takeNext(); s != nil; s = r.takeNext() {
		view := r.backend.Pin()
		s.read(view.Preview)
		view.Release()
	}
}

// takeNext returns a stretch for a reader, or nil if that must end.
func (r *readAhead) takeNext() *stretch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken >= min(len(r.stretches), furthestAhead) {
		r.readers--
		return nil
	}
	r.taken++
	return r.stretches[r.taken-1]
}

// stop waits for the readers, who end soon once the applier stands still.
func (r *readAhead) stop() { r.running.Wait() }
