package store_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/difference"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestTheLogIsTrimmedByWhatItsEntriesWriteToo(t *testing.T) {
	const size, retained = 128 << 10, 128 << 10
	const kept = difference.MostRatio * retained / size
	d := storetest.Found(t, store.Retention{}, self)
	writeDurably(t, d, 1, &pb.PutRequest{Key: []byte("large"), Value: make([]byte, size)})
	copying, err := state.Request(state.Credential{}, &pb.PutRequest{Key: []byte("large"), IgnoreValue: true})
	must(t, err)
	for range 3 * kept {
		writeAndTrim(t, d, copying, retained)
	}
	if left := d.LastIndex() + 1 - d.FirstIndex(); left < kept-1 || left > kept*5/4 {
		t.Errorf("the log has %d entries that each write %d bytes, want about %d", left, size, kept)
	}
}
