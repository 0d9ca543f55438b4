package rpc

import (
	"slices"
	"testing"
	"time"

	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"
)

func TestMessageWithSlackLeavesWithTheNextWriteOrInTime(t *testing.T) {
	for name, c := range map[string]struct {
		slack       time.Duration
		calls, ends bool
	}{"a reply": {time.Hour, true, false}, "its stream's end": {time.Hour, false, true}, "nothing": {300 * time.Millisecond, false, false}} {
		held := make(chan bool, 1)
		client := start(t, setup{service: service{duplex: func(stream duplexStream) error {
			call := StreamOf(stream.Context())
			for range 2 {
				if err := call.SendAll(c.slack, slices.Values([]proto.Message{&testpb.StreamingOutputCallResponse{}})); err != nil {
					return err
				}
			}
			call.conn.mu.Lock()
			held <- call.conn.ride.limit != nil
			if call.conn.mu.Unlock(); !c.ends {
				<-stream.Context().Done()
			}
			return nil
		}}}).client()
		must(client.UnaryCall(t.Context(), asking(1)))
		stream := must(client.FullDuplexCall(t.Context()))
		if !<-held && c.slack == time.Hour {
			t.Errorf("before %s, the messages did not wait", name)
		}
		if c.calls {
			must(client.UnaryCall(t.Context(), asking(1)))
		}
		must(stream.Recv())
		must(stream.Recv())
	}
}
