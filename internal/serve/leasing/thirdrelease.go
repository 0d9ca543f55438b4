package leasing

// What only replicas of the third release ask for, or have.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// ServeIDs renews leases for such a replica that has no file yet, and so takes the cluster to be at version 1.
// It gets lease IDs of 8 bytes each, and one byte more if nobody has authorised them.
func (r *Renewals) ServeIDs(ctx context.Context, body []byte) ([]byte, error) {
	ids, warrant := make([]int64, len(body)/8), state.Authorised
	if size, err := binary.Decode(body, binary.BigEndian, ids); err != nil {
		return nil, err
	} else if size < len(body) {
		warrant = state.AuthOff
	}
	result, err := route.Ask(ctx, r.leader.Forwarder, route.Query[state.Result]{
		Here: func(ctx context.Context) (state.Result, error) {
			result := r.writes.Commit(ctx, state.Renew(warrant, ids))
			return result, result.Err
		},
		There: r.leader.Sending(peer.CallRenew, batch.PaceOf(ctx), body),
	})
	if err != nil && !errors.Is(result.Err, state.ErrAuthIsOn) {
		return nil, err
	}
	return result.AppendBinary(nil)
}

// BorrowToken is for a login whose password has been checked. Members of the third release keep sessions
// open for the logins that come while a long command holds up the log, and only they put such a command into it.
// It asks one member at a time, since each that answers gives up a session.
func (h *Holders) BorrowToken(ctx context.Context, claim, password string) (token string, found bool) {
	if h.store.Version() >= compat.Fourth {
		return "", false
	}
	body, _ := json.Marshal(struct { // it always encodes
		Claim    string
		Password []byte
	}{claim, []byte(password)})
	if heldUp(h.store) { // there may be no lender left
		defer h.Enter()()
	}
	for again := true; again; again = wait.Sleep(ctx, borrowPause) {
		for _, m := range h.peers.Others() {
			if reply, err := h.peers.Ask(ctx, m, peer.CallDraw, body); err == nil && len(reply) > 0 {
				return string(reply), true
			}
		}
	}
	return "", false
}
