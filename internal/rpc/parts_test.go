package rpc

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/protobuf/proto"
)

// inParts answers with a payload of the size asked for, less the last missing bytes of its message.
func inParts(missing int) service {
	return service{unary: func(ctx context.Context, request *testpb.SimpleRequest) (_ *testpb.SimpleResponse, err error) {
		message := must(proto.Marshal(&testpb.SimpleResponse{Payload: carrying(int(request.ResponseSize)).Payload}))
		call := StreamOf(ctx)
		err = call.BeginMessage(len(message), message[:3])
		for part := range slices.Chunk(message[3:len(message)-missing], 100<<10) {
			err = errors.Join(err, call.Claim().Await(ctx, int64(len(part))), call.SendPart(part))
		}
		call.End(err)
		return nil, err
	}}
}

func TestMessageInPartsArrivesWhole(t *testing.T) {
	client := start(t, setup{service: inParts(0)}).client()
	for _, size := range []int{10, 3 << 20} {
		if got := len(must(client.UnaryCall(t.Context(), asking(size))).Payload.Body); got != size {
			t.Errorf("got %d bytes, want %d", got, size)
		}
	}
}

func TestMessageThatIsCutShortMayBeAskedForAgain(t *testing.T) {
	_, err := start(t, setup{service: inParts(1)}).client().UnaryCall(t.Context(), asking(1<<20))
	wantCode(t, err, codes.Unavailable)
}
