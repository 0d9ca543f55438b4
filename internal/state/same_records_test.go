package state

import (
	"bytes"
	"testing"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A snapshot that is sent as a difference relies on this.
func TestRecordsDoNotDependOnHowFarTheSweepHasGot(t *testing.T) {
	swept, unswept := newNode(t), newNodeSweeping(t, func(*backend.Sweep) (bool, error) { return false, nil })
	var records [2][]byte
	for i, n := range []*node{swept, unswept} {
		n.do(put("k", "1"), put("k", "2"), del("k", ""), put("other", ""))
		n.do(compact(n.mark().Revision))
		n.awaitSweep()
		n.do(put("k", "3"), put("k", "4"), put("k", "5"))
		records[i] = read(n, func(r backend.Reader) (all []byte, err error) {
			err = r.Scan(schema.RecordBucket, locator{revision: r.Mark().Floor}.key(), nil, func(key, record []byte) bool {
				all = append(append(all, key...), record...)
				return true
			})
			return all, err
		})
	}
	if !bytes.Equal(records[0], records[1]) || swept.entries(schema.IndexBucket) != 2 {
		t.Errorf("after a sweep the records are\n%q, and without one\n%q", records[0], records[1])
	}
}
