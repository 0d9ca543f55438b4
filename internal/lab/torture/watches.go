package torture

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/history"
)

const (
	// witnessPatience is how long the witness listens to a silent replica before it moves on.
	witnessPatience = 500 * time.Millisecond
	// progressEvery is how often a watcher asks how far it has got.
	progressEvery = 150 * time.Millisecond
	// allWatches is the ID on a progress report for a whole stream.
	allWatches = -1
)

// watchStream is some watches on one stream, with every response recorded.
type watchStream struct {
	*Workload
	replica *replica
	stream  pb.Watch_WatchClient
	opened  time.Duration
	sending sync.Mutex
	watches []*watch // a watch's ID on the wire is its place here, from 1
}

type watch struct {
	history.Watched
	id      int64 // in the history
	live    bool
	reached int64
}

func (w *Workload) openWatches(ctx context.Context, r *replica, specs ...history.Watched) (*watchStream, error) {
	stream, err := r.Watch(ctx)
	if err != nil {
		return nil, err
	}
	s := &watchStream{Workload: w, replica: r, stream: stream, opened: w.log.Now()}
	for i, spec := range specs {
		s.watches = append(s.watches, &watch{Watched: spec, id: w.serial.Add(1)})
		err := s.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
			WatchId: int64(i + 1), Key: []byte(spec.Key), RangeEnd: []byte(spec.End),
			StartRevision: spec.Start, PrevKv: spec.Prev, ProgressNotify: !spec.Witness,
		}}})
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *watchStream) send(request *pb.WatchRequest) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	return s.stream.Send(request)
}

// next records one response, and reports whether any watch is still running.
func (s *watchStream) next() bool {
	reply, err := s.stream.Recv()
	if err != nil || (reply.Created && reply.Canceled) {
		return false
	}
	for i, w := range s.watches {
		if reply.WatchId == int64(i+1) || (reply.WatchId == allWatches && w.live) {
			s.note(w, reply)
		}
	}
	return slices.ContainsFunc(s.watches, func(w *watch) bool { return w.live })
}

func (s *watchStream) note(w *watch, reply *pb.WatchResponse) {
	if reply.Canceled && reply.CompactRevision == 0 {
		w.live = false
		return
	}
	response := &history.Watch{ID: w.id, Compacted: reply.CompactRevision}
	switch {
	case reply.Created:
		response.Created, w.live = &w.Watched, true
	case reply.CompactRevision > 0:
		// etcd reports no progress on a stream until its compacted watches are cancelled.
		_ = s.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: reply.WatchId}}})
		w.live = false
	case len(reply.Events) == 0:
		w.reached = reply.Header.GetRevision()
	}
	for _, e := range reply.Events {
		response.Events = append(response.Events, history.Event{KV: pair(e.Kv), Prev: pair(e.PrevKv)})
		w.reached = e.Kv.GetModRevision()
	}
	now := s.log.Now()
	record := &history.Record{Node: s.replica.index, Call: now, Return: now, Revision: reply.Header.GetRevision(), Watch: response}
	if reply.Created {
		record.Call = s.opened
	}
	s.log.Add(record)
}

// witness follows the whole prefix, and moves to the next replica when one falls silent.
func (w *Workload) witness() {
	for turn := 0; sleep(w.observers.ctx, 10*time.Millisecond); turn++ {
		ctx, cancel := context.WithCancel(w.observers.ctx)
		silence := time.AfterFunc(witnessPatience, cancel)
		spec := history.Watched{Span: history.Prefix(w.prefix), Start: w.witnessed.Load() + 1, Witness: true}
		s, err := w.openWatches(ctx, w.replicas[turn%len(w.replicas)], spec)
		for err == nil && s.next() {
			w.witnessed.Store(max(w.witnessed.Load(), s.watches[0].reached))
			silence.Reset(witnessPatience)
		}
		silence.Stop()
		cancel()
	}
}

// keepWatching stays on one replica, so that its watches live through that replica's swaps.
func (w *Workload) keepWatching(r *replica, random *rand.Rand) {
	for sleep(w.watchers.ctx, 100*time.Millisecond) {
		// Drawn before the check, so that the run's last writes pass every start.
		first, second := w.drawWatch(random), w.drawWatch(random)
		if w.final.Load() != 0 {
			return
		}
		ctx, cancel := context.WithCancel(w.watchers.ctx)
		if random.IntN(2) == 0 {
			// A server may send etcd's own client elsewhere, since that one resumes by itself.
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, version.APIVersion)
		}
		if s, err := w.openWatches(ctx, r, first, second); err == nil {
			s.follow(ctx, random)
		}
		cancel()
	}
}

func (w *Workload) drawWatch(random *rand.Rand) history.Watched {
	group := random.IntN(groups)
	spec := history.Watched{Prev: random.IntN(2) == 0, Span: pick(random, []history.Span{
		w.keyAt(group, random.IntN(keysPerGroup)), w.groupAt(group), w.groupAt(group),
		history.Prefix(w.prefix + "lease/"), history.Prefix(w.prefix + "idle/"),
	})}
	if random.IntN(2) == 0 {
		spec.Start = w.nearbyRevision(random)
	}
	if w.load.TxnOps > 0 && random.IntN(5) == 0 {
		spec.Span = history.Span{Key: w.shapeKey(random.IntN(shapeKeys)), End: w.shapeKey(shapeKeys)}
	}
	return spec
}

// follow reads for some seconds, now and then slowly. A stream that is open at
// the end of the run must reach the final revision.
func (s *watchStream) follow(ctx context.Context, random *rand.Rand) {
	for range s.watches {
		if !s.next() {
			return
		}
	}
	s.watchers.Go(func() {
		ask := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
		for sleep(ctx, progressEvery) && s.send(ask) == nil {
		}
	})
	leave := time.Now().Add(between(random, 2*time.Second, 20*time.Second))
	for s.next() {
		if final := s.final.Load(); (final == 0 && time.Now().After(leave)) || (final > 0 && s.reachedAll(final)) {
			return
		}
		if random.IntN(500) == 0 {
			sleep(ctx, between(random, 0, 2*time.Second))
		}
	}
	if final := s.final.Load(); ctx.Err() != nil && final > 0 && !s.reachedAll(final) {
		s.stuck(s.replica.index, "watches %+v and %+v never reached revision %d", *s.watches[0], *s.watches[1], final)
	}
}

func (s *watchStream) reachedAll(revision int64) bool {
	return !slices.ContainsFunc(s.watches, func(w *watch) bool { return w.live && w.reached < revision })
}
