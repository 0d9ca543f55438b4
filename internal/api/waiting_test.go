package api

import (
	"runtime"
	"testing"
	"weak"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// A handler holds its request for as long as the write waits, and the budget counts only the encoded size.
//
// Promises: read-8.
func TestAHandlersRequestKeepsNoOperationOnceItIsEncoded(t *testing.T) {
	voter := soleVoter(t)
	waittest.Until(t, "the newest version", func() bool { return voter.replica.Version() == compat.Newest })
	request := &pb.TxnRequest{Success: []*pb.RequestOp{putOp(&pb.PutRequest{Key: []byte("k")})}}
	operation := weak.Make(request.Success[0])
	_, err := voter.commit(t.Context(), writeRate, state.Server, request, voter.replica.Requests().Commit)
	if err != nil {
		t.Fatal(err)
	}
	if runtime.GC(); operation.Value() != nil {
		t.Error("the decoded operation is still in memory")
	}
	runtime.KeepAlive(request)
}
