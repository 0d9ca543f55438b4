package read

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// The second release does not say that a scan is over once it has the last piece.
func TestAPeersFinishedScanSoonLosesItsPin(t *testing.T) { synctest.Test(t, finishAPeersScan) }

func finishAPeersScan(t *testing.T) {
	r := testReader(t, filledDisk(t).Store)
	pinnedAfterAWhile := func() bool {
		time.Sleep(lentIdleTime / 4)
		view := r.pins.View(1)
		if view != nil {
			view.Release()
		}
		return view != nil
	}
	request := pieceRequest{scan: 1, credential: state.Server, request: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, fromPeer: true}
	for !request.at.Done {
		piece, _, err := r.readPiece(t.Context(), request, make([]byte, 0, keyRepliesBytes/2))
		storetest.Must(t, err)
		storetest.Equal(t, "the pin lasts", pinnedAfterAWhile(), !piece.Done)
		request.at = piece.Cursor
	}
}
