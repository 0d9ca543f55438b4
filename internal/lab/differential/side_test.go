//go:build external

package differential

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/swapline/swapline/internal/clientwire"
)

const callTimeout = 30 * time.Second

// A side is one of the two stores.
type side struct {
	conn   *grpc.ClientConn
	tokens map[string]string // by user
	// id, if set, is the last write's. Each write is then sent twice.
	id *clientwire.ID
}

// An outcome is what a client saw, less what may differ between two right answers.
type outcome struct {
	Reply proto.Message
	Error string
}

func (s *side) as(ctx context.Context, user string) context.Context {
	if token, ok := s.tokens[user]; ok {
		return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	return ctx
}

// methodFor finds the method that takes a request. A range has two.
func methodFor(request proto.Message, streamed bool) (found protoreflect.MethodDescriptor) {
	input := request.ProtoReflect().Descriptor()
	services := input.ParentFile().Services()
	for i := range services.Len() {
		for methods, j := services.Get(i).Methods(), 0; j < methods.Len(); j++ {
			if m := methods.Get(j); m.Input() == input && (found == nil || m.IsStreamingServer() == streamed) {
				found = m
			}
		}
	}
	return found
}

func (s *side) call(ctx context.Context, user string, request proto.Message, streamed bool) outcome {
	if repeatable := s.withNextID(request); repeatable != nil {
		request = repeatable
		s.send(ctx, user, request, streamed)
	}
	return s.send(ctx, user, request, streamed)
}

// send sends one request and merges the replies, of which only RangeStream has several.
func (s *side) send(ctx context.Context, user string, request proto.Message, streamed bool) outcome {
	ctx, cancel := context.WithTimeout(s.as(ctx, user), callTimeout)
	defer cancel()
	method := methodFor(request, streamed)
	replyType, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	if err != nil {
		return failure(err)
	}
	path := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	stream, err := s.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, path)
	if err != nil {
		return failure(err)
	}
	_ = stream.SendMsg(request) // RecvMsg reports why
	merged := replyType.New().Interface()
	for {
		reply := replyType.New().Interface()
		if err := stream.RecvMsg(reply); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return failure(err)
		}
		proto.Merge(merged, reply)
	}
	if login, ok := merged.(*pb.AuthenticateResponse); ok {
		s.tokens[request.(*pb.AuthenticateRequest).Name] = login.Token
	}
	return outcome{Reply: normalized(merged)}
}

func failure(err error) outcome {
	return outcome{Error: fmt.Sprintf("%s: %s", status.Code(err), status.Convert(err).Message())}
}

// normalized clears what is particular to one cluster, or unspecified.
func normalized(reply proto.Message) proto.Message {
	switch r := reply.(type) {
	case *pb.StatusResponse, *pb.MemberListResponse, *pb.HashResponse, *pb.DefragmentResponse:
		proto.Reset(r)
	case *pb.RangeStreamResponse:
		normalized(r.RangeResponse)
	case *pb.AuthenticateResponse:
		r.Token = ""
	case *pb.HashKVResponse:
		r.Hash = 0
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(r.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(r.Keys, bytes.Compare)
		if r.TTL > 0 && r.TTL <= r.GrantedTTL {
			r.TTL = r.GrantedTTL
		}
	}
	if r, ok := reply.(interface{ GetHeader() *pb.ResponseHeader }); ok && r.GetHeader() != nil {
		header := r.GetHeader()
		header.ClusterId, header.MemberId, header.RaftTerm = min(header.ClusterId, 1), min(header.MemberId, 1), min(header.RaftTerm, 1)
	}
	return reply
}

// A watch has a stream to itself, so that requested progress speaks of it alone.
type watch struct {
	stream    pb.Watch_WatchClient
	responses chan *pb.WatchResponse // closed when the stream ends
	close     context.CancelFunc
}

func (s *side) watch(ctx context.Context, user string, request *pb.WatchCreateRequest) (*watch, outcome) {
	ctx, cancel := context.WithCancel(s.as(ctx, user))
	w := &watch{responses: make(chan *pb.WatchResponse, 1000), close: cancel}
	var err error
	if w.stream, err = pb.NewWatchClient(s.conn).Watch(ctx); err != nil {
		return w, failure(err)
	}
	_ = w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}) // Recv reports why
	created, err := w.stream.Recv()
	if err != nil {
		return w, failure(err)
	}
	go func() {
		defer close(w.responses)
		for response, err := w.stream.Recv(); err == nil; response, err = w.stream.Recv() {
			w.responses <- response
		}
	}()
	return w, outcome{Reply: normalized(created)}
}

// readThrough merges what the watch delivers up to a revision, or up to its cancellation.
func (w *watch) readThrough(revision int64) outcome {
	var events []*mvccpb.Event
	deadline := time.After(callTimeout)
	for {
		_ = w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		select {
		case response, open := <-w.responses:
			if !open {
				return outcome{Error: "the stream ended"}
			}
			events = append(events, response.Events...)
			if response.Canceled || response.WatchId == -1 && response.Header.Revision >= revision {
				response.Header, response.Events = nil, events
				return outcome{Reply: response}
			}
		case <-time.After(20 * time.Millisecond):
		case <-deadline:
			return outcome{Error: "no progress"}
		}
	}
}
