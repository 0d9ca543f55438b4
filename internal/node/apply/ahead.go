package apply

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// stretchEntries are looked up together. What they touch stays in a processor's own cache until they are applied.
	stretchEntries = 64
	// stretchBytes end a stretch too, and so bound the memory of its drafts.
	stretchBytes = 256 << 10
	// Fewer than leastAnnounced entries start no reader. Waking one costs as much as looking up a dozen keys.
	leastAnnounced = 12
	// One entry of leastAnnouncedBytes does, since it has as many puts or takes as long to copy.
	leastAnnouncedBytes = 32 << 10
	// A reader is started for the queue once so many of its stretches wait for one.
	leastBacklog = 2
	// furthestAhead bounds the stretches that are read in vain when a flush ends.
	furthestAhead = 24
	// mostReaders keep up with the applier even if each lookup reads the file.
	mostReaders = 3
	// A command is fetched into the processor's cache while so many before it are worked on.
	prefetchAhead = 3
)

// A readAhead does for entries what need not wait for their turn, a stretch at a time: it looks their keys up, and
// drafts their records. Readers do that on other goroutines, while the entries wait to be committed or behind a
// backlog. The applier waits for none of them: if a stretch has no preview that is of use, it makes one itself.
//
// All of it is a hint. So nothing is undone when raft replaces entries that it has announced.
type readAhead struct {
	backend *backend.Handle
	running sync.WaitGroup

	mu        sync.Mutex
	stretches []*stretch // of the queue; the applier is at the first
	announced []*stretch // not yet in the queue
	readers   int
	// allowed is set while the applier runs. It waits for the readers before its file is closed.
	allowed bool
}

// A stretch is some consecutive entries.
type stretch struct {
	first    uint64
	commands []state.Command
	bytes    int
	// taken is set once the applier or a reader has begun on it. Then it grows no more.
	taken  bool
	result atomic.Pointer[findings]
}

// findings are what reading a stretch gives. The drafts hold for the same commit of the file as the preview.
type findings struct {
	preview backend.Preview
	drafts  state.Drafts
	// ends has, for each command, where its drafts end. It is empty if there are none.
	ends []int
}

var spareFindings = sync.Pool{New: func() any { return new(findings) }}

func (s *stretch) end() uint64 { return s.first + uint64(len(s.commands)) }

// extend adds a command to a list of stretches. So many more are expected to follow it.
func extend(list []*stretch, index uint64, command state.Command, more int) []*stretch {
	if len(list) == 0 || !list[len(list)-1].takes(index) {
		list = append(list, &stretch{first: index, commands: make([]state.Command, 0, min(1+more, stretchEntries))})
	}
	s := list[len(list)-1]
	s.commands = append(s.commands, command)
	s.bytes += min(command.WholeBytes(), state.MostDraftBytes)
	return list
}

func (s *stretch) takes(index uint64) bool {
	return !s.taken && s.end() == index && len(s.commands) < stretchEntries && s.bytes < stretchBytes
}

// announce has readers begin on entries that are not committed yet, unless the applier is far from them.
func (r *readAhead) announce(entries []*raftpb.Entry) {
	if !worthAReader(entries) || cores.Most() == 1 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	replaced := func(s *stretch) bool { return s.end() > entries[0].GetIndex() }
	r.announced = slices.DeleteFunc(r.announced, replaced)
	for i, e := range entries {
		if len(r.stretches)+len(r.announced) > furthestAhead {
			break
		}
		r.announced = extend(r.announced, e.GetIndex(), e.GetData(), len(entries)-i-1)
	}
	if untaken(r.announced) > leastBacklog*r.readers {
		r.startReader()
	}
}

func worthAReader(entries []*raftpb.Entry) bool {
	long := func(e *raftpb.Entry) bool { return len(e.GetData()) >= leastAnnouncedBytes }
	return len(entries) >= leastAnnounced || slices.ContainsFunc(entries, long)
}

// add queues entries, in the stretches in which they were announced if there are any.
func (r *readAhead) add(entries []Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range entries {
		index := entries[i].Index
		if n := len(r.stretches); n > 0 && r.stretches[n-1].first <= index && index < r.stretches[n-1].end() {
			continue
		}
		r.announced = dropBefore(r.announced, index)
		if len(r.announced) > 0 && r.announced[0].first <= index {
			r.stretches = append(r.stretches, r.announced[0])
			r.announced = slices.Delete(r.announced, 0, 1)
		} else {
			r.stretches = extend(r.stretches, index, entries[i].Command, len(entries)-i-1)
		}
	}
}

