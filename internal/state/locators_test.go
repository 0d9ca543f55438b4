package state

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/schema"
)

// Promises: read-8.
func TestPartialFileIsTheSameThoughMemoryIsShort(t *testing.T) {
	n := newNode(t)
	n.do(nest(forKeys(140_000, func(key string) proto.Message { return put(key[3:]+key[:3], "") })))
	view := n.Pin()
	defer view.Release()
	file := func(pool *memory.Pool) (hash uint64, held int64) {
		digest := xxhash.New()
		n.check(Extract{View: view, Held: schema.SpanSet{{From: []byte("0")}}, Memory: pool.NewAccount(), Send: func(_ DeltaHead, body []byte) error {
			held = max(held, pool.Used())
			_, err := digest.Write(body)
			return err
		}}.File(t.Context()))
		same(t, "memory afterwards", pool.Used(), 0)
		return digest.Sum64(), held
	}
	want, ample := file(memory.NewPool(memory.ClientBytes))
	got, short := file(memory.NewPool(0))
	same(t, "the file", got, want)
	same(t, "memory", []int64{ample, short}, []int64{2 * leastLocatorBytes, leastLocatorBytes})
}
