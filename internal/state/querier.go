package state

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/storage/backend"
)

// MemoryPatience is how long a large read waits for memory before its first byte.
// It leaves some of a client's usual 5 s for trying elsewhere.
const MemoryPatience = 3 * time.Second

var errReplyWouldNotFit = status.Error(codes.ResourceExhausted,
	"swapline: this reply would take more memory than the replica has; set a limit, or list in key order outside a transaction")

// A Querier answers the reads of one replica's clients. Its zero value is ready for use.
type Querier struct {
	lists listMemory // spares paged lists most of their counting
}

// outgrown is the error of a reply that needs more bytes than its claim could get at once.
type outgrown int64

func (outgrown) Error() string { return "the reply has outgrown its claim" }

var errNoRoom = errors.New("no room for the reply")

// Query is [Query], with the reply charged to the claim of ctx as it is built. A
// read that finds too little room drops what it has, waits for twice as much and begins again.
func (qr *Querier) Query(ctx context.Context, r backend.Reader, c Credential, req proto.Message) (proto.Message, error) {
	reply, err := qr.QueryBy(ctx, time.Now().Add(MemoryPatience), errNoRoom, r, c, req)
	if errors.Is(err, errNoRoom) {
		return nil, refusal.TooMany(refusal.Memory)
	}
	return reply, err
}

// QueryBy is Query for a read that waits for room until a deadline, and then gets refusal.
func (qr *Querier) QueryBy(ctx context.Context, deadline time.Time, refusal error, r backend.Reader, c Credential, req proto.Message) (proto.Message, error) {
	for {
		reply, err := runQuery(ctx, r, c, req, &qr.lists)
		wanted, short := errors.AsType[outgrown](err)
		if !short {
			return reply, err
		}
		patient, cancel := context.WithDeadline(ctx, deadline)
		err = memory.ClaimOf(ctx).Await(patient, 2*int64(wanted))
		if cancel(); err != nil {
			return nil, refusal
		}
	}
}

// hold accounts for a read that is about to hold that many bytes.
func (q *query) hold(bytes int) error {
	if bytes > cmp.Or(q.mostBytes, maxReplyBytes) {
		return errReplyTooLarge
	}
	encoded := 2 * int64(bytes) // the reply is held twice while it is encoded
	switch {
	case q.claim == nil, encoded <= max(q.claim.Bytes(), memory.Allowance):
		return nil
	case encoded > memory.LargestClaim():
		return errReplyWouldNotFit
	case !q.claim.TryGrow(encoded + encoded/8):
		return outgrown(encoded)
	}
	return nil
}
