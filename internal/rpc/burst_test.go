package rpc

import (
	"errors"
	"io"
	"testing"

	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"
)

func TestBurstArrivesWholeAndInOrder(t *testing.T) {
	for _, count := range []int{0, 1, 50_000} {
		client := start(t, setup{service: service{duplex: func(stream duplexStream) error {
			reply := &testpb.StreamingOutputCallResponse{Payload: &testpb.Payload{}}
			return StreamOf(stream.Context()).SendAll(0, func(yield func(proto.Message) bool) {
				for i := range count {
					if reply.Payload.Body = make([]byte, i%101); !yield(reply) {
						return
					}
				}
			})
		}}}).client()
		stream := must(client.FullDuplexCall(t.Context()))
		for i := range count {
			if got := len(must(stream.Recv()).GetPayload().GetBody()); got != i%101 {
				t.Fatalf("message %d has %d bytes", i, got)
			}
		}
		if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
			t.Errorf("after %d messages: %v", count, err)
		}
	}
}
