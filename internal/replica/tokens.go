package replica

import (
	"context"
	"encoding/json"
	"time"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/metric"
	"github.com/swapline/swapline/internal/serve/read"
	"github.com/swapline/swapline/internal/token"
)

// NewTokenKeeper returns a keeper that reports through this replica. The caller runs it.
func (r *Replica) NewTokenKeeper(ttl time.Duration) *token.Keeper {
	keeper := token.NewKeeper(token.Options{
		TTL: ttl, Pin: r.PinLocal, CaughtUp: r.reads.CaughtUp, Applying: r.health.Applying, Commit: r.writes.Commit, Wall: time.Now,
		Current: func() bool { return r.reads.Current(read.Linearizable) == nil },
		Member:  func() uint64 { return r.store.Identity().Member },
		Borrow:  r.borrowToken,
	})
	metric.In(r.config.Metrics).GaugeFunc("swapline_sessions_reserved", "Sessions that this replica keeps open for logins during a long write.",
		func() float64 { return float64(keeper.Reserved()) })
	r.tokens.Store(keeper)
	return keeper
}

// A checkedLogin is the body of peer.CallDraw. The reply is a token, or empty.
type checkedLogin struct {
	Claim    string
	Password []byte // JSON would alter a string that is not UTF-8
}

// borrowToken asks one member at a time, since each that answers gives up a session.
func (r *Replica) borrowToken(ctx context.Context, claim, password string) (string, bool) {
	body, _ := json.Marshal(checkedLogin{claim, []byte(password)}) // it always encodes
	for _, m := range r.otherMembers() {
		if reply, err := r.askMember(ctx, m, peer.CallDraw, body); err == nil && len(reply) > 0 {
			return string(reply), true
		}
	}
	return "", false
}

func (r *Replica) serveDraw(_ context.Context, body []byte) ([]byte, error) {
	var login checkedLogin
	keeper := r.tokens.Load()
	if err := json.Unmarshal(body, &login); err != nil || keeper == nil {
		return nil, err
	}
	drawn, _ := keeper.Lend(login.Claim, string(login.Password))
	return []byte(drawn), nil
}

// wakeTokenKeeper is called when this replica may have become a voter on the token clock.
func (r *Replica) wakeTokenKeeper() {
	if keeper := r.tokens.Load(); keeper != nil {
		keeper.Wake()
	}
}

// HoldsUpRenewals is called as a client starts to wait for what it needs in order to renew its leases.
// Leases age slowly if such waits are long.
func (r *Replica) HoldsUpRenewals() (ended func()) {
	if r.node == nil {
		return func() {}
	}
	return renewals{r}.watchLateness()
}