// A reading is what the applier has for the entries from first to last.
type reading struct {
	first, last uint64
	found       *findings
}

// drafts returns an entry's, if it has any.
func (r *reading) drafts(index uint64) state.Drafts {
	if r.found == nil || index < r.first || index-r.first >= uint64(len(r.found.ends)) {
		return nil
	}
	place, start := index-r.first, 0
	if place > 0 {
		start = r.found.ends[place-1]
	}
	return r.found.drafts[start:r.found.ends[place]]
}

// prepare gives b the preview for an entry, and returns the drafts that go with it.
func (r *readAhead) prepare(b *backend.Batch, index uint64) reading {
	r.pass(index - 1)
	s := r.takeFirst()
	if s == nil { // the entry was passed before a swap to a file with a lower index
		return reading{}
	}
	found := s.result.Load()
	if found == nil || !found.preview.Serves(b) {
		found = s.foresee(b.Preview)
		found.dropDrafts() // here they would save nothing
		s.result.Store(found)
	}
	b.Use(&found.preview)
	return reading{first: s.first, last: s.end() - 1, found: found}
}

// foresee makes the stretch's preview from a view or a batch, and begins its drafts.
func (s *stretch) foresee(preview func(*backend.Preview, func())) *findings {
	found := spareFindings.Get().(*findings)
	preview(&found.preview, func() {
		for i, c := range s.commands {
			if i+prefetchAhead < len(s.commands) {
				s.commands[i+prefetchAhead].PrefetchKeys()
			}
			found.drafts = c.Foresee(&found.preview, found.drafts)
			found.ends = append(found.ends, len(found.drafts))
		}
	})
	return found
}

func (f *findings) dropDrafts() {
	f.drafts, f.ends = slices.Delete(f.drafts, 0, len(f.drafts)), f.ends[:0]
}

// pass drops the stretches that end at or before an index. No batch may go on using their findings.
func (r *readAhead) pass(index uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stretches = dropBefore(r.stretches, index+1)
	r.announced = dropBefore(r.announced, index+1)
}

// dropBefore drops the first stretches of a list, as far as they have no entry from an index on.
func dropBefore(list []*stretch, index uint64) []*stretch {
	for len(list) > 0 && list[0].end() <= index {
		if found := list[0].result.Load(); found != nil {
			found.preview.Reset()
			found.dropDrafts()
			spareFindings.Put(found)
		}
		list[0] = nil
		list = list[1:]
	}
	return list
}

// takeFirst returns the applier's stretch, and starts another reader if too few are ready behind it.
func (r *readAhead) takeFirst() *stretch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.stretches) == 0 {
		return nil
	}
	r.stretches[0].taken = true
	near := r.near()
	waiting := untaken(near)
	if waiting >= leastBacklog && len(near)-waiting <= furthestAhead/(2+r.readers) {
		r.startReader()
	}
	return r.stretches[0]
}

// near returns the stretches of the queue that are worth reading now.
func (r *readAhead) near() []*stretch { return r.stretches[:min(len(r.stretches), furthestAhead)] }

func untaken(list []*stretch) (count int) {
	for _, s := range list {
		if !s.taken {
			count++
		}
	}
	return count
}

// startReader needs r.mu.
func (r *readAhead) startReader() {
	if r.allowed && r.readers < min(max(cores.Most()/2, 1), mostReaders) {
		r.readers++
		r.running.Go(r.readOn)
	}
}

func (r *readAhead) readOn() {
	for s := r.takeNext(); s != nil; s = r.takeNext() {
		view := r.backend.Pin()
		found := s.foresee(view.Preview)
		found.drafts.Complete(view, &found.preview)
		view.Release()
		s.result.CompareAndSwap(nil, found) // unless the applier has overtaken it
	}
}

// takeNext returns a stretch for a reader, or nil if that must end.
func (r *readAhead) takeNext() *stretch {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, list := range [...][]*stretch{r.near(), r.announced} {
		for _, s := range list {
			if !s.taken && r.allowed {
				s.taken = true
				return s
			}
		}
	}
	r.readers--
	return nil
}

func (r *readAhead) allow(readers bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.allowed = readers
}

// stop waits for the readers.
func (r *readAhead) stop() {
	r.allow(false)
	r.running.Wait()
}
