package watch

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
)

// Random writes, compactions, swaps, loans and watchers, with clients that read in
// fits: every watcher gets exactly the model's events, or a true "compacted".
func TestWatchersFollowTheModel(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixture(t, 5*time.Millisecond)
			m := newModel(f, f, seed)
			for range 600 {
				m.step()
			}
			m.swap()
			m.passEveryStart()
			for _, c := range m.clients {
				c.readToTheEnd()
			}
		})
	}
}

// A truth is where the model's writes go.
type truth interface {
	Do(...proto.Message) state.Result
	Revision() int64
}

type model struct {
	*fixture
	truth              truth
	rng                *rand.Rand
	clients            []*checkedClient
	values             map[string][]byte
	events             []*mvccpb.Event
	floor, latestStart int64
	valueBytes         func() int
}

func newModel(f *fixture, truth truth, seed uint64) *model {
	m := &model{fixture: f, truth: truth, rng: rand.New(rand.NewPCG(seed, 0)), values: map[string][]byte{}}
	m.valueBytes = func() int { return m.rng.IntN(20 << 10) }
	for range 4 {
		m.clients = append(m.clients, &checkedClient{client: m.connect(nobody), model: m})
	}
	return m
}

// passEveryStart writes until no watcher starts in the future, since such a one holds back progress.
func (m *model) passEveryStart() {
	for m.truth.Revision() < m.latestStart {
		m.write()
	}
}

func (m *model) compact() {
	if floor := m.truth.Revision() - m.rng.Int64N(100); floor > m.floor {
		m.floor = floor
		m.truth.Do(&pb.CompactionRequest{Revision: floor})
	}
}

func (m *model) key() string { return string(rune('a' + m.rng.IntN(8))) }

func (m *model) step() {
	c := m.clients[m.rng.IntN(len(m.clients))]
	switch n := m.rng.IntN(100); {
	case n < 55:
		m.write()
	case n < 62:
		c.create()
	case n < 63:
		c.cancel(m.rng.Int64N(10))
	case n < 64:
		m.compact()
	case n < 66:
		m.lag()
	case n < 68:
		m.swap()
	case n < 76:
		if err := m.borrow(); err != nil {
			m.t.Fatal(err)
		}
	case n < 85:
		c.askProgress()
	default:
		c.readSome(m.rng.IntN(30))
	}
}

func (m *model) write() {
	revision := m.truth.Revision() + 1
	record := func(kind mvccpb.Event_EventType, key string, value []byte) {
		event := &mvccpb.Event{Type: kind, Kv: &mvccpb.KeyValue{Key: []byte(key), Value: value, ModRevision: revision}}
		if old, ok := m.values[key]; ok {
			event.PrevKv = &mvccpb.KeyValue{Value: old}
		}
		m.events = append(m.events, event)
	}
	if m.rng.IntN(8) == 0 {
		from := m.key()
		for _, key := range slices.Sorted(maps.Keys(m.values)) {
			if key >= from {
				record(mvccpb.Event_DELETE, key, nil)
				delete(m.values, key)
			}
		}
		m.truth.Do(&pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte{0}})
		return
	}
	var puts []*pb.PutRequest
	for _, key := range slices.Compact([]string{m.key(), m.key()}) {
		one := put(key, fmt.Sprint(revision, strings.Repeat(string(rune('a'+revision%26)), m.valueBytes())))
		record(mvccpb.Event_PUT, key, one.Value)
		m.values[key], puts = one.Value, append(puts, one)
	}
	m.truth.Do(txn(puts...))
}

// A checkedClient compares every response with the model. Watchers are indexed by ID.
type checkedClient struct {
	*client
	model    *model
	watchers []*modelWatcher
	created  int
}

type modelWatcher struct {
	*pb.WatchCreateRequest
	open      bool
	next      int64 // everything before it has been accounted for
	fragments []*mvccpb.Event
}

func (c *checkedClient) create() {
	m := c.model
	request := &pb.WatchCreateRequest{Key: []byte(m.key()), PrevKv: m.rng.IntN(2) == 0, ProgressNotify: m.rng.IntN(4) == 0}
	request.RangeEnd = [][]byte{nil, {0}, {request.Key[0] + 3}}[m.rng.IntN(3)]
	if m.rng.IntN(3) > 0 {
		request.StartRevision = max(1, m.truth.Revision()+20-m.rng.Int64N(120))
	}
	if m.rng.IntN(4) == 0 {
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(m.rng.IntN(2))}
	}
	c.start(request)
}

