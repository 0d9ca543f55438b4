package read

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// largestPiece has room for any key and value, those of an import from etcd too.
	largestPiece = 256 << 20
	// recordSlack is what a stored record may have beyond its key and value.
	recordSlack = 1 << 10
)

var errNotScan = errors.New("not a request for a piece of a scan")

// A pieceRequest asks this replica's file for the next piece of a scan.
type pieceRequest struct {
	scan       uint64
	credential state.Credential
	request    *pb.RangeRequest
	at         state.Cursor
	fromPeer   bool
}

func (p pieceRequest) idleLimit() time.Duration {
	if p.fromPeer {
		return lentIdleTime
	}
	return 0
}

// unpin ends the pin of a scan that is over. A peer whose scan is under way has a little longer,
// since it asks again for a piece whose call or reply was lost.
func (r *Reader) unpin(p pieceRequest) {
	if p.fromPeer && p.at.Revision != 0 {
		r.pins.Linger(p.scan, lingerTime)
	} else {
		r.pins.Drop(p.scan)
	}
}

// readPiece fills keys from the scan's pinned view, or else from the newest, which it then keeps pinned.
func (r *Reader) readPiece(ctx context.Context, p pieceRequest, keys []byte) (piece state.Piece, index uint64, err error) {
	if p.at.NextBytes > leastPiece {
		// Copying a large value has no steps between which to give way.
		select {
		case r.copying <- struct{}{}:
			defer func() { <-r.copying }()
		case <-ctx.Done():
			r.unpin(p)
			return piece, 0, ctx.Err()
		}
	}
	room := state.Room{Keys: keys, Record: peer.Borrow(max(p.at.NextBytes+recordSlack, leastPiece))}
	defer peer.Return(room.Record)
	read := func(view *backend.View) {
		defer view.Release()
		index = view.Mark().Index
		if piece, err = r.querier.Scan(ctx, view, p.credential, p.request, p.at, room); err == nil && !piece.Done {
			r.pins.Keep(p.scan, view, piece.Revision, p.idleLimit())
		}
	}
	if p.at.Revision == 0 {
		read(r.file.pin())
		return piece, index, err
	}
	pinned := r.pins.View(p.scan)
	if pinned != nil {
		read(pinned)
	}
	// A pin is too old if it was kept for a first piece that never arrived, and the scan began again.
	if pinned == nil || errors.Is(err, backend.ErrPinExpired) || errors.Is(err, state.ErrScanLost) {
		r.pins.Drop(p.scan)
		read(r.file.pin())
	}
	if err == nil && !r.file.verdict().TrustsFile() {
		err = ErrBehind
	}
	if err != nil || piece.Done {
		r.unpin(p)
	}
	return piece, index, err
}

// borrowPiece is readPiece into borrowed memory, of which a short piece keeps only what it needs while it waits for its client.
func (r *Reader) borrowPiece(ctx context.Context, p pieceRequest, size int) (state.Piece, error) {
	room := peer.Borrow(size)
	piece, _, err := r.readPiece(ctx, p, room)
	if len(piece.Keys) <= size/4 {
		piece.Keys = append(peer.Borrow(len(piece.Keys)), piece.Keys...)
		peer.Return(room)
	}
	return piece, err
}

// ServeScan reads one piece for a peer. The call has an index, the scan's ID and the
// most bytes that the peer has room for, and then a list of the request and the cursor.
// The reply is a list of the result, the next cursor and the keys.
func (r *Reader) ServeScan(ctx context.Context, body []byte) ([]byte, error) {
	body, err := r.reachIndexIn(ctx, body)
	if err != nil {
		return nil, err
	}
	p, size, err := decodePieceRequest(body)
	if err != nil {
		return nil, err
	}
	claim, settle := r.claimForPeer(ctx)
	defer settle()
	// The peer holds memory for the piece meanwhile, and may be asked for one in turn.
	patient, cancel := context.WithTimeout(ctx, state.MemoryPatience)
	defer cancel()
	if err := claim.Await(patient, int64(size)); err != nil {
		return nil, err
	}
	keys := peer.Borrow(size)
	defer peer.Return(keys)
	piece, index, err := r.readPiece(ctx, p, keys[:0:size])
	result, err := r.encode(ctx, nil, state.Result{Index: index, Err: err})
	if err != nil {
		r.unpin(p)
		return nil, err
	}
	return peer.AppendList(peer.Borrow(len(piece.Keys)+recordSlack), [][]byte{result, piece.Append(nil), piece.Keys}), nil
}

func decodePieceRequest(body []byte) (p pieceRequest, size int, _ error) {
	var head struct{ Scan, Size uint64 }
	n, err := binary.Decode(body, binary.BigEndian, &head)
	if err != nil {
		return p, 0, err
	}
	parts, err := peer.SplitList[[]byte](body[n:])
	if err != nil || len(parts) != 2 {
		return p, 0, errNotScan
	}
	credential, message, _ := state.Command(parts[0]).Decode()
	request, ok := message.(*pb.RangeRequest)
	at, err := state.DecodeCursor(parts[1])
	if !ok || err != nil || head.Size > largestPiece || uint64(at.NextBytes) >= head.Size {
		return p, 0, errNotScan
	}
	return pieceRequest{head.Scan, credential, request, at, true}, int(head.Size), nil
}

// ServeEndScan lets go of the view of a scan that a peer has given up.
func (r *Reader) ServeEndScan(_ context.Context, body []byte) ([]byte, error) {
	var id uint64
	_, err := binary.Decode(body, binary.BigEndian, &id)
	if err == nil {
		r.pins.Drop(id)
	}
	return nil, err
}
