package state

// Each count in a write's reply is of a state between two operations, and by itself takes a walk of the later changes.
// Thousands would outlast the time for a reply. So the keys are counted once, and the counts then follow the changes.

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/schema"
)

// longestCatchUp is the most changes that running counts follow at once. Past that they are taken anew.
const longestCatchUp = 1 << 16

// runningCounts are those of the ranges that a branch counts.
type runningCounts struct {
	spans []schema.Span
	// before has the ends of the spans, and for each how many keys of any span come before it.
	before *coverage
	total  int64
	places uint32 // the changes of the transaction that they take in
}

// countsOf returns nil if the branch has at most one count.
func countsOf(b branch) *runningCounts {
	var spans []schema.Span
	_ = b.each(func(op *pb.RequestOp) error {
		if req := op.GetRequestRange(); len(req.GetRangeEnd()) > 0 && (req.CountOnly || req.Limit > 0) {
			spans = append(spans, schema.SpanOf(req.Key, req.RangeEnd))
		}
		return nil
	})
	if len(spans) < 2 {
		return nil
	}
	return &runningCounts{spans: spans}
}

// of counts one of the spans as q sees it. q only ever moves on.
func (c *runningCounts) of(q *query, s schema.Span) (_ int64, err error) {
	if c.before == nil || q.places-c.places > longestCatchUp {
		err = c.take(q)
	} else if q.places > c.places {
		err = c.catchUp(q)
	}
	if c.places = q.places; err != nil || s.Empty() {
		return 0, err
	}
	upToEnd := c.total
	if s.To != nil {
		upToEnd = int64(c.before.count(s.To))
	}
	return upToEnd - int64(c.before.count(s.From)), nil
}

// take counts the keys between each end and the next.
func (c *runningCounts) take(q *query) error {
	var ends [][]byte
	for _, s := range c.spans {
		if ends = append(ends, s.From); s.To != nil {
			ends = append(ends, s.To)
		}
	}
	c.before, c.total = newCoverage(ends), 0
	wanted := schema.SetOf(c.spans)
	for i, from := range c.before.keys {
		if !wanted.Holds(from) {
			continue
		}
		part := schema.Span{From: from}
		if i+1 < len(c.before.keys) {
			part.To = c.before.keys[i+1]
		}
		keys, err := q.count(part, q.revision)
		if err != nil {
			return err
		}
		c.add(from, keys)
	}
	return nil
}

func (c *runningCounts) catchUp(q *query) error {
	end := q.end(q.revision)
	return q.storedRecords(locator{q.revision, c.places}, func(v *version) (bool, error) {
		if !v.at.before(end) {
			return false, nil
		}
		c.add(v.key, v.gain())
		return true, q.step()
	})
}

// add counts so many keys more at a key. Outside the spans, that changes no difference between two ends of one.
func (c *runningCounts) add(key []byte, keys int64) {
	c.before.addAfter(key, int32(keys))
	c.total += keys
}
