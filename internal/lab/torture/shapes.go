package torture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/swapline/swapline/internal/lab/history"
)

// shapeKeys is how many keys the transactions of every shape have to themselves. It is the most operations in one.
const shapeKeys = 600

// sendShapes sends the transactions that the mix has none of: wide, nested, with counts, and with no previous values.
func (w *Workload) sendShapes(to []*replica, random *rand.Rand) {
	for sleep(w.clients.ctx, between(random, 0, time.Second)) {
		req := &request{values: map[string][]byte{}, nesting: pick(random, []int{0, 0, 0, 1, 5})}
		// Nested transactions get only what their parents leave of the limit.
		most := min(pick(random, []int{1, 4, 4, 12, 12, 40, shapeKeys}), w.load.TxnOps-req.nesting)
		if req.Then = w.drawBranch(req, most, random); random.IntN(3) == 0 {
			req.If = []history.Compare{{Key: w.shapeKey(random.IntN(shapeKeys))}}
			req.Else = w.drawBranch(req, most, random)
		}
		anonymous, r := w.drawAnonymous(random), pick(random, to)
		// A write with no token stays unknown after a fault, since its repeat is refused.
		req.Anonymous = anonymous && r.index < history.FirstRoamer
		w.do(r, req)
	}
}

func (w *Workload) shapeKey(n int) string { return fmt.Sprintf("%ss/%03d", w.prefix, n) }

// drawBranch changes keys in a row, so that none changes twice. One is a put, by which the checker knows the request.
func (w *Workload) drawBranch(req *request, most int, random *rand.Rand) (ops []history.Op) {
	size, onlyPuts, allBare := most-random.IntN((most+1)/2), random.IntN(3) == 0, random.IntN(2) == 0
	first := random.IntN(shapeKeys - size + 1)
	for n := first; len(ops) < size && n < shapeKeys; {
		op := history.Op{Verb: history.Put, Span: history.Span{Key: w.shapeKey(n)}, Bare: allBare || onlyPuts || random.IntN(2) == 0}
		switch roll := random.IntN(10); {
		case onlyPuts || len(ops) == 0 || roll < 6:
			op.Value = strconv.FormatInt(w.serial.Add(1), 10)
			req.values[op.Value] = []byte(op.Value)
			n++
		case roll < 8:
			n += 1 + random.IntN(shapeKeys/size)
			op.Verb, op.End = history.Delete, w.shapeKey(min(n, shapeKeys))
		default:
			op.Verb, op.Limit = history.Get, 1+random.Int64N(3)
			op.Span = history.Span{Key: w.shapeKey(pick(random, []int{0, first, n - 1})), End: w.shapeKey(n + 1 + random.IntN(shapeKeys-n))}
		}
		ops = append(ops, op)
	}
	if random.IntN(2) == 0 {
		slices.Reverse(ops[1:])
	}
	return ops
}
