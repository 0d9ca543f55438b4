package sim

// The operator's own writes judge what no history can: a restore, or a cluster at rest.

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

const (
	// markerKey starts keys that are outside the clients'.
	markerKey = "operator"
	// eventLimit is how long a watcher at a replica with sound links may wait for an event.
	eventLimit = 5 * time.Second
)

// marker is one acknowledged write of the operator's.
type marker struct{ number, revision int64 }

func (m marker) key() []byte   { return fmt.Appendf(nil, "%s/%d", markerKey, m.number) }
func (m marker) value() []byte { return fmt.Appendf(nil, "<marker %d>", m.number) }

// write requires a machine to take a write.
func (o operator) write(m *machine) (saved marker) {
	o.await(m, "take a write", func(ctx context.Context) error {
		saved.number = o.markers.Add(1)
		reply, err := pb.NewKVClient(m.conn()).Put(ctx, &pb.PutRequest{Key: saved.key(), Value: saved.value()})
		saved.revision = reply.GetHeader().GetRevision()
		return err
	})
	return saved
}

// writeSome returns the last of a few writes, or of more than a short log keeps.
func (o operator) writeSome(m *machine) (last marker) {
	for range 1 + o.random.IntN(pick(o.random, []int{3, 40})) {
		last = o.write(m)
	}
	return last
}

func has(ctx context.Context, m *machine, saved marker) (bool, error) {
	reply, err := pb.NewKVClient(m.conn()).Range(ctx, &pb.RangeRequest{Key: saved.key()})
	return len(reply.GetKvs()) > 0, err
}

// tryRead may be refused, but an answer must have the marker.
func (o operator) tryRead(ctx context.Context, m *machine, saved marker) error {
	found, err := has(ctx, m, saved)
	if err == nil && !found {
		o.must(fmt.Errorf("%s answers without the write that was saved at revision %d", m.name, saved.revision))
	}
	return err
}

// read requires each machine to answer with the marker.
func (o operator) read(saved marker, machines ...*machine) {
	for _, m := range machines {
		o.await(m, "answer a read", func(ctx context.Context) error { return o.tryRead(ctx, m, saved) })
	}
}

// requireAbsent requires a machine to answer without a marker of another history.
func (o operator) requireAbsent(lost marker, m *machine) {
	o.await(m, "answer a read", func(ctx context.Context) error {
		found, err := has(ctx, m, lost)
		if found {
			o.must(fmt.Errorf("%s answers with a write of another history, from revision %d", m.name, lost.revision))
		}
		return err
	})
}

// watchFor keeps asking machines for the marker, and reports whether any answered.
func (o operator) watchFor(d time.Duration, saved marker, machines ...*machine) (answered bool) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, m := range machines {
			if o.call(func(ctx context.Context) error { return o.tryRead(ctx, m, saved) }) == nil {
				answered = true
			}
		}
	}
	return answered
}

// watchMarkers opens a watch from a revision, or from now if that is zero.
func (o operator) watchMarkers(ctx context.Context, m *machine, from int64) pb.Watch_WatchClient {
	m.conn().token.Store(nil)    // one that has been idle for over its TTL may end at any moment
	o.requireAbsent(marker{}, m) // for a new one
	watch, err := pb.NewWatchClient(m.conn()).Watch(ctx)
	o.must(err)
	o.must(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte(markerKey + "/"), RangeEnd: []byte(markerKey + "0"), StartRevision: from},
	}}))
	created, err := watch.Recv()
	if o.must(err); created.Canceled {
		o.must(fmt.Errorf("%s refuses a watch: %s", m.name, created.CancelReason))
	}
	return watch
}

// requireFloor requires a watch from just below the compaction floor to be told where that is.
func (o operator) requireFloor(m *machine, floor int64) {
	o.must(o.call(func(ctx context.Context) error {
		reply, err := o.watchMarkers(ctx, m, floor-1).Recv()
		if err == nil && reply.CompactRevision != floor {
			err = fmt.Errorf("%s tells a watcher that the floor is %d, and not %d", m.name, reply.CompactRevision, floor)
		}
		return err
	}))
}

// hear opens a watch from now at a machine, and requires it to hear of the write that a function then makes.
func (o operator) hear(m *machine, write func() marker) {
	ctx, cancel := context.WithCancel(o.ctx)
	defer cancel()
	watch := o.watchMarkers(ctx, m, 0)
	last := write()
	defer time.AfterFunc(eventLimit, cancel).Stop()
	for heard := int64(0); heard < last.revision; {
		reply, err := watch.Recv()
		if ctx.Err() != nil {
			o.must(fmt.Errorf("after %v, a watcher at %s has heard of revision %d, and not of %d", eventLimit, m.name, heard, last.revision))
		} else if err != nil {
			return // it was sent to another replica, which a client takes in its stride
		}
		for _, event := range reply.Events {
			heard = event.Kv.ModRevision
		}
	}
}

// swapQuietly has a replica miss more writes than the log keeps, after which nobody writes.
// Its watcher must hear of them all the same. Under load, the next write would cover up a lapse.
func (o operator) swapQuietly() {
	lagging := pick(o.random, o.machines)
	o.hear(lagging, func() (last marker) {
		o.connect([]*machine{lagging}, except(o.machines, lagging), cluster.Link{Cut: cluster.Reset})
		defer o.connect([]*machine{lagging}, except(o.machines, lagging), cluster.Link{})
		for range min(3*o.LogLength, 60) + 1 {
			last = o.write(except(o.voters(), lagging)[0])
		}
		o.pause(time.Second)
		return last
	})
}
