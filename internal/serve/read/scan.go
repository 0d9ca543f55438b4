package read

import (
	"context"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// A piece of a scan is smaller when memory is short, and larger when one value needs it.
const leastPiece, usualPiece = 32 << 10, 256 << 10

// largestKeyRead is the most bytes of key and value that a Divertible is answered with.
const largestKeyRead = 120 << 10

// ErrLargeValue refuses a small read whose reply is large. Clients retry it.
var ErrLargeValue = status.Error(codes.Unavailable, "swapline: this replica cannot read so large a value in time just now")

// A Diversion is what is known of a read of one key that goes on as a Scan. The file is new enough for it.
type Diversion struct {
	// Bytes is the size of the key and value.
	Bytes int
	// Deadline is when it stops waiting for memory.
	Deadline time.Time
}

// A Divertible is a KeyRead that can become a Scan if its value is large. It then
// waits for memory, and holds up no other read.
type Divertible interface {
	// Divert takes the place of Answer, and gives the Scan's Diverted.
	Divert(*Diversion)
}

// divert reports whether a read has been diverted.
func divert(view *backend.View, read KeyRead, deadline time.Time) bool {
	_, request := read.Request()
	divertible, ok := read.(Divertible)
	if !ok || request.KeysOnly || request.CountOnly {
		return false
	}
	found, _ := state.NewestBytes(view, request.Key) // the read itself reports an error
	if found > largestKeyRead {
		divertible.Divert(&Diversion{found, deadline})
	}
	return found > largestKeyRead
}

// A Scan is a range in key order, of any size. It is read a piece at a time, as its client takes them.
type Scan struct {
	Credential  state.Credential
	Request     *pb.RangeRequest
	Consistency Consistency
	// Diverted is nil unless the scan began as a KeyRead.
	Diverted *Diversion
	// Measure has the first piece tell the size of the rest.
	Measure bool
	// Claim is charged with each piece before it is read.
	Claim *memory.Claim
}

// Scan sends all pieces from one revision, be they from this replica's file or a peer's.
// If that peer fails, another goes on from the same key. Each piece is only
// lent to send, which returns once it has left, or with an error.
func (r *Reader) Scan(ctx context.Context, request Scan, send func(state.Piece) error) error {
	s := &scan{Scan: request, reader: r, id: rand.Uint64()}
	s.piece.Measure = request.Measure
	if request.Diverted != nil {
		s.piece.NextBytes = request.Diverted.Bytes + recordSlack
	}
	defer s.leaveSource()
	for !s.piece.Done {
		if s.sent >= usualPiece {
			r.giveWay()
		}
		if err := s.claimPiece(ctx); err != nil {
			return err
		}
		if s.readPiece(ctx); s.err != nil {
			return s.err
		}
		if len(s.piece.Keys) > 0 || s.piece.Done {
			s.begun, s.sent = true, s.sent+len(s.piece.Keys)
			if err := send(s.piece); err != nil {
				return err // and the keys may still be queued
			}
		}
		peer.Return(s.borrowed)
		s.piece.Keys, s.borrowed = nil, nil
	}
	return nil
}

// giveWay lets all else that is ready run first. A piece is too short to give way by itself, and a thousand
// scans can have one to read at once. All but a few of those wait here, outside Go's run queue.
func (r *Reader) giveWay() {
	r.yielding <- struct{}{}
	runtime.Gosched()
	<-r.yielding
}

// A scan is the job of reading the next piece of a Scan.
type scan struct {
	Scan
	reader *Reader
	id     uint64
	begun  bool // the client has had a piece
	sent   int  // bytes
	pinned bool // it has taken more than one piece, or will

	// The last piece came from here, or else from helper, at index.
	here   bool
	helper peer.Address
	index  uint64

	size     int // of the room for the next piece
	answered bool
	refused  bool // for want of a leader or a replica that is up to date
	piece    state.Piece
	borrowed []byte // holds its keys
	err      error
}

// claimPiece may refuse only the first piece: clients do not retry a reply that is cut short.
// It allocates nothing, since most lists are far shorter than a piece, and thousands may wait for one round.
func (s *scan) claimPiece(ctx context.Context) error {
	s.size = max(s.Claim.Pool().Portion(leastPiece, usualPiece), 1<<bits.Len(uint(s.piece.NextBytes+recordSlack)))
	deadline := time.Now().Add(state.MemoryPatience)
	if s.Diverted != nil {
		deadline = s.Diverted.Deadline
	}
	if !s.begun {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	err := s.Claim.Await(ctx, int64(s.size))
	switch {
	case err == nil:
		return nil
	case s.Diverted != nil:
		return ErrLargeValue
	}
	return refusal.TooMany(refusal.Memory)
}

// readPiece asks where the last piece came from, and otherwise looks for another source.
func (s *scan) readPiece(ctx context.Context) {
	switch s.answered = false; {
	case s.here:
		s.lookUp(ctx, time.Time{})
	case s.piece.Revision != 0:
		s.reader.offerPatiently(ctx, s, s.index, s.helper)
	case s.Diverted != nil, s.Consistency == Serializable && !s.reader.file.lacks(s.Request) && s.reader.holdsHighWater():
		s.lookUp(ctx, time.Time{})
		s.answered = !Provisional(s.err)
	}
	if s.answered {
		return
	}
	holder := s.helper
	s.helper = peer.Address{}
	if s.findSource(ctx, holder); s.helper.URL != holder.URL {
		s.release(holder)
	}
}

// findSource goes the way of any read. The peer that has the scan's pin, if one does,
// is asked again between tries: after a compaction, only it can go on.
func (s *scan) findSource(ctx context.Context, holder peer.Address) {
	held := holder.URL != ""
	for began := time.Now(); ; {
		if held && s.reader.file.holds(s.index) && !s.reader.file.lacks(s.Request) { // the scan's revision is fixed, so it needs no round
			if s.lookUp(ctx, time.Time{}); s.err == nil {
				return
			}
		}
		s.answered, s.refused = false, false
		s.reader.finish(ctx, s.reader.roundFor(s.Request), s)
		again := s.refused || held && errors.Is(s.err, state.ErrScanLost)
		if !again || !s.begun || time.Since(began) > resumeTimeout || !wait.Sleep(ctx, helperPause) {
			return
		}
		if s.answered = false; held {
			if offerOnce(ctx, s, s.index, holder); s.answered {
				return
			}
		}
	}
}

// leaveSource ends the scan's pin.
func (s *scan) leaveSource() {
	switch {
	case !s.pinned:
	case s.here:
		s.reader.pins.Drop(s.id)
	default:
		s.release(s.helper)
	}
}

// release ends the scan's pin at a peer, if there is one.
func (s *scan) release(holder peer.Address) {
	if holder.URL == "" {
		return
	}
	go func(r *Reader, id uint64) {
		ctx, cancel := context.WithTimeout(r.life, state.MemoryPatience)
		defer cancel()
		_, _ = r.network.Call(ctx, holder, peer.CallEndScan, binary.BigEndian.AppendUint64(nil, id)) // or the pin times out
	}(s.reader, s.id)
}

func (s *scan) unanswered() int {
	if s.answered {
		return 0
	}
	return 1
}

func (*scan) small() bool { return false }

func (s *scan) refuse(why error) { s.answered, s.refused, s.err = true, true, why }

func (s *scan) answer(piece state.Piece, err error) {
	if s.answered, s.err = true, err; err == nil {
		s.piece, s.pinned = piece, s.pinned || !piece.Done
	}
}

func (s *scan) lookUp(ctx context.Context, _ time.Time) {
	read := s.reader.borrowPiece
	if s.Diverted != nil && !s.begun {
		read = s.borrowPieceInTime
	}
	piece, err := read(ctx, pieceRequest{s.id, s.Credential, s.Request, s.piece.Cursor, false}, s.size)
	s.here, s.helper, s.borrowed = err == nil, peer.Address{}, piece.Keys
	s.answer(piece, err)
}

// borrowPieceInTime leaves a read behind that waits for a slow disk. Reader.copying bounds how many there are.
func (s *scan) borrowPieceInTime(ctx context.Context, p pieceRequest, size int) (state.Piece, error) {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(s.Diverted.Deadline), 0)+copyLimit)
	defer cancel()
	var piece state.Piece
	done := make(chan error)
	go func(r *Reader) {
		var err error
		piece, err = r.borrowPiece(ctx, p, size)
		select {
		case done <- err:
		case <-ctx.Done():
			r.pins.Drop(p.scan)
		}
	}(s.reader)
	select {
	case err := <-done:
		if err == nil || ctx.Err() == nil {
			return piece, err
		}
	case <-ctx.Done():
	}
	return state.Piece{}, ErrLargeValue
}

func (s *scan) ask(ctx context.Context, helper peer.Address, index uint64) (take func()) {
	command, err := state.Request(s.Credential, s.Request)
	if err != nil {
		return func() { s.refuse(err) }
	}
	var room []byte
	if helper == s.helper { // only now is the list known to be long, and no other helper is asked meanwhile
		if s.borrowed == nil {
			s.borrowed = peer.Borrow(s.size)
		}
		room = s.borrowed
	}
	head, _ := binary.Append(nil, binary.BigEndian, [...]uint64{index, s.id, uint64(s.size - recordSlack)}) // the rest is for the cursor
	reply, err := s.reader.network.CallInto(ctx, helper, peer.CallScan, peer.AppendList(head, [][]byte{command, s.piece.Append(nil)}), room)
	parts, malformed := peer.SplitList[[]byte](reply)
	if err != nil || malformed != nil || len(parts) != 3 {
		return nil
	}
	return func() {
		result, ok := s.reader.accept(parts[0], index)
		if cursor, err := state.DecodeCursor(parts[1]); ok && err == nil {
			s.helper, s.index = helper, max(index, result.Index)
			s.answer(state.Piece{Keys: parts[2], Cursor: cursor}, result.Err)
		}
	}
}
