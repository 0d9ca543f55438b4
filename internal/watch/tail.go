package watch

// One revision can have more events than fit in memory, and a watcher must get them
// in one response. So past some size a delivery only measures a watcher's events, and
// notes where they lie. Its stream reads that tail as the client takes it, a piece at
// a time, from the view in which it was measured or else from a peer that has the revision.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// A delivery encodes up to mostShared bytes of one revision, for all watchers to
	// share. It stops at leastShared if the streams have used up their room.
	leastShared, mostShared = 1 << 20, 16 << 20
	// pieceBytes is read at a time, or only ownBytes if the streams have used up their room.
	pieceBytes = 128 << 10
	// A stretch takes in gaps of up to stretchGap events, and any gap once a tail has mostStretches.
	stretchGap, mostStretches = 256, 256
	stretchBytes              = 16
	// So many streams at a time read a piece from the file, or wait for one from a peer.
	fileReaders, peerReaders = 4, 64
	// A piece is tried for so many times, this far apart.
	pieceTries, piecePause = 8, 100 * time.Millisecond
	// pastLast is where the piece after a revision's last starts.
	pastLast = math.MaxUint32
)

var errBadPiece = errors.New("malformed piece of a revision")

// A stretch is the events of one revision whose places in it are in [From, To).
type stretch struct {
	Revision int64
	From, To uint32
}

// A tail is the end of a response, which has been measured and not encoded.
type tail struct {
	choice    choice
	stretches []stretch
	bytes     int
	pin       uint64 // names its view among the pins, or is zero
}

// A choice is which events a watcher takes, and in what form. The zero choice takes all.
type choice struct {
	Start, End              []byte
	NoPut, NoDelete, PrevKV bool
}

func newTail(w *watcher) *tail {
	return &tail{choice: choice{w.start, w.end, w.noPut, w.noDelete, w.prevKV}}
}

// add takes the next event, and returns how much the tail's own memory has grown.
func (t *tail) add(revision int64, place uint32, bytes int) (grown int) {
	t.bytes += bytes
	if n := len(t.stretches); n > 0 {
		if last := &t.stretches[n-1]; last.Revision == revision && (place-last.To <= stretchGap || n >= mostStretches) {
			last.To = place + 1
			return 0
		}
	}
	t.stretches = append(t.stretches, stretch{revision, place, place + 1})
	return stretchBytes
}

func (c choice) takes(event state.Event) bool {
	key, filtered := event.Kv.Key, c.NoPut
	if event.Type == mvccpb.Event_DELETE {
		filtered = c.NoDelete
	}
	return !filtered && string(key) >= string(c.Start) && before(key, c.End)
}

// A pieceWant asks for about Bytes of the chosen events, from the start of a stretch.
type pieceWant struct {
	Stretch stretch
	Choice  choice
	Bytes   int
}

// readPiece returns encoded events, which may be none, and the place at which the next piece starts.
func readPiece(r backend.Reader, want pieceWant) (events []byte, next uint32, err error) {
	e, s, ended := encoder{reader: r}, want.Stretch, true
	next = s.From
	err = state.Revision(r, s.Revision, s.From, func(event state.Event) bool {
		if next >= s.To || len(events) >= want.Bytes || next-s.From >= stepEvents {
			ended = false
			return false
		}
		if next++; want.Choice.takes(event) {
			events = e.append(events, event, want.Choice.PrevKV)
		}
		return e.err == nil
	})
	if ended {
		next = pastLast
	}
	return events, next, cmp.Or(err, e.err)
}

// LendPiece answers a peer's [Options.FetchPiece].
func (h *Hub) LendPiece(encoded []byte) ([]byte, error) {
	var want pieceWant
	if err := decode(encoded, &want); err != nil {
		return nil, err
	}
	want.Bytes = min(want.Bytes, excerptBytes)
	events, next, err := h.pieces.fromFile(want, 0)
	return binary.BigEndian.AppendUint32(events, next), err
}

// pieces reads parts of large revisions, for any goroutine.
type pieces struct {
	opts           *Options
	files, fetches chan struct{}
	closed         chan struct{}
	pins           *backend.Pins
	lastPin        uint64 // belongs to the hub's goroutine
}

func newPieces(opts *Options) pieces {
	return pieces{
		opts: opts, files: make(chan struct{}, fileReaders), fetches: make(chan struct{}, peerReaders),
		closed: make(chan struct{}), pins: new(backend.Pins),
	}
}

