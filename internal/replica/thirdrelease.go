package replica

// What only replicas of the third release ask for.

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
)

// serveIDs renews leases for such a replica that has no file yet, and so takes the cluster to be at version 1.
// It gets lease IDs of 8 bytes each, and one byte more if nobody has authorised them.
func (r renewals) serveIDs(ctx context.Context, body []byte) ([]byte, error) {
	ids, warrant := make([]int64, len(body)/8), state.Authorised
	if size, err := binary.Decode(body, binary.BigEndian, ids); err != nil {
		return nil, err
	} else if size < len(body) {
		warrant = state.AuthOff
	}
	result, err := route.Ask(ctx, r.courier, route.Query[state.Result]{
		Here: func(ctx context.Context) (state.Result, error) {
			result := r.writes.Commit(ctx, state.Renew(warrant, ids))
			return result, result.Err
		},
		There: r.sending(peer.CallRenew, batch.PaceOf(ctx), body),
	})
	if err != nil && !errors.Is(result.Err, state.ErrAuthIsOn) {
		return nil, err
	}
	return result.AppendBinary(nil)
}
