package history

import (
	"maps"
	"slices"
	"sort"
)

// model is every version of every key, as the witness saw them.
type model struct {
	log      []KV            // all changes, in order
	versions map[string][]KV // the same, by key
	keys     []string        // sorted
	horizon  int64           // the log is complete up to this revision
}

func newModel(log []KV, horizon int64) *model {
	m := &model{log: log, versions: map[string][]KV{}, horizon: horizon}
	for _, kv := range log {
		m.versions[kv.Key] = append(m.versions[kv.Key], kv)
	}
	m.keys = slices.Sorted(maps.Keys(m.versions))
	return m
}

// through returns how many of the changes are at or before a revision.
func through(changes []KV, revision int64) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].Mod > revision })
}

// get returns a key as it was at a revision, or the zero KV.
func (m *model) get(key string, revision int64) KV {
	versions := m.versions[key]
	if n := through(versions, revision); n > 0 && versions[n-1].Version > 0 {
		return versions[n-1]
	}
	return KV{}
}

// scan returns the pairs in a span at a revision, in key order.
func (m *model) scan(span Span, revision int64) []KV {
	var found []KV
	first, _ := slices.BinarySearch(m.keys, span.Key)
	for _, key := range m.keys[first:] {
		if !span.contains(key) {
			break
		}
		if kv := m.get(key, revision); kv.Version > 0 {
			found = append(found, kv)
		}
	}
	return found
}

// changes returns the changes with revisions in (after, last].
func (m *model) changes(after, last int64) []KV {
	return m.log[through(m.log, after):through(m.log, max(after, last))]
}

// effect is what a Txn returns and changes when it runs on the state at base.
type effect struct {
	model   *model
	base    int64
	failed  bool
	results []Result
	changes []KV
}

func (m *model) run(t *Txn, base int64) effect {
	e := effect{model: m, base: base}
	e.failed = slices.ContainsFunc(t.If, func(c Compare) bool { return m.get(c.Key, base).Mod != c.Mod })
	ops := t.Then
	if e.failed {
		ops = t.Else
	}
	for _, op := range ops {
		result := e.step(op)
		if op.Bare {
			result.KVs = nil
		}
		e.results = append(e.results, result)
	}
	return e
}

func (e *effect) step(op Op) Result {
	found := e.visible(op)
	count := int64(len(found))
	switch op.Verb {
	case Put:
		kv := KV{Key: op.Key, Value: op.Value, Lease: op.Lease, Create: e.base + 1, Mod: e.base + 1, Version: 1}
		if count > 0 {
			kv.Create, kv.Version = found[0].Create, found[0].Version+1
		}
		e.changes = append(e.changes, kv)
		return Result{KVs: found}
	case Delete:
		for _, kv := range found {
			e.changes = append(e.changes, KV{Key: kv.Key, Mod: e.base + 1})
		}
	case Get:
		if op.Limit > 0 {
			found = found[:min(op.Limit, count)]
		}
	}
	return Result{KVs: found, Count: count}
}

// visible returns what an Op finds, the earlier changes of its Txn included.
func (e *effect) visible(op Op) []KV {
	if op.Revision > 0 {
		return e.model.scan(op.Span, op.Revision)
	}
	found := e.model.scan(op.Span, e.base)
	for _, change := range e.changes {
		if !op.contains(change.Key) {
			continue
		}
		found = slices.DeleteFunc(found, func(kv KV) bool { return kv.Key == change.Key })
		if change.Version > 0 {
			found = slices.Insert(found, sort.Search(len(found), func(i int) bool { return found[i].Key > change.Key }), change)
		}
	}
	return found
}

func sameResults(a, b []Result) bool {
	return slices.EqualFunc(a, b, func(a, b Result) bool { return a.Count == b.Count && slices.Equal(a.KVs, b.KVs) })
}
