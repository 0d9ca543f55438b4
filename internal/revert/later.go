package revert

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/wait"
)

// laterChanges watches which keys change after Plan.Seen. No condition can tell
// a key that was written and deleted since from one that has been absent all along.
type laterChanges struct {
	client pb.WatchClient
	prefix []byte
	stream pb.Watch_WatchClient
	cancel context.CancelFunc // ends stream

	mu      sync.Mutex
	moved   sync.Cond
	keys    map[string]int64 // the revision of each one's first change
	through int64            // the revision up to which keys is complete
	settled []byte           // nobody will ask about this key, or a lower one
	ended   error
}

func newLaterChanges(conn grpc.ClientConnInterface, p Plan) *laterChanges {
	l := &laterChanges{client: pb.NewWatchClient(conn), prefix: p.Prefix, keys: map[string]int64{}, through: p.Seen}
	l.moved.L = &l.mu
	return l
}

// run watches until it fails or ctx ends. If its stream breaks, it goes on in another.
func (l *laterChanges) run(ctx context.Context) {
	var err error
	for err == nil {
		err = retry(ctx, func() error { return l.receive(ctx) })
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = err
	l.moved.Broadcast()
}

func (l *laterChanges) receive(ctx context.Context) (err error) {
	if l.stream == nil {
		ctx, l.cancel = context.WithCancel(ctx)
	}
	defer time.AfterFunc(tryLimit, l.cancel).Stop()
	if l.stream == nil {
		if l.stream, err = l.client.Watch(ctx, anySize); err == nil {
			go l.ask(ctx, l.stream, l.through+1)
		}
	}
	var response *pb.WatchResponse
	if err == nil {
		response, err = l.stream.Recv()
	}
	switch {
	case err != nil:
		l.cancel()
		l.stream = nil
		return err
	case response.CompactRevision != 0:
		return compacted(l.through)
	case response.Canceled:
		return errors.New(response.CancelReason)
	}
	l.note(response)
	return nil
}

// ask creates a watch, and then asks how far it has come until ctx ends. The receiver meets any error.
func (l *laterChanges) ask(ctx context.Context, stream pb.Watch_WatchClient, from int64) {
	keys := rangeOf(l.prefix, 0)
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: keys.Key, RangeEnd: keys.RangeEnd, StartRevision: from, Fragment: true,
	}}}
	for stream.Send(request) == nil && wait.Sleep(ctx, retryPause) {
		request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}
	}
}

func (l *laterChanges) note(response *pb.WatchResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !response.Created && len(response.Events) == 0 {
		l.through = max(l.through, response.Header.GetRevision())
	}
	for _, event := range response.Events {
		l.through = max(l.through, event.Kv.ModRevision-1) // its own may go on in the next fragment
		if bytes.Compare(event.Kv.Key, l.settled) > 0 && l.keys[string(event.Kv.Key)] == 0 {
			l.keys[string(event.Kv.Key)] = event.Kv.ModRevision
		}
	}
	l.moved.Broadcast()
}

// split waits until it knows of every change up to a revision, and sorts changes by whether their keys are known to have had one before limit.
func (l *laterChanges) split(changes []*Change, revision, limit int64) (untouched, touched []*Change, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.through < revision && l.ended == nil {
		l.moved.Wait()
	}
	for _, c := range changes {
		if first := l.keys[string(c.Key())]; first != 0 && first < limit {
			touched = append(touched, c)
		} else {
			untouched = append(untouched, c)
		}
	}
	return untouched, touched, l.ended
}

// forget is called with each key that is done with, in order, so that the revert's own writes take no memory.
func (l *laterChanges) forget(key []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settled = key
	delete(l.keys, string(key))
}
