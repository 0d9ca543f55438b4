package torture

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/swapline/swapline/internal/lab/history"
)

// sendRewrites gives the mix's keys runs of values that resemble each other, as a controller does. The store sends
// and keeps those as differences, which the mix then reads, watches, replaces and compacts.
func (w *Workload) sendRewrites(to []*replica, random *rand.Rand) {
	for sleep(w.clients.ctx, between(random, 0, time.Second)) {
		key := w.keyAt(random.IntN(groups), random.IntN(keysPerGroup))
		// Each part stays until it is drawn again.
		parts := []uint64{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}
		var seen int64
		for range 3 + random.IntN(6) {
			if random.IntN(5) == 0 {
				parts[random.IntN(len(parts))] = random.Uint64()
			}
			seen = w.rewrite(to, key, w.document(parts), seen, random)
		}
	}
}

// document returns a new value, which has its serial between the parts.
func (w *Workload) document(parts []uint64) (value []byte) {
	serial := w.serial.Add(1)
	for _, part := range parts {
		value = strconv.AppendInt(value, serial, 10)
		for line := range 3 + part%5 {
			value = fmt.Appendf(value, "%x;", part*(line+1))
		}
	}
	return value
}

// rewrite swaps a value in, or just puts it if seen is zero. It returns the key's revision, as far as it knows that.
func (w *Workload) rewrite(to []*replica, key history.Span, value []byte, seen int64, random *rand.Rand) int64 {
	digest := history.Digest(value)
	req := &request{values: map[string][]byte{digest: value}}
	req.Then = []history.Op{{Verb: history.Put, Span: key, Value: digest, Bare: random.IntN(2) == 0}}
	if seen != 0 {
		req.If = []history.Compare{{Key: key.Key, Mod: seen}}
		req.Else = []history.Op{get(key)}
	}
	record := w.do(pick(random, to), req)
	if record.Outcome != history.OK || record.Txn.Failed {
		return 0
	}
	return record.Revision
}
