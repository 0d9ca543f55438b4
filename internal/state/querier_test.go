package state

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/memory"
)

// etcd#12342: every large range was built at once, whatever was still unsent.
func TestRepliesThatAreBuiltWholeWaitForMemory(t *testing.T) {
	n := newNode(t)
	n.fill(5, func(i int) *pb.PutRequest { return put(numbered(i), strings.Repeat("v", 1<<20)) })
	n.do(put("small", "v"))
	v := n.Pin()
	defer v.Release()
	synctest.Test(t, func(t *testing.T) {
		const readers, poolBytes, replyBytes = 100, 128 << 20, 10 << 20
		pool, querier := memory.NewPool(poolBytes), new(Querier)
		read := func(req *pb.RangeRequest) (*memory.Claim, error) {
			claim := pool.NewAccount().Claim()
			_, err := querier.Query(memory.WithClaim(t.Context(), &claim), v, Server, req)
			return &claim, err
		}
		answered, refused := make(chan *memory.Claim, readers), make(chan error, readers)
		for range readers {
			go func() {
				if claim, err := read(keys("k", "l")); err != nil {
					refused <- err
				} else {
					answered <- claim
				}
			}()
		}
		time.Sleep(MemoryPatience / 3)
		built := len(answered)
		if built == 0 || built > poolBytes/replyBytes {
			t.Fatalf("%d replies were built while none was sent", built)
		}
		_, err := read(keys("s", "t"))
		wantError(t, err, nil) // a small read does not wait

		for range built {
			(<-answered).Release()
		}
		time.Sleep(MemoryPatience)
		if more := len(answered); more == 0 || more > poolBytes/replyBytes {
			t.Errorf("%d more replies were built after %d were sent", more, built)
		}
		same(t, "reads that ended", built+len(answered)+len(refused), readers)
		wantError(t, <-refused, rpctypes.ErrGRPCRequestTooManyRequests)
	})
}
