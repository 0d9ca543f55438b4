package replica

// What only replicas of the third release ask for, or have.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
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

// borrowPause follows when no member has a session to lend.
const borrowPause = 300 * time.Millisecond

// lenders are such members. Each keeps sessions open for the logins that come while
// a long command holds up the log, and only they put such a command into it.
type lenders struct{ replica *Replica }

// borrowToken is for a login whose password has been checked. It asks
// one member at a time, since each that answers gives up a session.
func (l lenders) borrowToken(ctx context.Context, claim, password string) (token string, found bool) {
	if l.replica.store.Version() >= compat.Fourth {
		return "", false
	}
	body, _ := json.Marshal(struct { // it always encodes
		Claim    string
		Password []byte
	}{claim, []byte(password)})
	if heldUp(l.replica.store) { // there may be no lender left
		defer l.replica.HoldsUpRenewals()()
	}
	for again := true; again; again = wait.Sleep(ctx, borrowPause) {
		for _, m := range l.replica.otherMembers() {
			if reply, err := l.replica.askMember(ctx, m, peer.CallDraw, body); err == nil && len(reply) > 0 {
				return string(reply), true
			}
		}
	}
	return "", false
}
