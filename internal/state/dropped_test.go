package state

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/memory"
)

// ResourceExhausted is the code of a write that had no effect, and may be sent again.
func TestAnAppliedWriteWithNoRoomForItsReplyDoesNotPassForARefusedOne(t *testing.T) {
	if code := status.Code(errReplyDropped); code != codes.Unavailable {
		t.Errorf("its code is %v", code)
	}
}

const overwrittenBytes = 128 << 10

// overwrite overwrites a large value many times in one batch, and asks for it back each time.
func (n *node) overwrite(times int) (unfinished []Result) {
	n.do(put("key", strings.Repeat("v", overwrittenBytes)))
	cmd := n.command(Server, &pb.PutRequest{Key: []byte("key"), IgnoreValue: true, PrevKv: true})
	b, fx := n.Begin(), new(Effects)
	for range times {
		result, err := Apply(b, b.Mark().Index+1, 1, cmd, true, fx)
		n.check(err)
		unfinished = append(unfinished, result)
	}
	b.Publish()
	view := n.Pin()
	defer view.Release()
	n.handover.Published(view, fx, unfinished)
	return unfinished
}

// The replies together are many times the pool, and their values are compacted before the first is read.
func TestAWritesReplyIsNotDroppedInAFloodOfItsLike(t *testing.T) {
	n, pool := newNode(t), memory.NewPool(2<<20)
	results := n.overwrite(200)
	n.do(compact(n.do(del("key", ""), put("other", "")).Revision))
	n.awaitSweep()
	for i, result := range results {
		claim := pool.NewAccount().Claim()
		result = result.Finish(memory.WithClaim(t.Context(), &claim))
		n.check(result.Err)
		previous := result.Reply.(*pb.PutResponse).PrevKv
		if previous.Version != int64(i+1) || len(previous.Value) != overwrittenBytes || claim.Bytes() < overwrittenBytes {
			t.Errorf("reply %d has version %d and %d bytes, and claims %d", i, previous.Version, len(previous.Value), claim.Bytes())
		}
		claim.Release()
	}
}

func TestReplyThatNeverFindsRoomSaysThatItsWriteWasApplied(t *testing.T) {
	n, pool := newNode(t), memory.NewPool(overwrittenBytes)
	hog, claim := pool.NewAccount().Claim(), pool.NewAccount().Claim()
	same(t, "the pool is taken", hog.TryGrow(overwrittenBytes), true)
	ctx, cancel := context.WithTimeout(memory.WithClaim(t.Context(), &claim), 10*time.Millisecond)
	defer cancel()
	result := n.overwrite(1)[0].Finish(ctx)
	wantError(t, result.Err, errReplyDropped)
	same(t, "the key's revision", n.get(keys("key", "")).Kvs[0].ModRevision, result.Revision)
}