func (c *checkedClient) start(request *pb.WatchCreateRequest) {
	c.model.latestStart = max(c.model.latestStart, request.StartRevision)
	c.watchers = append(c.watchers, &modelWatcher{WatchCreateRequest: request, next: request.StartRevision})
	c.request(request)
}

func (c *checkedClient) readSome(limit int) {
	for range limit {
		select {
		case response := <-c.responses:
			c.check(response)
		case <-time.After(100 * time.Microsecond):
			return
		}
	}
}

func (c *checkedClient) readToTheEnd() {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !c.finished(); {
		if time.Now().After(deadline) {
			c.t.Fatal("a watcher never caught up")
		}
		c.askProgress()
		c.readSome(1000)
	}
}

// finished reports whether every watcher has been told of everything, or has ended.
func (c *checkedClient) finished() bool {
	latest := c.model.truth.Revision()
	return c.created == len(c.watchers) && !slices.ContainsFunc(c.watchers, func(w *modelWatcher) bool { return w.open && w.next <= latest })
}

func (c *checkedClient) check(response *pb.WatchResponse) {
	if response.WatchId == noWatchID {
		for _, w := range c.watchers {
			if w.open {
				c.advance(w, response.Header.Revision, nil)
			}
		}
		return
	}
	w := c.watchers[response.WatchId]
	switch {
	case response.Created == w.open:
		c.t.Fatalf("watcher %v, open=%t, got %v", w.WatchCreateRequest, w.open, response.Header)
	case response.Created:
		c.created++
		if w.open = true; w.next == 0 {
			w.next = response.Header.Revision + 1
		}
	case response.Canceled:
		w.open = false
		if floor := response.CompactRevision; floor != 0 && (floor <= w.next || floor > c.model.floor) {
			c.t.Fatalf("a watcher at %d was told of compaction at %d; the floor is %d", w.next, floor, c.model.floor)
		}
	case len(response.Events) == 0:
		c.advance(w, response.Header.Revision, nil)
	default:
		if w.fragments = append(w.fragments, response.Events...); !response.Fragment {
			c.advance(w, response.Header.Revision, w.fragments)
			w.fragments = nil
		}
	}
}

// advance checks the claim that got is all that w is due through a revision.
func (c *checkedClient) advance(w *modelWatcher, through int64, got []*mvccpb.Event) {
	if through < w.next-1 {
		c.t.Fatalf("a watcher at %d was moved back to %d", w.next, through)
	}
	for _, event := range c.model.events {
		revision := event.Kv.ModRevision
		if revision < w.next || revision > through || !w.wants(event) {
			continue
		}
		if len(got) == 0 {
			c.t.Fatalf("watcher %v missed %q", w.WatchCreateRequest, describe(event))
		}
		want := &mvccpb.Event{Type: event.Type, Kv: event.Kv}
		if w.PrevKv && (revision > c.model.floor || got[0].PrevKv != nil) {
			want.PrevKv = event.PrevKv
		}
		if describe(got[0]) != describe(want) || !bytes.Equal(got[0].Kv.Value, want.Kv.Value) || !bytes.Equal(got[0].PrevKv.GetValue(), want.PrevKv.GetValue()) {
			c.t.Fatalf("watcher %v got %q, want %q", w.WatchCreateRequest, describe(got[0]), describe(want))
		}
		got = got[1:]
	}
	if len(got) > 0 {
		c.t.Fatalf("watcher %v was not due %q", w.WatchCreateRequest, describe(got[0]))
	}
	w.next = through + 1
}

func (w *modelWatcher) wants(event *mvccpb.Event) bool {
	key, start, end := string(event.Kv.Key), string(w.Key), string(w.RangeEnd)
	filter := pb.WatchCreateRequest_NOPUT
	if event.Type == mvccpb.Event_DELETE {
		filter = pb.WatchCreateRequest_NODELETE
	}
	return !slices.Contains(w.Filters, filter) && (key == start || key > start && (end == "\x00" || key < end))
}
