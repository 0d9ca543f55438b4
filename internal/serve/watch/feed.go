package watch

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
)

// A feed is the events that a delivery has gathered for one group. So an
// event costs the same however many watch it, and a watcher however many events it takes.
type feed struct {
	group   *group
	ofCrowd bool
	inPlace bool // some of its events are in a peer's excerpt
	runs    []run
	tail    *tail // the rest of the last revision, if there was no room for it
	bytes   int
	// taken is the bytes of the last run's revision.
	taken int
}

// A run is consecutive encoded events of one revision. One with no chunk stands for the feed's tail.
type run struct {
	revision int64
	chunk    *chunk
	events   []byte
	count    int
}

var spareFeeds = sync.Pool{New: func() any { return new(feed) }}

// isCrowd stays true while the group has a crowd's feed, though its members may stall.
func (g *group) isCrowd() bool {
	return len(g.members) >= crowdWatchers || g.feed != nil && g.feed.ofCrowd
}

func newFeed(g *group) *feed {
	f := spareFeeds.Get().(*feed)
	f.group, f.ofCrowd, g.feed = g, g.isCrowd(), f
	return f
}

func (f *feed) release() {
	clear(f.runs)
	f.group.dense = f.bytes >= denseBytes
	f.group.feed, *f = nil, feed{runs: f.runs[:0]}
	spareFeeds.Put(f)
}

// membersAhead is how many watchers are fetched from memory before their turn.
const membersAhead = 24

// prefetchedBytes of a run are fetched ahead. The processor follows a longer one by itself.
const prefetchedBytes = 1 << 10

// prefetchAfter has the members of the feeds after the first on their way from memory, in two steps.
func prefetchAfter(feeds []*feed) {
	if len(feeds) > 4 && len(feeds[4].group.members) > 0 {
		memory.Prefetch(&feeds[4].group.members[0])
	}
	if len(feeds) > 2 {
		members := feeds[2].group.members
		for _, w := range members[:min(len(members), membersAhead)] {
			memory.Prefetch(w)
		}
	}
}

// isDense reports whether the feed is, once it has so many more bytes.
func (f *feed) isDense(more int) bool { return f.group.dense || f.bytes+more >= denseBytes }

// takenOf returns the bytes that the feed has of the latest revision.
func (f *feed) takenOf(revision int64) int {
	if n := len(f.runs); n == 0 || f.runs[n-1].revision != revision {
		return 0
	}
	return f.taken
}

func (f *feed) add(revision int64, c *chunk, event []byte) {
	taken := f.takenOf(revision)
	f.taken, f.bytes = taken+len(event), f.bytes+len(event)
	if taken == 0 || !lengthen(&f.runs[len(f.runs)-1].events, event) {
		f.runs = append(f.runs, run{revision: revision, chunk: c, events: event})
	}
	f.runs[len(f.runs)-1].count++
}

// placeOf returns the place of the first run at or after a revision.
func (f *feed) placeOf(revision int64) int {
	if revision <= f.runs[0].revision {
		return 0
	}
	place, _ := slices.BinarySearchFunc(f.runs, revision, func(r run, revision int64) int { return cmp.Compare(r.revision, revision) })
	return place
}

// fitting returns where a watcher stops that starts at first. It takes whole revisions until one
// needs a chunk for which it has no room, and whatever its room one that its stream has begun.
func (f *feed) fitting(first, room int, begun int64) (past int) {
	var last run
	for past = first; past < len(f.runs); past++ {
		r := f.runs[past]
		if r.chunk != last.chunk || r.chunk == nil {
			if room <= 0 && r.revision != last.revision && (r.revision != begun || past > first) {
				break
			}
			room -= r.size()
		}
		last = r
	}
	return past
}

// size is what a run counts for in a stream that lacks its chunk.
func (r run) size() int {
	if r.chunk == nil {
		return streamBytes // so that nothing is queued behind a tail
	}
	return r.chunk.size + runBytes
}

// pack makes a parcel of the runs in [first, past).
func (f *feed) pack(first, past int, l *ledger) *parcel {
	p := &parcel{first: first, past: past, ledger: l}
	p.runs, p.chunks = p.oneRun[:0], p.oneChunk[:0]
	var last *chunk
	for i, r := range f.runs[first:past] {
		if p.events += r.count; r.chunk == nil {
			p.size += r.size()
			break
		}
		if r.chunk == last && lengthen(&p.runs[len(p.runs)-1], r.events) {
			continue
		}
		if p.runs = append(p.runs, r.events); r.chunk != last {
			r.chunk.holders.Add(1)
			p.chunks, p.size, last = append(p.chunks, r.chunk), p.size+r.chunk.size, r.chunk
		}
		if i == 1 && len(p.chunks) == 2 { // so probably each has a chunk of its own
			p.runs, p.chunks = slices.Grow(p.runs, past-first-2), slices.Grow(p.chunks, past-first-2)
		}
	}
	p.size += p.own()
	l.add(p.own())
	return p
}

// A parcel is the events of one response, for every watcher that is sent the same.
type parcel struct {
	runs    [][]byte // of whole events
	holders atomic.Int32
	size    int // what it counts for in a stream
	chunks  []*chunk
	ledger  *ledger

	events, takers int
	first, past    int // its place in the feed
	oneRun         [1][]byte
	oneChunk       [1]*chunk
}

// seal follows the last taker, of a parcel that may be nil. An atomic count of each would wait for every cache miss before it.
func (p *parcel) seal() {
	if p != nil {
		p.holders.Store(int32(p.takers))
	}
}

// prefetch has the events on their way from the processor that encoded them, and returns their size.
func (p *parcel) prefetch() (bytes int) {
	for _, run := range p.runs {
		memory.PrefetchBytes(run[:min(len(run), prefetchedBytes)])
		bytes += len(run)
	}
	return bytes
}

// own is about what the parcel takes besides its chunks.
func (p *parcel) own() int { return parcelBytes + len(p.runs)*runBytes }

// release lets go of a parcel. After a failure the stream may have kept some of its bytes.
func (p *parcel) release(failed bool) {
	for i := 0; failed && i < len(p.chunks); i++ {
		p.chunks[i].kept.Store(true)
	}
	if p.holders.Add(-1) > 0 {
		return
	}
	p.ledger.add(-p.own())
	for _, c := range p.chunks {
		c.release()
	}
}
