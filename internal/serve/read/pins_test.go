package read

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
)

// The second release does not say that a scan is over once it has the last piece.
func TestAPeersFinishedScanSoonLosesItsPin(t *testing.T) {
	r := testReader(t, filledDisk(t).Store)
	pinnedAfterAWhile := func() bool {
		r.pins.mu.Lock()
		defer r.pins.mu.Unlock()
		later := *r.pins.held[1]
		later.used = later.used.Add(-lentIdleTime / 4)
		return later.useful()
	}
	request := pieceRequest{scan: 1, credential: state.Server, request: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, fromPeer: true}
	for !request.at.Done {
		piece, _, err := r.readPiece(t.Context(), request, make([]byte, 0, keyRepliesBytes/2))
		storetest.Must(t, err)
		storetest.Equal(t, "the pin lasts", pinnedAfterAWhile(), !piece.Done)
		request.at = piece.Cursor
	}
}
