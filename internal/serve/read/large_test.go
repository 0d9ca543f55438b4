package read

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state"
)

func TestALargeValueIsAnsweredOrRefusedIn500msWhileMemoryIsShort(t *testing.T) {
	const size = 1 << 20
	r, pool := testReader(t, filledDisk(t).Store), memory.NewPool(size)
	pool.NewAccount().Add(size)
	claim, began := pool.NewAccount().Claim(), time.Now()
	scan := Scan{Credential: state.Server, Request: &pb.RangeRequest{Key: []byte{0}}, Found: largestKeyRead + 1, Claim: &claim}
	err := r.Scan(t.Context(), scan, func(state.Piece) error { return nil })
	var fault error
	if took := time.Since(began); took > 500*time.Millisecond {
		fault = fmt.Errorf("it ended after %v, with %w", took, err)
	}
	knownbug.Fails(t, fault)
}
