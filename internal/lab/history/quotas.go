package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// QuotaExceeded starts the error of a write that a quota refuses.
const QuotaExceeded = "swapline: quota exceeded"

// Quota limits each prefix made of Parent, one segment and a slash. It is set before any key under
// Parent is written, and never changes. The values there are too short for Digest to change them.
type Quota struct {
	Parent      string
	Bytes, Keys int64
}

// Usage is how many keys a list of the quotas gave for a prefix.
type Usage struct {
	Prefix string
	Keys   int64
}

// overflows returns the prefixes that some changes to the state at base would grow past the quota.
func (q *Quota) overflows(m *model, base int64, changes []KV) (prefixes []string) {
	after := map[string]map[string]KV{} // by prefix and key
	for _, kv := range changes {
		rest, under := strings.CutPrefix(kv.Key, q.Parent)
		segment, _, fits := strings.Cut(rest, "/")
		if !under || !fits {
			continue
		}
		prefix := q.Parent + segment + "/"
		if after[prefix] == nil {
			after[prefix] = map[string]KV{}
			for _, old := range m.scan(Prefix(prefix), base) {
				after[prefix][old.Key] = old
			}
		}
		after[prefix][kv.Key] = kv
	}
	for prefix, kvs := range after {
		var bytesBefore, keysBefore, bytes, keys int64
		for _, kv := range m.scan(Prefix(prefix), base) {
			bytesBefore, keysBefore = bytesBefore+int64(len(kv.Key)+len(kv.Value)), keysBefore+1
		}
		for _, kv := range kvs {
			if kv.Version > 0 {
				bytes, keys = bytes+int64(len(kv.Key)+len(kv.Value)), keys+1
			}
		}
		if bytes > max(bytesBefore, q.Bytes) || keys > max(keysBefore, q.Keys) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// checkQuotas requires that no revision grows a prefix past its quota, and that each
// refused write would have, in some state between its call and its return.
func (c *checker) checkQuotas() {
	var quota *Quota
	var refused []*Record
	for _, r := range c.Records {
		switch {
		case r.Quota != nil && r.Outcome == OK:
			quota = r.Quota
		case r.Txn != nil && strings.HasPrefix(r.Error, QuotaExceeded):
			refused = append(refused, r)
		}
	}
	if quota == nil {
		for _, r := range refused {
			c.fail(ExactQuotas, r, "no quota had been set")
		}
		return
	}
	for log := c.model.log; len(log) > 0; {
		n := through(log, log[0].Mod)
		if full := quota.overflows(c.model, log[0].Mod-1, log[:n]); len(full) > 0 {
			c.fail(ExactQuotas, nil, "%+v took %q past the quota", log[:n], full)
		}
		log = log[n:]
	}

	window := c.windows()
	for _, r := range refused {
		c.Counts[QuotaRefusals]++
		named := func(prefix string) bool { return strings.Contains(r.Error, fmt.Sprintf("%q", prefix)) }
		first, last := window(r)
		base := first
		for base <= last && !slices.ContainsFunc(quota.overflows(c.model, base, c.model.run(r.Txn, base).changes), named) {
			base++
		}
		if base > last && !c.beyondWitness(r, first) {
			c.fail(ExactQuotas, r, "that prefix had room for it at every revision from %d to %d", first, last)
		}
	}
}

// checkUsage requires each list of the quotas to count one state between its call and its return.
func (c *checker) checkUsage() {
	window := c.windows()
	for _, r := range c.Records {
		if r.Usage == nil {
			continue
		}
		c.Counts[QuotaLists]++
		first, last := window(r)
		revision := first
		for revision <= last && slices.ContainsFunc(r.Usage, func(u Usage) bool { return int64(len(c.model.scan(Prefix(u.Prefix), revision))) != u.Keys }) {
			revision++
		}
		if revision > last && !c.beyondWitness(r, first) {
			c.fail(OneState, r, "no revision from %d to %d has those numbers of keys", first, last)
		}
	}
}

// windows returns a function that bounds the revision of a linearizable reply which names none.
// That is at or below the revision of every such request that was sent after it.
func (c *checker) windows() func(*Record) (first, last int64) {
	linearizable := slices.DeleteFunc(slices.Clone(c.Records), func(r *Record) bool { return r.Txn == nil || r.Outcome != OK || r.Txn.Serializable })
	slices.SortFunc(linearizable, func(a, b *Record) int { return cmp.Compare(a.Call, b.Call) })
	lowest := append(make([]int64, len(linearizable)), c.model.horizon)
	for i, r := range slices.Backward(linearizable) {
		lowest[i] = min(lowest[i+1], r.Revision)
	}
	return func(r *Record) (first, last int64) {
		return c.seen.before(r.Call), lowest[sort.Search(len(linearizable), func(i int) bool { return linearizable[i].Call > r.Return })]
	}
}
