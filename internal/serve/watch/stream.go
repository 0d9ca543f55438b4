package watch

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// noWatchID marks a refused create, and progress for a whole stream.
	noWatchID = -1
	// watcherBytes is about what a watcher takes beside its keys.
	watcherBytes = 384
	// allWatcherBytes is the size of their pool, before [memory.Budget]. They last, so
	// in the pool of requests and replies they would keep that short for good.
	allWatcherBytes = 1 << 30
)

// Reasons for refusing a create, in etcd's words.
var (
	errEmptyRange  = errors.New("mvcc: watcher range is empty")
	errDuplicateID = errors.New("mvcc: duplicate watch ID provided on the WatchStream")
)

var errTooManyWatchers = errors.New("swapline: this connection has more watchers than its share of the replica's memory allows")

// A Stream is one client's Watch call, with any number of watchers.
type Stream struct {
	hub *Hub
	out outbox
	// account is charged with the watchers.
	account *memory.Account
	// inner is set if a call of this replica watches, and not a client.
	inner bool
	// watching is set while it has a watcher.
	watching atomic.Bool

	// Only Handle uses these.
	tokenLiveAt time.Time // when a read round last found the stream's token live
	bundle      *bundle   // the latest

	// Owned by the hub's goroutine.
	watchers  map[int64]*watcher
	stalled   map[*watcher]struct{} // behind, and waiting for room or for a check of permissions
	portion   portion
	fed, slow bool         // the pacer may wait for it; and has done so in vain
	replies   *messages    // being gathered for one write, or nil
	rights    auth.Summary // as last checked; zero until a create has shown a valid credential
	grantedBy uint64       // a log index whose state allowed the newest watcher
	creates   int
	idleRound int // the last in which it was sent progress with an event
	nextID    int64
	leaving   bool // it is about to end, and takes no more requests
	// requestsEnded is set once the client has closed its half of the stream.
	requestsEnded bool
}

// A selection says which events a watcher takes, and in what form.
type selection struct {
	span
	noPut, noDelete, prevKV bool
}

// A watcher is one cursor over the revisions. The hub's goroutine owns it.
type watcher struct {
	// A delivery needs only these, which share a cache line.
	stream *Stream
	id     int64
	// Nothing before next is still to be delivered, nor anything before its cohort's cursor.
	next                               int64
	lastEvent                          int64 // the revision of the last that was queued
	heard                              bool  // has had events since the last periodic progress
	oneKey, mayFragment, wantsProgress bool
	outside                            bool // the file lacks some of its keys
	beganAtFloor                       bool // it is outside, and the previous values of its first revision were compacted by then

	selection
	cohort     *cohort // nil while it is stalled
	group      *group  // nil unless its cohort has an index
	seat, slot int32   // among the members of each
	// firstProgress is the lowest revision that progress may report: a client
	// resumes from there, and must not be moved back before its start.
	firstProgress int64
	lastProgress  int64   // the revision of the last that it was sent for being idle
	holder        *holder // nil while authentication is off
}

// Pool is the memory for watchers, and for other calls that may wait for any time.
func (h *Hub) Pool() *memory.Pool { return h.watcherPool }

// Open starts a stream. The caller passes it each request, and closes it.
func (h *Hub) Open(sink Sink) *Stream { return h.open(sink, false) }

// OpenInner is Open for a call that watches on its own behalf, as one that waits for a lock.
// It cannot go to another replica, so it is not ended when this one is cut off.
func (h *Hub) OpenInner(sink Sink) *Stream { return h.open(sink, true) }

func (h *Hub) open(sink Sink, inner bool) *Stream {
	s := &Stream{hub: h, inner: inner, account: sink.AccountIn(h.watcherPool), watchers: map[int64]*watcher{}}
	s.out.sink, s.out.ledger, s.out.answered = sink, &h.ledger, wait.NewSignal()
	s.out.tails, s.out.senders, s.out.emptied.L = &h.tails, &h.senders, &s.out.mu
	s.out.onRoom = func() { h.inbox.post(func() { h.resume(s) }) }
	if !h.inbox.post(func() { h.admit(s) }) {
		s.out.end(rpctypes.ErrGRPCStopped)
	}
	return s
}

// Close drops the stream's watchers and whatever they have not sent.
func (s *Stream) Close() {
	s.out.closed.Store(true)
	s.hub.inbox.post(func() { s.hub.dismiss(s) })
}

// Watching reports whether the stream has a watcher. Any goroutine may ask.
func (s *Stream) Watching() bool { return s.watching.Load() }

