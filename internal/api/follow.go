package api

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// follow watches on behalf of the call that ctx belongs to, until visit returns false. It also returns
// nil if the watch is lost, as to a compaction: the caller reads again, which reports any lasting cause.
func (s *server) follow(ctx context.Context, watched *pb.WatchCreateRequest, visit func(*mvccpb.Event) bool) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	sink := innerSink{server: s, call: rpc.StreamOf(ctx), ctx: watching, stop: stop, events: make(chan *mvccpb.Event)}
	sink.empty = sink.call.Claim().Move()
	sink.empty.Release() // what the caller read before is done with
	stream := s.replica.Watches().Open(sink)
	defer stream.Close()
	stream.Handle(watching, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watched}})
	for {
		select {
		case event := <-sink.events:
			if !visit(event) {
				return nil
			}
		case <-watching.Done():
			wait.Sleep(ctx, readyPoll)
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// An innerSink is a watch.Sink that hands events to a handler.
type innerSink struct {
	server *server
	call   *rpc.Stream
	ctx    context.Context
	stop   context.CancelFunc
	events chan *mvccpb.Event
	empty  memory.Claim // on the account of the call's connection
}

var errWatchCancelled = errors.New("the watch was cancelled")

func (s innerSink) Send(response *pb.WatchResponse, events [][]byte) error {
	size, claim := 0, s.empty
	defer claim.Release()
	for _, run := range events {
		size += len(run)
	}
	var decoded pb.WatchResponse
	if response.Canceled || !claim.TryGrow(2*int64(size)) || proto.Unmarshal(slices.Concat(events...), &decoded) != nil {
		s.stop()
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

func (s innerSink) SendInParts(response *pb.WatchResponse, _ int, write func(func([][]byte) error) error) error {
	return write(func(events [][]byte) error { return s.Send(response, events) })
}

func (s innerSink) End(error)                    { s.stop() }
func (s innerSink) Connected() time.Time         { return time.Time{} }
func (s innerSink) Resumes() bool                { return false }
func (s innerSink) Refused(_, _ []byte, _ error) {}
func (s innerSink) HearsRefusals() bool          { return true }
func (s innerSink) Credential() state.Credential { return s.server.credentialOf(s.call) }
