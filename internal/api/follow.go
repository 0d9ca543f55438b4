package api

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// follow watches on behalf of the call that ctx belongs to, until visit returns false. It also returns
// nil if the watch is lost, as to a compaction: the caller reads again, which reports any lasting cause.
func (s *server) follow(ctx context.Context, watched *pb.WatchCreateRequest, visit func(*mvccpb.Event) bool) error {
	for next := watched.StartRevision; ; {
		rest := proto.CloneOf(watched)
		rest.StartRevision = next
		err := s.followOnce(ctx, rest, func(event *mvccpb.Event) bool {
			next = event.Kv.ModRevision + 1
			return visit(event)
		})
		if !errors.Is(err, errWatchMoved) {
			return err
		}
	}
}

// errWatchMoved says that a stop has ended the watch between two revisions. Its call has streamGrace to go.
var errWatchMoved = errors.New("the watch was moved")

func (s *server) followOnce(ctx context.Context, watched *pb.WatchCreateRequest, visit func(*mvccpb.Event) bool) error {
	call := rpc.StreamOf(ctx)
	call.Claim().Release() // what the caller read before is done with
	if err := s.awaitReady(ctx, call); err != nil {
		return err
	}
	watching, stop := context.WithCancelCause(ctx)
	sink := innerSink{server: s, call: call, ctx: watching, stop: stop, events: make(chan *mvccpb.Event)}
	stream := s.replica.Watches().OpenInner(sink)
	defer stream.Close()
	defer stop(nil)
	stream.Handle(watching, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watched}})
	for inUse := time.Tick(s.tokenTTL / 4); ; {
		select {
		case <-inUse: // or a long wait would leave the call unable to take its turn, or to give it up
			s.credentialOf(call)
		case event := <-sink.events:
			if !visit(event) {
				return nil
			}
		case <-watching.Done():
			if wait.Sleep(ctx, readyPoll) && errors.Is(context.Cause(watching), rpctypes.ErrGRPCStopped) {
				return errWatchMoved
			}
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// An innerSink is a watch.Sink that hands events to a handler.
type innerSink struct {
	server *server
	call   *rpc.Stream
	ctx    context.Context
	stop   context.CancelCauseFunc
	events chan *mvccpb.Event
}

var errWatchCancelled = errors.New("the watch was cancelled")

func (s innerSink) Send(response *pb.WatchResponse, events [][]byte) error {
	if response.Canceled {
		s.stop(errWatchCancelled)
		return errWatchCancelled
	}
	return s.SendPart(events)
}

func (s innerSink) SendPart(events [][]byte) error {
	claim := s.call.Account().Claim()
	defer claim.Release()
	var decoded pb.WatchResponse
	if !claim.TryGrow(2*int64(watch.SizeOf(events))) || proto.Unmarshal(slices.Concat(events...), &decoded) != nil {
		s.stop(errWatchCancelled)
		return errWatchCancelled
	}
	for _, event := range decoded.Events {
		select {
		case s.events <- event:
		case <-s.ctx.Done():
			return errWatchCancelled
		}
	}
	return nil
}

func (s innerSink) Offer([]watch.Response) int                  { return 0 }
func (s innerSink) AwaitSent()                                  {}
func (s innerSink) Begin(*pb.WatchResponse, int) error          { return nil }
func (s innerSink) End(reason error)                            { s.stop(reason) }
func (s innerSink) LogsInAgain() bool                           { return false }
func (s innerSink) Resumes() bool                               { return false }
func (s innerSink) HearsEnd() bool                              { return true }
func (s innerSink) MayResume() bool                             { return false }
func (s innerSink) HearsRefusals() bool                         { return true }
func (s innerSink) HearsOnlyCompaction() bool                   { return false }
func (s innerSink) Credential() state.Credential                { return s.server.credentialOf(s.call) }
func (s innerSink) AccountIn(pool *memory.Pool) *memory.Account { return s.call.AccountIn(pool) }