// EndRequests says that no request follows. The stream goes on until it has no watcher, and then ends with io.EOF.
func (s *Stream) EndRequests() {
	s.hub.inbox.post(func() {
		s.requestsEnded = true
		s.endIfSpent()
	})
}

// endIfSpent ends a stream that can never have anything more to send, after what it has queued. Some clients
// never reset a stream, so it would keep its place under the limits on streams for as long as they stay connected.
func (s *Stream) endIfSpent() {
	if s.requestsEnded && len(s.watchers) == 0 && !s.leaving {
		s.leaving = true
		s.push(message{rare: &rarity{end: io.EOF}})
	}
}

func (s *Stream) reply(response *pb.WatchResponse) {
	s.out.ledger.add(controlBytes)
	s.push(message{rare: &rarity{control: response}})
}

func (s *Stream) create(judged permit, request *pb.WatchCreateRequest) {
	now := max(s.hub.opts.Revision(), s.hub.head())
	response := newResponse(noWatchID, now)
	response.Created = true
	w := s.newWatcher(request, now)
	if err := s.mayCreate(judged, w); err != nil {
		s.refuse(w, response, err)
		return
	}
	sure, err := s.authorize(judged, w)
	if err != nil { // the file has moved on since the verdict
		s.losePermissions(err)
		return
	}
	if w.id == 0 {
		w.id = s.freeID()
	}
	// Some clients resume after the last header, this one included.
	response.WatchId, response.Header.Revision = w.id, min(now, w.next-1)
	s.reply(response)
	if s.hub.add(w); w.resumesLostHistory(now) && !s.hub.hasCompacted(w.next) {
		w.disown()
	} else if w.outside && s.hub.hasCompacted(w.next) { // the upstream may have the revision for a little longer
		w.endCompacted(s.hub.floor())
	} else if !sure {
		s.hub.doubt(s)
	}
}

func keyOf(request *pb.WatchCreateRequest) []byte {
	if len(request.Key) == 0 {
		return []byte{0}
	}
	return request.Key
}

func (s *Stream) newWatcher(request *pb.WatchCreateRequest, now int64) *watcher {
	w := &watcher{
		selection: selection{span: spanOf(keyOf(request), request.RangeEnd), prevKV: request.PrevKv},
		stream:    s, id: request.WatchId,
		next: request.StartRevision, firstProgress: request.StartRevision,
		oneKey: len(request.RangeEnd) == 0, mayFragment: request.Fragment, wantsProgress: request.ProgressNotify,
	}
	if held := s.hub.opts.Held; held != nil {
		w.outside = !held.Covers(keyOf(request), request.RangeEnd)
		w.beganAtFloor = w.outside && w.prevKV && w.next > 0 && w.next == s.hub.floor()
	}
	if request.StartRevision == 0 {
		w.next, w.firstProgress = now+1, now
	}
	for _, filter := range request.Filters {
		w.noPut = w.noPut || filter == pb.WatchCreateRequest_NOPUT
		w.noDelete = w.noDelete || filter == pb.WatchCreateRequest_NODELETE
	}
	return w
}

func (s *Stream) mayCreate(judged permit, w *watcher) error {
	if w.next < 0 {
		return rpctypes.ErrCompacted
	}
	if judged.denial != nil {
		return judged.denial
	}
	if w.empty() {
		return errEmptyRange
	}
	if w.id != 0 && s.watchers[w.id] != nil {
		return errDuplicateID
	}
	if !s.account.Affords(w.bytes()) {
		return errTooManyWatchers
	}
	return s.hub.checkCap(judged.credential, w)
}

func (s *Stream) freeID() int64 {
	for s.watchers[s.nextID] != nil {
		s.nextID++
	}
	s.nextID++
	return s.nextID - 1
}

func (s *Stream) isOpen() bool {
	_, open := s.hub.streams[s]
	return open
}

func (w *watcher) bytes() int64 { return int64(watcherBytes + len(w.start) + len(w.end)) }

// cursor returns the first revision that is not in the watcher's outbox.
func (w *watcher) cursor() int64 {
	if w.cohort == nil {
		return w.next
	}
	return max(w.next, w.cohort.next)
}

func (w *watcher) behind() bool { return w.cohort != w.stream.hub.current }

// current reports whether progress at the hub's head would be true of this watcher.
func (w *watcher) current() bool {
	return !w.behind() && w.firstProgress <= w.stream.hub.head()
}

func (w *watcher) cancel(response *pb.WatchResponse) {
	response.Canceled = true
	w.stream.reply(response)
	w.stream.hub.remove(w)
	w.stream.endIfSpent()
}
