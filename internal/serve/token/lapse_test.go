package token

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// oldLogin returns a token with a proof as short as those of releases 3 and 4.
func (c *trio) oldLogin(k *Keeper, number int) state.Credential {
	token, err := k.open(c.t.Context(), c.claim, auth.ProofBy(fmt.Append(nil, number), c.claim, "secret"))
	if err != nil {
		c.t.Fatal(err)
	}
	return state.Credential{Token: token}
}

// Promises: access-5.
func TestTokensOfReleases3And4EndDespiteUseButNotAllAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ttl, fleet = time.Minute, 200
		c := newTrio(t, ttl)
		k, _ := c.run(1, new(atomic.Int64))
		c.run(2, new(atomic.Int64))
		recent := c.login(k)
		var live []state.Credential
		for i := range fleet {
			live = append(live, c.oldLogin(k, i))
		}
		for range 25 {
			time.Sleep(ttl / 10)
			before, view := len(live), c.Pin()
			live = slices.DeleteFunc(live, func(token state.Credential) bool {
				k.Use(token)
				return state.MayRead(view, token, []byte("key"), nil) != nil
			})
			view.Release()
			if ended := before - len(live); ended > fleet/3 {
				t.Errorf("%d of %d tokens ended within a tenth of their TTL", ended, fleet)
			}
			k.Use(recent)
		}
		if len(live) > 0 {
			t.Errorf("%d old tokens are still valid", len(live))
		}
		c.expectValid("a token of release 5", recent, true)
	})
}

// Promises: access-5.
func TestAnOpenWatchKeepsNoTokenOfReleases3And4Alive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ttl = time.Minute
		c := newTrio(t, ttl)
		k, _ := c.run(1, new(atomic.Int64))
		old, recent := c.oldLogin(k, 0), c.login(k)
		c.watched = func() []string { return []string{old.Token, recent.Token} }
		c.run(2, new(atomic.Int64))

		time.Sleep(ttl * 5 / 2)
		c.expectValid("a token of release 4", old, false)
		c.expectValid("a token of release 5", recent, true)
	})
}
