package torture

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"golang.org/x/time/rate"

	"github.com/swapline/swapline/internal/lab/history"
)

const (
	// Few keys, so that requests collide. A group is the span of a scan or range delete.
	groups, keysPerGroup = 8, 8
	// pastRevisions is how far back reads and watches reach: to both sides of the compaction floor.
	pastRevisions = 400
	// largeValue spills over several pages of the file.
	largeValue = 20 << 10
)

// mix draws requests for one replica.
type mix struct {
	*Workload
	random *rand.Rand
	mods   sync.Map // key to the last revision at which it was seen to change
}

// sendRequests keeps to the rate whether or not the replica answers. A replica
// that wakes from a pause thus finds reads that are newer than its state.
func (w *Workload) sendRequests(r *replica, random *rand.Rand) {
	m := &mix{Workload: w, random: random}
	share := max(1, w.load.Rate/len(w.replicas))
	pace := rate.NewLimiter(rate.Limit(share), 1+share/50)
	inFlight := make(chan struct{}, 2*share)
	for pace.Wait(w.clients.ctx) == nil {
		select {
		case inFlight <- struct{}{}:
		default:
			continue
		}
		req := m.draw()
		w.clients.Go(func() {
			m.learn(w.do(r, req))
			<-inFlight
		})
		if len(req.If) > 0 {
			// A lock's holder asks this. It takes no draw and no place in flight from the other requests.
			w.clients.Go(func() { w.do(r, &request{Txn: history.Txn{If: req.If, Serializable: w.load.StaleCompares}}) })
		}
	}
}

func (m *mix) learn(record *history.Record) {
	for _, result := range record.Txn.Results {
		for _, kv := range result.KVs {
			m.mods.Store(kv.Key, kv.Mod)
		}
	}
}

func (m *mix) draw() *request {
	req := new(request)
	switch roll := m.random.IntN(100); {
	case roll < 60:
		m.drawRead(req)
	case roll < 63:
		req.Then = []history.Op{get(m.key()), get(m.group())}
	case roll < 83:
		req.Then = []history.Op{m.put(req, m.key(), m.random)}
	case roll < 92:
		m.drawSwap(req)
	case roll < 96:
		m.drawBatch(req)
	case roll < 99:
		req.Then = []history.Op{{Verb: history.Delete, Span: m.key()}}
	default:
		req.Then = []history.Op{{Verb: history.Delete, Span: m.group()}}
	}
	return req
}

func (m *mix) drawRead(req *request) {
	op := get(m.key())
	switch roll := m.random.IntN(100); {
	case roll < 2:
		op = get(history.Prefix(m.prefix + "k/"))
		req.streamed = roll == 0
	case roll < 15:
		op = get(m.group())
		op.Limit = m.random.Int64N(keysPerGroup)
	}
	if m.random.IntN(6) == 0 {
		op.Revision = m.nearbyRevision(m.random)
	}
	req.Then = []history.Op{op}
	req.Serializable = m.random.IntN(4) == 0
	req.Anonymous = m.drawAnonymous(m.random)
}

func (w *Workload) drawAnonymous(random *rand.Rand) bool {
	return w.load.User != "" && !w.load.Certified && random.IntN(20) == 0
}

// drawSwap is the compare-and-swap of a client that read the key a moment ago.
func (m *mix) drawSwap(req *request) {
	key := m.key()
	seen, _ := m.mods.LoadOrStore(key.Key, int64(0))
	req.If = []history.Compare{{Key: key.Key, Mod: seen.(int64)}}
	req.Then, req.Else = []history.Op{m.put(req, key, m.random)}, []history.Op{get(key)}
}

// drawBatch changes three keys in one revision, and reads its own changes.
func (m *mix) drawBatch(req *request) {
	group, n := m.random.IntN(groups), m.random.Perm(keysPerGroup)
	req.Then = []history.Op{
		m.put(req, m.keyAt(group, n[0]), m.random),
		{Verb: history.Delete, Span: m.keyAt(group, n[1])},
		m.put(req, m.keyAt((group+1)%groups, n[2]), m.random),
		get(m.groupAt(group)),
	}
}

func (m *mix) key() history.Span {
	return m.keyAt(m.random.IntN(groups), m.random.IntN(keysPerGroup))
}

func (m *mix) group() history.Span { return m.groupAt(m.random.IntN(groups)) }

func (w *Workload) keyAt(group, n int) history.Span {
	return history.Span{Key: fmt.Sprintf("%sk/%d/%d", w.prefix, group, n)}
}

func (w *Workload) groupAt(group int) history.Span {
	return history.Prefix(fmt.Sprintf("%sk/%d/", w.prefix, group))
}

// nearbyRevision is mostly in the recent past, and sometimes a little ahead.
func (w *Workload) nearbyRevision(random *rand.Rand) int64 {
	return max(1, w.newest.Load()+pastRevisions/20-random.Int64N(pastRevisions))
}

func get(span history.Span) history.Op { return history.Op{Verb: history.Get, Span: span} }

// put adds a new value to a request, and returns the Op that writes it.
func (w *Workload) put(req *request, key history.Span, random *rand.Rand) history.Op {
	value := strconv.AppendInt(nil, w.serial.Add(1), 10)
	switch roll := random.IntN(100); {
	case roll < 2:
		value = append(value, bytes.Repeat([]byte{'.'}, random.IntN(largeValue))...)
	case roll < 30:
		value = append(value, bytes.Repeat([]byte{'.'}, random.IntN(largeValue/20))...)
	}
	if req.values == nil {
		req.values = map[string][]byte{}
	}
	digest := history.Digest(value)
	req.values[digest] = value
	return history.Op{Verb: history.Put, Span: key, Value: digest}
}
