package fleet

import (
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/memory"
)

// An intake is checked once it has intakeEvents, or intakeBytes of them.
const intakeEvents, intakeBytes = 32, 16 << 10

// An intake holds a few events while their watchers, and the texts that their values should have, come
// from memory. One at a time, those waits were most of the work. An event is timed when it is checked.
type intake struct {
	events [intakeEvents]arrival
	count  int
	bytes  []byte // of their keys and values
}

// An arrival is a copy of one event.
type arrival struct {
	agent  *agent
	stream *watchStream
	place  int // of its watcher
	kind   mvccpb.Event_EventType

	now, previous checkedPair
	hasPrevious   bool
}

type checkedPair struct {
	key []byte
	sighting
	value dataset.Claim
}

// takeIn keeps no part of the event.
func (a *agent) takeIn(stream *watchStream, place int, event *mvccpb.Event) {
	s := a.shard
	in := &s.intake
	memory.Prefetch(&stream.watchers[place])
	e := &in.events[in.count]
	e.agent, e.stream, e.place, e.kind = a, stream, place, event.Type
	in.copy(&s.data, &e.now, event.Kv)
	if event.PrevKv != nil {
		in.copy(&s.data, &e.previous, event.PrevKv)
	}
	e.hasPrevious, s.newest = event.PrevKv != nil, max(s.newest, e.now.revision)
	if in.count++; in.count == intakeEvents || len(in.bytes) >= intakeBytes {
		s.checkIntake()
	}
}

func (in *intake) copy(data *dataset.Dataset, to *checkedPair, kv *mvccpb.KeyValue) {
	start := len(in.bytes)
	in.bytes = append(append(in.bytes, kv.GetKey()...), kv.GetValue()...)
	both := in.bytes[start:]
	to.key, to.sighting = both[:len(kv.GetKey())], sighting{kv.GetModRevision(), kv.GetVersion()}
	to.value.Read(data, both[len(to.key):])
}

// checkIntake comes before anything else that a watch stream says, before its end, and on every turn of the loop.
func (s *shard) checkIntake() {
	in := &s.intake
	if in.count == 0 {
		return
	}
	events, now := in.events[:in.count], time.Now()
	for i := range events {
		memory.PrefetchWhole(events[i].stream.watchers[events[i].place])
	}
	for i := range events {
		e := &events[i]
		if w := e.stream.watchers[e.place]; w != nil {
			s.right(e.agent.hearEvent(w, e, now))
		}
	}
	in.count, in.bytes = 0, in.bytes[:0]
}
