package etcd

// etcd gives a watcher that is behind 1,000 revisions every 100 ms. For each such pass it reads all that the watcher
// has missed, and its writes wait meanwhile. So one watcher gains little on a busy etcd, and slows it all the while.
// Here one starts at the present, and the gap before it is cut into slices, whose watchers share a pass.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// sliceRevisions is how many a watcher gets in one of etcd's passes.
	sliceRevisions = 1000
	// widestGap is as many revisions as etcd reads in about a third of a second. A snapshot holds up no write.
	widestGap = 60 * sliceRevisions
	// A pass has firstSlices, and then as many as make heldBytes.
	firstSlices = 4
	// heldBytes also bounds the changes of the present that wait for their turn.
	heldBytes = 64 << 20
	// largestPass bounds a pass whose values turn out to be large.
	largestPass = 4 * heldBytes
	// changeOverhead is about what a change takes in memory beyond its key and value.
	changeOverhead = 200
)

// ErrNeedsSnapshot means that the changes that were asked for are not to be had by a watch.
var ErrNeedsSnapshot = errors.New("the copy needs a snapshot")

var (
	errCompacted  = fmt.Errorf("%w: etcd has compacted changes that it lacks", ErrNeedsSnapshot)
	errStalled    = errors.New("a member of etcd has stopped sending")
	errFellBehind = errors.New("the watcher of current changes has fallen behind")
)

// SizeOf returns about how much memory changes take.
func SizeOf(changes ...state.Change) (bytes int) {
	for _, c := range changes {
		bytes += len(c.Key) + len(c.Value) + changeOverhead
	}
	return bytes
}

// Changes gives take every change from a revision on, in order and in whole revisions, until something fails.
func (c *Cluster) Changes(ctx context.Context, from int64, take func([]state.Change) error) error {
	f := feed{Cluster: c, next: from, take: take, slices: firstSlices}
	for {
		if err := c.use(ctx, f.run); !errors.Is(err, errFellBehind) {
			return err
		}
	}
}

type feed struct {
	*Cluster
	next   int64
	take   func([]state.Change) error
	slices int
}

func (f *feed) run(ctx context.Context, m *member) error {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	present := inbox{came: wait.NewSignal()}
	helpers.Go(func() { cancel(f.awaitStall(ctx, m, &present.revision)) })
	stream, created, err := f.watchPresent(ctx, m)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	present.revision.Store(created)
	helpers.Go(func() { present.fill(stream) })
	for err == nil && f.next <= created {
		err = f.catchUp(ctx, m, created)
	}
	for err == nil {
		changes, ended := present.empty()
		err = cmp.Or(f.deliver(ctx, m, changes), ended)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// watchPresent returns a stream of the changes after a revision, which it returns too.
func (f *feed) watchPresent(ctx context.Context, m *member) (stream watchStream, created int64, err error) {
	if revision, err := f.revisionAt(ctx, m); err != nil {
		return stream, 0, err
	} else if revision < f.next-1 {
		return stream, 0, fmt.Errorf("%w from revision %d to %d", ErrGoneBack, f.next-1, revision)
	} else if gap := revision - f.next; gap > widestGap {
		return stream, 0, fmt.Errorf("%w: it is %d revisions behind", ErrNeedsSnapshot, gap)
	}
	if stream, err = f.watch(ctx, m, 0); err != nil {
		return stream, 0, err
	}
	response, _, err := stream.receive()
	return stream, response.GetHeader().GetRevision(), err
}

// awaitStall returns once the revision that a member has sent stands still, though etcd has more or does not say.
// It also returns once etcd denies this client. An open watch would go on, while the rights that protect its keys could not be copied.
func (f *feed) awaitStall(ctx context.Context, m *member, sent *atomic.Int64) error {
	for wait.Sleep(ctx, stallTime/2) {
		before := sent.Load()
		asking, cancel := context.WithTimeout(ctx, stallTime)
		newest, err := f.Revision(asking) // after a failure, the next member is asked
		lockedOut := errors.Is(err, errNotRoot) && asking.Err() == nil
		if cancel(); lockedOut {
			return err
		}
		if bytes := m.received.Load(); newest > before && wait.Sleep(ctx, stallTime) && sent.Load() == before && m.received.Load()-bytes < flowBytes {
			return errStalled
		}
	}
	return nil
}

// deliver leaves out what has been taken already, and refuses a gap: each of etcd's revisions has a change.
func (f *feed) deliver(ctx context.Context, m *member, changes []state.Change) error {
	for len(changes) > 0 && changes[0].ModRevision < f.next {
		changes = changes[1:]
	}
	last := f.next - 1
	for _, c := range changes {
		if c.ModRevision > last+1 {
			return fmt.Errorf("%w: etcd went from revision %d to %d", ErrNeedsSnapshot, last, c.ModRevision)
		}
		last = c.ModRevision
	}
	if len(changes) == 0 {
		return nil
	}
	if err := f.requireWhole(ctx, m); err != nil { // etcd serves a slow watcher of the present from its history too
		return err
	}
	f.next = last + 1
	return f.take(changes)
}

// catchUp delivers one pass of slices, up to a revision at most.
func (f *feed) catchUp(ctx context.Context, m *member, last int64) error {
	var starts []int64
	for start := f.next; start <= last && len(starts) < f.slices; start += sliceRevisions {
		starts = append(starts, start)
	}
	if err := f.requireWhole(ctx, m); err != nil {
		return err
	}
	pass, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(limitPass(pass, m)) }()
	changes, err := f.fetch(pass, m, starts, last)
	if err != nil {
		return cmp.Or(context.Cause(pass), err)
	}
	f.slices = max(len(starts)*heldBytes/max(SizeOf(changes...), 1), 1)
	return f.deliver(ctx, m, changes)
}

// requireWhole fails if the next revision may have lost its deletions to a compaction, of which a watch would not tell.
func (f *feed) requireWhole(ctx context.Context, m *member) error {
	if !m.before(keepsLastDeletions) {
		return nil
	}
	_, err := pb.NewKVClient(m).Range(ctx, &pb.RangeRequest{Key: anyKey, CountOnly: true, Revision: f.next - 1})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return errCompacted
	}
	return err
}

