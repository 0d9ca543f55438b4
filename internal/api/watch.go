package api

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/api/clients"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/token"
	"github.com/swapline/swapline/internal/serve/watch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

const (
	// copiedEvents is the most bytes of shared events that a stream copies into a message of its own.
	copiedEvents = 16 << 10
	// eventsPart is the most that it hands to its connection at a time.
	eventsPart = 64 << 10
	// watchHeadBytes holds a response's header and its watch ID, which is field watchIDField.
	watchHeadBytes, watchIDField = 64, 2
	// unreachedRevision leaves room for the 1 that etcd's grpc-proxy adds.
	unreachedRevision = math.MaxInt64 - 1
)

var errHugeRevision = status.Error(codes.ResourceExhausted, "swapline: one revision has over 2 GiB of events; watch with fragments allowed")

type watchService struct {
	pb.UnimplementedWatchServer
	*server
}

func (s watchService) Watch(stream pb.Watch_WatchServer) error {
	call := rpc.StreamOf(stream.Context())
	sink, hub := watchSink{call, s.server, new(atomic.Bool)}, s.replica.Watches()
	if waitsForStart(call) && !s.mayWatch(call) {
		if err := s.streams.serve(stream.Context(), func() error { return s.awaitReady(stream.Context(), call) }); err != nil {
			return err
		}
	}
	watches := hub.Open(sink)
	s.moveAtVersion7(stream.Context(), call, watches)
	defer s.streams.noteWatches(call, watches)
	return s.streams.park(call, func() error {
		request, err := stream.Recv()
		if err == nil {
			if create := request.GetCreateRequest(); create != nil && !clients.LikeProxy(call, create) {
				sink.direct.Store(true)
			}
			watches.Handle(stream.Context(), request)
		}
		if errors.Is(err, io.EOF) {
			watches.EndRequests() // the client may still be listening
			return nil
		}
		return err
	}, watches.Close)
}

// waitsForStart picks the watches that a starting replica keeps waiting, as etcd would. Their clients give up if they are refused.
func waitsForStart(call *rpc.Stream) bool {
	return call.Method() == pb.Watch_Watch_FullMethodName && !clients.Of(call).ReopensWatches
}

func (s *server) mayWatch(call *rpc.Stream) bool {
	return !s.tokens.Unsure(tokenOf(call)) && s.replica.Watches().Ready() && !s.replica.Self().Outdated()
}

func (s *server) awaitReady(ctx context.Context, call *rpc.Stream) error {
	var err error
	decided := retry(ctx, untilReady, func() bool {
		if s.mayWatch(call) {
			return true
		}
		if s.replica.Verdict().ForCall(health.Data) == health.Redirect {
			err = refusal.ErrDisputed
		}
		return err != nil
	})
	if !decided {
		return status.FromContextError(ctx.Err()).Err()
	}
	return err
}

type watchSink struct {
	call   *rpc.Stream
	server *server
	direct *atomic.Bool // some create has shown that the client is not etcd's grpc-proxy
}

// sign completes a header. The proxy keeps a watch that has ended until all its clients cancel it, which Node's never does.
// Meanwhile it merges into it each new watch of those keys that has reached its last header, so none may ever reach that.
func (s watchSink) sign(response *pb.WatchResponse) {
	if response.CompactRevision == 0 || !s.HearsOnlyCompaction() {
		s.server.sign(response.Header)
		return
	}
	response.Header = s.server.header(0) // reads would wait for a revision that is signed
	response.Header.Revision = unreachedRevision
}

// Offer encodes a header once for all the responses in a row that share it.
func (s watchSink) Offer(responses []watch.Response) (sent int) {
	offer := s.call.Offer()
	var signed *pb.WatchResponse
	var header []byte
	var err error
	for _, r := range responses {
		head := header
		switch {
		case r.Control != nil:
			s.sign(r.Control)
			head, err = proto.Marshal(r.Control)
		case signed == nil || signed.Header.Revision != r.Revision:
			signed = &pb.WatchResponse{Header: s.server.header(r.Revision)}
			header, err = proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, watchHeadBytes), signed)
			head = header
		}
		if r.WatchID != 0 {
			head = protowire.AppendVarint(protowire.AppendTag(head, watchIDField, protowire.VarintType), uint64(r.WatchID))
		}
		if err != nil || !offer.Add(head, r.Events) {
			break
		}
	}
	return offer.Send()
}

func (s watchSink) AwaitSent() { s.call.AwaitSent() }

func (s watchSink) Send(response *pb.WatchResponse, events [][]byte) error {
	if size := watch.SizeOf(events); size > s.copyRoom() {
		if err := s.Begin(response, size); err != nil {
			return err
		}
		return s.SendPart(events)
	}
	s.sign(response)
	if len(events) == 1 {
		response.ProtoReflect().SetUnknown(events[0]) // which is marshalled as it is
	} else {
		response.ProtoReflect().SetUnknown(slices.Concat(events...))
	}
	return s.call.SendMsg(response)
}

func (s watchSink) copyRoom() int { return min(copiedEvents, s.call.CopyRoom()) }

func (s watchSink) Begin(response *pb.WatchResponse, size int) error {
	s.server.sign(response.Header)
	head, err := proto.Marshal(response)
	if err != nil {
		return err
	}
	if len(head)+size > math.MaxInt32 {
		return errHugeRevision
	}
	return s.call.BeginMessage(len(head)+size, head)
}

// SendPart lends long runs to the connection, and gathers short ones so that they share a write.
func (s watchSink) SendPart(events [][]byte) error {
	var gathered []byte
	for len(events) > 0 {
		part, n, room, send := events[0], 1, s.copyRoom(), s.call.SendSharedPart
		for bytes := len(part); n < len(events) && bytes+len(events[n]) <= room; n++ {
			bytes += len(events[n])
		}
		if n > 1 {
			gathered = gathered[:0]
			for _, run := range events[:n] {
				gathered = append(gathered, run...)
			}
			part, send = gathered, s.call.SendPart
		}
		for piece := range slices.Chunk(part, eventsPart) {
			if err := send(piece); err != nil {
				return err
			}
		}
		events = events[n:]
	}
	return nil
}

func (s watchSink) End(err error) {
	if errors.Is(err, io.EOF) {
		s.call.End(nil)
		return
	}
	s.call.End(refusal.AsStatus(err))
}

func (s watchSink) Resumes() bool { return clients.Of(s.call).ReopensWatches }

func (s watchSink) MayResume() bool { return clients.MayBeGo(s.call) }

func (s watchSink) LogsInAgain() bool {
	return s.Resumes() && !token.IsForeign(auth.Present(tokenOf(s.call), "").Token)
}

func (s watchSink) HearsEnd() bool { return !clients.Of(s.call).MissesStreamsEnd }

func (s watchSink) HearsRefusals() bool { return !clients.Of(s.call).MissesRefusedWatches }

func (s watchSink) HearsOnlyCompaction() bool { return !s.direct.Load() }

func (s watchSink) AccountIn(pool *memory.Pool) *memory.Account { return s.call.AccountIn(pool) }

func (s watchSink) Credential() state.Credential { return s.server.credentialOf(s.call) }
