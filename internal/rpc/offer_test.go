package rpc

import (
	"testing"

	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"
)

func TestOffersStopAtAClientThatDoesNotReadAndLoseNothing(t *testing.T) {
	const most = 1 << 20 // messages, of which no window or socket holds nearly as many
	numbered := func(i int) *testpb.StreamingOutputCallResponse {
		return &testpb.StreamingOutputCallResponse{Payload: carrying(500 + i%500).Payload}
	}
	offered := make(chan int, 1)
	client := start(t, setup{service: service{duplex: func(stream duplexStream) error {
		call, sent := StreamOf(stream.Context()), 0
		for more := true; more && sent < most; {
			offer := call.Offer()
			for i := sent; ; i++ {
				if message := must(proto.Marshal(numbered(i))); !offer.Add(message[:3], [][]byte{message[3:100], message[100:]}) {
					break
				}
			}
			n := offer.Send()
			more, sent = n > 0, sent+n
		}
		offered <- sent
		return stream.Send(numbered(sent))
	}}}).client()
	stream := must(client.FullDuplexCall(t.Context()))
	sent := <-offered
	if sent == 0 || sent >= most {
		t.Fatalf("%d messages were taken", sent)
	}
	for i := range sent + 1 {
		if got := must(stream.Recv()); !proto.Equal(got, numbered(i)) {
			t.Fatalf("message %d has %d bytes", i, len(got.Payload.Body))
		}
	}
}
