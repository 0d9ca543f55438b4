package state

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// ResourceExhausted is the code of a write that had no effect, and may be sent again.
func TestAnAppliedWriteWithNoRoomForItsReplyDoesNotPassForARefusedOne(t *testing.T) {
	if code := status.Code(errReplyDropped); code != codes.Unavailable {
		t.Errorf("its code is %v", code)
	}
}

func TestAWritesReplyIsNotDroppedForAnothersThatCommitsWithIt(t *testing.T) {
	n := newNode(t)
	n.do(put("key", strings.Repeat("v", 2*leastReplyBytes)))
	overwrite := put("key", "")
	overwrite.PrevKv = true
	b := n.Begin()
	result, err := Apply(b, b.Mark().Index+1, 1, n.command(Server, overwrite), true, &Effects{ReplyBytes: replyRoom()})
	n.check(err)
	b.Publish()
	knownbug.Fails(t, result.Err)
}
