package rpc

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestAStreamsRequestIsChargedUntilItAsksForTheNext(t *testing.T) {
	const poolBytes, requestBytes = 8 << 20, 1 << 20
	pool, goOn := memory.NewPool(poolBytes), make(chan struct{})
	f := start(t, setup{Options: Options{Memory: pool}, service: service{duplex: func(stream duplexStream) error {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(new(testpb.StreamingOutputCallResponse)); err != nil {
			return err
		}
		select {
		case <-goOn:
		case <-stream.Context().Done():
		}
		_, err := stream.Recv()
		return err
	}}})
	client := f.client()
	var err error
	for held := 0; err == nil && held <= poolBytes; held += requestBytes {
		stream := must(client.FullDuplexCall(t.Context()))
		_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: carrying(requestBytes).Payload}) // Recv has the reason
		_, err = stream.Recv()
	}
	wantCode(t, err, codes.Unavailable)
	close(goOn)
	waittest.Until(t, "the requests to be given back", func() bool { return pool.Used() < requestBytes })
}

func TestAReplyDoesNotWaitForWhatItsOwnRequestHolds(t *testing.T) {
	const poolBytes, requestBytes = 5 << 20, 1 << 20
	f := start(t, setup{Options: Options{Memory: memory.NewPool(poolBytes)}, service: service{
		unary: func(ctx context.Context, r *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			return &testpb.SimpleResponse{Payload: r.Payload}, StreamOf(ctx).Claim().Await(ctx, requestBytes)
		},
	}})
	client := f.client()
	for range 3 {
		_, err := client.UnaryCall(t.Context(), carrying(requestBytes))
		wantCode(t, err, codes.OK)
		waittest.Until(t, "the call's memory to be given back", func() bool { return f.opts.Memory.Used() < requestBytes/4 })
	}
}

// etcd's Go client gives up all of a stream's watches on any other code.
func TestAStreamWithNoRoomToDecodeARequestEndsAsUnavailable(t *testing.T) {
	f := start(t, setup{Options: Options{Memory: memory.NewPool(8 << 20)}, service: service{duplex: func(stream duplexStream) error {
		_, err := stream.Recv()
		return err
	}}})
	stream := must(f.client().FullDuplexCall(t.Context()))
	_ = stream.Send(&testpb.StreamingOutputCallRequest{ResponseParameters: make([]*testpb.ResponseParameters, 100_000)}) // Recv has the reason
	_, err := stream.Recv()
	wantCode(t, err, codes.Unavailable)
}

// Promises: trouble-3.
func TestACallOnAConnectionThatHasSpentItsShareIsRefusedWithAStatus(t *testing.T) {
	wantCode(t, callAfterTheShareIsSpent(t, func(s *Server) { s.Writes(unaryPath) }), codes.ResourceExhausted)
}

func TestAReadOnAConnectionThatHasSpentItsShareCanBeRepeated(t *testing.T) {
	wantCode(t, callAfterTheShareIsSpent(t, nil), codes.Unavailable)
}

func callAfterTheShareIsSpent(t *testing.T, prepare func(*Server)) error {
	const poolBytes = 8 << 20
	spent := make(chan struct{})
	f := start(t, setup{prepare: prepare, Options: Options{Memory: memory.NewPool(poolBytes)}, service: service{
		unary: func(ctx context.Context, _ *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
			account := StreamOf(ctx).Claim().Account()
			account.Add(poolBytes)
			defer account.Add(-poolBytes)
			close(spent)
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}})
	client := f.client()
	go func() { _, _ = client.UnaryCall(t.Context(), asking(0)) }()
	<-spent
	_, err := client.UnaryCall(t.Context(), asking(0))
	return err
}
