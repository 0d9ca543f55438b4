package state

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ResourceExhausted is the code of a write that had no effect, and may be sent again.
func TestAnAppliedWriteWithNoRoomForItsReplyDoesNotPassForARefusedOne(t *testing.T) {
	if code := status.Code(errReplyDropped); code != codes.Unavailable {
		t.Errorf("its code is %v", code)
	}
}
