package rpc

import (
	"errors"
	"io"
	"testing"

	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func (f *fixture) local(method string) LocalCall {
	call := must(f.Call(&Caller{Account: f.opts.Memory.NewAccount()}, method))
	f.t.Cleanup(call.Close)
	return call
}

func free(int) error { return nil }

func TestLocalCallStreamsInOrder(t *testing.T) {
	call := newFixture(t, setup{}).local(duplexPath)
	sizes := []int32{1, 0, 1 << 20, 7, 70_000}
	go func() {
		for _, size := range sizes {
			_ = call.Send(streamAsking(size))
		}
		call.CloseSend()
	}()
	for _, size := range sizes {
		var reply testpb.StreamingOutputCallResponse
		if err := proto.Unmarshal(must(call.Receive(free)), &reply); err != nil || len(reply.Payload.Body) != int(size) {
			t.Fatalf("got %d bytes and %v, want %d", len(reply.Payload.GetBody()), err, size)
		}
	}
	if _, err := call.Receive(free); !errors.Is(err, io.EOF) {
		t.Errorf("the call ended with %v", err)
	}
}

func TestLocalCallIsCheckedAndCharged(t *testing.T) {
	f := newFixture(t, setup{Options: Options{Check: func(s *Stream) error {
		if s.Method() == duplexPath {
			return status.Error(codes.PermissionDenied, "no")
		}
		return nil
	}}})
	_, err := f.local(duplexPath).Receive(free)
	wantCode(t, err, codes.PermissionDenied)

	unread := f.local(unaryPath)
	wantCode(t, unread.Send(asking(1<<20)), codes.OK)
	waittest.Until(t, "the reply to be charged", func() bool { return f.opts.Memory.Used() >= 1<<20 })
	unread.Close()
	waittest.Until(t, "it to be given back", f.idle)

	f.Drain()
	_, err = f.Call(&Caller{}, unaryPath)
	wantCode(t, err, codes.Unavailable)
}
