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

// overwriteAfter overwrites a large value and asks for it back, after other replies have taken some bytes.
func overwriteAfter(t *testing.T, taken int) error {
	n := newNode(t)
	n.do(put("key", strings.Repeat("v", 2*leastReplyBytes)))
	overwrite := put("key", "")
	overwrite.PrevKv = true
	b := n.Begin()
	result, err := Apply(b, b.Mark().Index+1, 1, n.command(Server, overwrite), true, &Effects{ReplyBytes: taken})
	n.check(err)
	b.Publish()
	return result.Err
}

// afterRepliesOf returns what is taken once no more replies of one size fit.
func afterRepliesOf(size int) (taken int) {
	for size <= replyLimit(taken) {
		taken += size
	}
	return taken
}

func TestAWritesReplyIsNotDroppedForAnothersThatCommitsWithIt(t *testing.T) {
	for size := replyRoom(); size >= 8*leastReplyBytes; size /= 3 {
		taken := afterRepliesOf(size)
		if err := overwriteAfter(t, taken); err != nil {
			t.Errorf("after replies of %d bytes: %v", size, err)
		}
		if taken > replyRoom()*5/4 {
			t.Errorf("replies of %d bytes took %d", size, taken)
		}
	}
}

func TestAWritesReplyIsNotDroppedInAFloodOfItsLike(t *testing.T) {
	knownbug.Fails(t, overwriteAfter(t, afterRepliesOf(2*leastReplyBytes)))
}
