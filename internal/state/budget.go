package state

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// smallReplyBytes is what a read may gather without waiting for a turn. It is
	// more than any one key and value, so a one-key read never waits.
	smallReplyBytes = 4 << 20
	// unsentBytes is the room for large replies that are on their way to clients.
	unsentBytes = 128 << 20
	// sendTime is how long a reply counts as unsent. After that it is the
	// transport's to shed, so that a client that stops reading holds nobody up.
	sendTime = 10 * time.Second
)

// A Budget bounds the memory of large reads, however many arrive at once. They
// take turns, and a turn passes on when its reply has been sent or fits in the
// room for unsent ones. So memory stays under unsentBytes, plus one reply for
// each turn, plus smallReplyBytes for each read that waits.
type Budget struct {
	turns  *semaphore.Weighted
	unsent *semaphore.Weighted
	lists  listMemory // spares paged lists most of their counting
}

// NewBudget returns a budget that also leaves most cores to other requests.
func NewBudget() *Budget {
	return newBudget(max(2, cores.Most()/4), memory.Budget(unsentBytes))
}

func newBudget(turns int, unsent int64) *Budget {
	return &Budget{turns: semaphore.NewWeighted(int64(turns)), unsent: semaphore.NewWeighted(unsent)}
}

// Query is [Query] within the budget. ctx should end once the reply has been sent.
func (b *Budget) Query(ctx context.Context, r backend.Reader, c Credential, req proto.Message) (proto.Message, error) {
	return runQuery(ctx, r, c, req, b)
}

// hold accounts for a read that is about to hold that many bytes.
func (q *query) hold(bytes int) error {
	if bytes > cmp.Or(q.replyLimit, maxReplyBytes) {
		return errReplyTooLarge
	}
	if bytes <= smallReplyBytes || q.budget == nil || q.hasTurn {
		return nil
	}
	err := q.budget.turns.Acquire(q.ctx, 1)
	q.hasTurn = err == nil
	return status.FromContextError(err).Err()
}

// handOver ends a turn, at once or when the reply has gone.
func (b *Budget) handOver(ctx context.Context, replyBytes int64) {
	release := func() { b.turns.Release(1) }
	if b.unsent.TryAcquire(replyBytes) {
		release()
		release = func() { b.unsent.Release(replyBytes) }
	}
	sending, stop := context.WithTimeout(ctx, sendTime)
	context.AfterFunc(sending, func() {
		stop()
		release()
	})
}
