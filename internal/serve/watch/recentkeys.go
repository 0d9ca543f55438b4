package watch

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// recentKeyBytes is a few seconds of a busy cluster's keys, each with changedKeyOverhead.
	recentKeyBytes     = 16 << 20
	changedKeyOverhead = 48
)

// recentKeys knows which keys the latest revisions have changed. The history is so read once for all the
// partial replicas that watch outside their prefixes, and each then costs a search and its own events.
type recentKeys struct {
	mu wait.Mutex
	// The runs cover the revisions [from, end), in order.
	from, end int64
	runs      []keyRun
	bytes     int
	expiry    *time.Timer
}

// A keyRun has the changes of some revisions before end, in order of key.
type keyRun struct {
	end     int64
	changes []changedKey
	bytes   int
}

type changedKey struct {
	key      []byte
	revision int64
}

// extend reads on to a view's revision, or else starts afresh after it.
func (r *recentKeys) extend(view *backend.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.expiry == nil {
		r.expiry = time.AfterFunc(recentKeysLife, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.restart(0)
		})
	}
	r.expiry.Reset(recentKeysLife)
	run := keyRun{end: view.Mark().Revision + 1}
	if run.end <= r.end {
		return
	}
	if r.end == 0 || !run.read(view, r.end) {
		r.restart(run.end)
		return
	}
	r.runs, r.end = append(r.runs, run), run.end
	for r.bytes += run.bytes; r.bytes > recentKeyBytes; r.runs = r.runs[1:] {
		r.from, r.bytes, r.runs[0] = r.runs[0].end, r.bytes-r.runs[0].bytes, keyRun{}
	}
}

func (r *recentKeys) restart(from int64) { r.from, r.end, r.runs, r.bytes = from, from, nil, 0 }

// read reports whether the view has all the changes from a revision on, and they are not too many.
func (run *keyRun) read(view *backend.View, from int64) bool {
	err := state.Skim(view, from, run.end, func(e state.Event) bool {
		run.changes = append(run.changes, changedKey{bytes.Clone(e.Kv.Key), e.Kv.ModRevision})
		run.bytes += changedKeyOverhead + len(e.Kv.Key)
		return run.bytes <= recentKeyBytes
	})
	if err != nil || run.bytes > recentKeyBytes {
		return false
	}
	slices.SortFunc(run.changes, func(a, b changedKey) int { return bytes.Compare(a.key, b.key) })
	return true
}

// first returns the first revision in [from, end) that changes a key of a set, or else end.
func (r *recentKeys) first(from, end int64, set schema.SpanSet) (revision int64, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if from < r.from || end > r.end {
		return from, false
	}
	for _, run := range r.runs[sort.Search(len(r.runs), func(i int) bool { return r.runs[i].end > from }):] {
		if end = run.first(from, end, set); end <= run.end {
			break
		}
	}
	return end, true
}

func (run *keyRun) first(from, end int64, set schema.SpanSet) int64 {
	for _, span := range set {
		i, _ := slices.BinarySearchFunc(run.changes, span.From, func(c changedKey, key []byte) int { return bytes.Compare(c.key, key) })
		for ; i < len(run.changes) && span.Holds(run.changes[i].key); i++ {
			if revision := run.changes[i].revision; revision >= from {
				end = min(end, revision)
			}
		}
	}
	return end
}
