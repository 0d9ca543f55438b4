package read

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// allKeys asks for a piece of a filledDisk, in room for one value.
func allKeys(ctx context.Context, r *Reader, at state.Cursor) (state.Piece, error) {
	request := pieceRequest{scan: 1, credential: state.Server, request: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, at: at}
	piece, _, err := r.readPiece(ctx, request, make([]byte, 0, keyRepliesBytes/2))
	return piece, err
}

func TestScanGoesOnWhereItsFirstPieceWasOnceLost(t *testing.T) {
	for _, sameHelper := range []bool{true, false} {
		d := filledDisk(t)
		r := testReader(t, d.Store)
		_, err := allKeys(t.Context(), r, state.Cursor{}) // the reply never arrives
		storetest.Must(t, err)
		put(t, d, "later", nil)

		next := r
		if !sameHelper {
			next = testReader(t, d.Store)
		}
		piece, err := allKeys(t.Context(), next, state.Cursor{})
		for err == nil && !piece.Done {
			piece, err = allKeys(t.Context(), r, piece.Cursor)
		}
		storetest.Must(t, err)
		storetest.Equal(t, "keys", piece.Count, 21)
	}
}

func TestScanThatIsCancelledWhileWaitingToCopyKeepsNoPin(t *testing.T) {
	r := testReader(t, filledDisk(t).Store)
	piece, err := allKeys(t.Context(), r, state.Cursor{})
	storetest.Must(t, err)
	for range cap(r.copying) {
		r.copying <- struct{}{}
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = allKeys(cancelled, r, piece.Cursor)
	storetest.Equal(t, "the error", err, context.Canceled)
	if view := r.pins.View(1); view != nil {
		view.Release()
		t.Fatal("the scan's view is still pinned")
	}
}

func TestAPeersPinOutlastsACancelledCall(t *testing.T) {
	r := testReader(t, filledDisk(t).Store)
	request := pieceRequest{scan: 1, credential: state.Server, request: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, fromPeer: true}
	room := make([]byte, 0, keyRepliesBytes/2)
	piece, _, err := r.readPiece(t.Context(), request, room)
	storetest.Must(t, err)
	for range cap(r.copying) {
		r.copying <- struct{}{}
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	request.at = piece.Cursor
	_, _, err = r.readPiece(cancelled, request, room)
	storetest.Equal(t, "the error", err, context.Canceled)
	view := r.pins.View(1)
	if view == nil {
		t.Fatal("the peer cannot ask for that piece again")
	}
	view.Release()
}