// pin keeps the view in which a tail was measured, so that no compaction changes it before its client has it.
// The previous values of its events are at the revision before.
func (p *pieces) pin(t *tail, view *backend.View) {
	p.lastPin++
	t.pin = p.lastPin
	p.pins.Keep(t.pin, view, max(t.stretches[0].Revision-1, view.Mark().Floor), true)
}

// close returns once nothing reads the file, even for a stream that the hub has let go.
func (p *pieces) close() {
	close(p.closed)
	for range fileReaders {
		p.files <- struct{}{}
	}
	p.pins.Close()
}

// get reads a piece from the file, or else from one peer after another for as long as it is wanted.
// rotation keeps the peer that last answered.
func (p *pieces) get(want pieceWant, pin uint64, rotation *uint64, wanted func() bool) (events []byte, next uint32, err error) {
	for try := 1; ; try++ {
		if events, next, err = p.fromFile(want, pin); errors.Is(err, errNotLending) {
			events, next, err = p.fromPeer(want, Peer{Rotation: *rotation, Upstream: try%askUpstreamEvery == 0})
		}
		if err == nil || errors.Is(err, rpctypes.ErrGRPCCompacted) || errors.Is(err, errStopped) || try == pieceTries || !wanted() {
			return events, next, err
		}
		*rotation++
		time.Sleep(piecePause)
	}
}

func (p *pieces) fromFile(want pieceWant, pin uint64) (events []byte, next uint32, err error) {
	select {
	case p.files <- struct{}{}:
		defer func() { <-p.files }()
	case <-p.closed:
		return nil, 0, errStopped
	}
	if view := p.pins.View(pin); view != nil {
		if events, next, err = p.fromView(view, want); !errors.Is(err, backend.ErrPinExpired) {
			return events, next, err
		}
	}
	return p.fromView(p.opts.Pin(), want)
}

// fromView releases the view.
func (p *pieces) fromView(view *backend.View, want pieceWant) (events []byte, next uint32, err error) {
	defer view.Release()
	if view.Mark().Revision < want.Stretch.Revision {
		return nil, 0, errNotLending
	}
	if events, next, err = readPiece(view, want); !p.opts.Ready() { // asked last, as reading may have found damage
		return nil, 0, errNotLending
	}
	return events, next, err
}

func (p *pieces) fromPeer(want pieceWant, from Peer) (events []byte, next uint32, err error) {
	p.fetches <- struct{}{}
	defer func() { <-p.fetches }()
	body, err := encode(want)
	if err != nil {
		return nil, 0, err
	}
	reply, err := p.opts.FetchPiece(from, body)
	end := len(reply) - 4
	if err != nil || end < 0 || binary.BigEndian.Uint32(reply[end:]) <= want.Stretch.From {
		return nil, 0, cmp.Or(err, errBadPiece)
	}
	return reply[:end], binary.BigEndian.Uint32(reply[end:]), nil
}

// readTail passes a tail's pieces to send, none of them empty, and says which is the last.
// It fails before the last if the tail has no pin, and a compaction has changed what was measured.
func (o *outbox) readTail(t *tail, send func(events []byte, last bool) error) error {
	var (
		left    = t.bytes
		peer    uint64
		yielder = cores.Yielder{Rank: cores.Deferrable}
	)
	for i, s := range t.stretches {
		for s.From < s.To {
			want := pieceWant{s, t.choice, ownBytes}
			if o.usage.hasRoom() {
				want.Bytes = pieceBytes
			}
			yielder.Stride()
			o.usage.add(want.Bytes)
			events, next, err := o.pieces.get(want, t.pin, &peer, func() bool { return !o.closed.Load() })
			s.From, left = next, left-len(events)
			last := s.From >= s.To && i == len(t.stretches)-1
			if err != nil || left < 0 || (left == 0) != last {
				err = errUnreadable
			} else if len(events) > 0 {
				err = send(events, last)
			}
			if o.usage.add(-want.Bytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendWithTail is send for a watcher that allows no fragments.
func (o *outbox) sendWithTail(m message) error {
	size := m.tail.bytes
	for _, run := range m.runs {
		size += len(run)
	}
	return o.sink.SendInParts(newResponse(m.watchID, m.revision), size, func(send func(events [][]byte) error) error {
		if err := send(m.runs); err != nil {
			return err
		}
		return o.readTail(m.tail, func(events []byte, _ bool) error { return send([][]byte{events}) })
	})
}