// limitPass returns once a pass has brought too much to hold, or next to nothing for too long. It counts the bytes on the wire, since a slice is one message.
func limitPass(ctx context.Context, m *member) error {
	first := m.received.Load()
	for last, flowed := first, time.Now(); wait.Sleep(ctx, stallTime/10); {
		switch now := m.received.Load(); {
		case now-first > largestPass:
			return fmt.Errorf("%w: the changes that it lacks are too large for a watch", ErrNeedsSnapshot)
		case now-last >= flowBytes*int64(passSilence/time.Second):
			last, flowed = now, time.Now()
		case time.Since(flowed) > passSilence:
			return fmt.Errorf("%w: etcd does not send the changes that it lacks", ErrNeedsSnapshot)
		}
	}
	return nil
}

func (f *feed) fetch(ctx context.Context, m *member, starts []int64, last int64) (all []state.Change, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := f.watch(ctx, m, starts...)
	if err != nil {
		return nil, err
	}
	slices, whole := make([][]state.Change, len(starts)), map[int64]bool{}
	for len(whole) < len(starts) {
		response, changes, err := stream.receive()
		if err != nil {
			return nil, err
		}
		i := response.WatchId - 1
		if len(changes) == 0 || i < 0 || i >= int64(len(starts)) || whole[i] {
			continue
		}
		end := min(starts[i]+sliceRevisions-1, last)
		for _, c := range changes {
			if c.ModRevision <= end {
				slices[i] = append(slices[i], c)
			}
		}
		if changes[len(changes)-1].ModRevision >= end {
			whole[i] = true
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: i + 1}}}) // receive says why
		}
	}
	for _, slice := range slices {
		all = append(all, slice...)
	}
	return all, nil
}

type watchStream struct {
	pb.Watch_WatchClient
	close func()
}

// watch opens a stream, which ends with ctx. It has a watcher of all keys for each start, numbered from 1.
func (c *Cluster) watch(ctx context.Context, m *member, starts ...int64) (watchStream, error) {
	ctx, cancel := context.WithCancel(ctx)
	c.own.watches.Add(1)
	context.AfterFunc(ctx, func() { c.own.watches.Add(-1) })
	stream, err := pb.NewWatchClient(m).Watch(ctx)
	for i := 0; err == nil && i < len(starts); i++ {
		create := &pb.WatchCreateRequest{Key: anyKey, RangeEnd: anyKey, StartRevision: starts[i], WatchId: int64(i + 1)}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // receive says why
	}
	return watchStream{stream, cancel}, err
}

func (s watchStream) receive() (*pb.WatchResponse, []state.Change, error) {
	response, err := s.Recv()
	switch {
	case err != nil:
		return nil, nil, err
	case response.CompactRevision != 0:
		return nil, nil, errCompacted
	case response.CancelReason != "":
		return nil, nil, errors.New("etcd ended a watch: " + response.CancelReason)
	}
	changes := make([]state.Change, len(response.Events))
	for i, event := range response.Events {
		if changes[i].KeyValue = event.Kv; event.Type == mvccpb.Event_DELETE {
			changes[i].KeyValue = &mvccpb.KeyValue{Key: event.Kv.Key, ModRevision: event.Kv.ModRevision}
		}
	}
	Number(changes)
	return response, changes, nil
}

// Number gives the changes of whole revisions their places.
func Number(changes []state.Change) {
	for i := 1; i < len(changes); i++ {
		if before := changes[i-1]; before.ModRevision == changes[i].ModRevision {
			changes[i].Place = before.Place + 1
		}
	}
}

// An inbox keeps reading a stream, so that etcd does not take its watcher for a slow one.
type inbox struct {
	came     wait.Signal
	revision atomic.Int64 // the last that has come

	mu      sync.Mutex
	changes []state.Change
	bytes   int
	ended   error
}

func (b *inbox) fill(stream watchStream) {
	defer stream.close()
	for ended := false; !ended; b.came.Raise() {
		response, changes, err := stream.receive()
		if len(changes) > 0 {
			b.revision.Store(changes[len(changes)-1].ModRevision)
		}
		b.mu.Lock()
		b.changes, b.bytes, b.ended = append(b.changes, changes...), b.bytes+SizeOf(changes...), err
		if err == nil && (b.bytes > heldBytes || response.Header.GetRevision() > b.revision.Load()+sliceRevisions) {
			b.ended = errFellBehind
		}
		ended = b.ended != nil
		b.mu.Unlock()
	}
}

// empty waits for news, and returns all that has come.
func (b *inbox) empty() (changes []state.Change, ended error) {
	<-b.came
	b.mu.Lock()
	defer b.mu.Unlock()
	changes, b.changes, b.bytes = b.changes, nil, 0
	return changes, b.ended
}
