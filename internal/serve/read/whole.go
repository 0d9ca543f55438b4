package read

// A sorted range or a transaction's reply is built whole, so a helper sends it in one
// message. The asker charges its client first, and says how much it has room for.

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/memory"
)

const (
	// usualReplyBytes is the room that is offered first. A larger reply is built twice.
	usualReplyBytes = 256 << 10
	// replyCopies counts a helper's reply as it arrives, decoded, and encoded again.
	replyCopies = 3
	// needsRoom is the code of a helper's error whose message is the size of its reply.
	needsRoom = codes.OutOfRange
)

var errNoRoom = rpctypes.ErrGRPCRequestTooManyRequests

// callWithin makes a CallRead whose reply is charged to a claim before it is sent, or else fails with errNoRoom.
func (r *Reader) callWithin(ctx context.Context, helper peer.Address, claim *memory.Claim, body []byte) ([]byte, error) {
	room := int64(usualReplyBytes)
	if !reserve(claim, room) {
		room = memory.Allowance / replyCopies
	}
	for {
		reply, err := r.network.Call(ctx, helper, peer.CallReadWithin, append(binary.BigEndian.AppendUint64(nil, uint64(room)), body...))
		if errors.Is(err, peer.ErrNotSent) { // a helper of the first release sends whatever it has
			if reply, err = r.network.Call(ctx, helper, peer.CallRead, body); !reserve(claim, int64(len(reply))) {
				return nil, errNoRoom
			}
		}
		if status.Code(err) != needsRoom {
			return reply, err
		}
		size, _ := strconv.ParseInt(status.Convert(err).Message(), 10, 64)
		// The extra eighth allows for writes between the two tries.
		if room = max(room, size) + max(room, size)/8; !reserve(claim, room) {
			return nil, errNoRoom
		}
	}
}

func reserve(claim *memory.Claim, replyBytes int64) bool {
	return replyCopies*replyBytes <= memory.Allowance || claim.TryGrow(replyCopies*replyBytes)
}
