package token

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

func (c *trio) runWithReserve() (_ *Keeper, stop func()) {
	k, stop := c.run(1, new(atomic.Int64))
	c.soon("the reserve is full", func() bool { return k.Reserved() == ReserveSize })
	return k, stop
}

func (c *trio) loginBehindWrite(k *Keeper) state.Credential {
	c.held.Store(true)
	defer c.held.Store(false)
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	token, err := k.Issue(ctx, c.claim, "secret")
	if err != nil {
		c.t.Fatal(err)
	}
	return state.Credential{Token: token}
}

func TestTokenFromTheReserveLivesAndEndsAsAnyOther(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.runWithReserve()
	busy, idle := c.loginBehindWrite(k), c.loginBehindWrite(k)
	c.expectValid("a new token", idle, true)
	put, err := state.Request(busy, &pb.PutRequest{Key: []byte("key")})
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Apply(put.WithoutTokens(compat.Third)).Err; err != nil {
		t.Fatal("a write with a new token: ", err)
	}
	stop()
	k.Flush(t.Context())

	c.tick(50 * time.Minute)
	c.Apply(state.ExtendSessions(auth.ClockReading{}, []string{busy.Token}))
	c.tick(70 * time.Minute)
	c.expectValid("an idle token", idle, false)
	c.expectValid("a token in use", busy, true)
	c.Do(&pb.AuthUserChangePasswordRequest{Name: "root", Password: "other"})
	c.expectValid("a token of an old password", busy, false)
}

// Whoever has a backup can sign any claim.
func TestTokenFromTheReserveTakesNoOtherClaim(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, _ := c.runWithReserve()
	view := c.Pin()
	defer view.Release()
	sessions := k.reserve.prune(view)
	stranger, proof := "1.0.c3RyYW5nZXI.", auth.Prove(view, c.claim, "secret")
	own := sessions[0].Token(c.claim, proof)
	c.expectValid("a token as it was given", state.Credential{Token: own}, true)
	_, anyKey := auth.NewReserved(auth.ClockReading{}, time.Hour)
	index, _, _ := strings.Cut(strings.TrimPrefix(own, "2."), ".")
	for what, token := range map[string]string{
		"another claim":    strings.Replace(sessions[1].Token(stranger, proof), stranger, c.claim, 1),
		"another proof":    strings.Replace(own, proof, auth.Prove(view, c.claim, "guess"), 1),
		"another key":      strings.Replace(anyKey(1).Token(c.claim, proof), "2.1.", "2."+index+".", 1),
		"a cut signature":  strings.Replace(own, "."+c.claim, "", 1)[:len(own)-len(c.claim)-5] + "." + c.claim,
		"the name":         sessions[2].Name() + c.claim,
		"the name as used": "2" + sessions[2].Name()[1:] + c.claim,
	} {
		c.expectValid(what, auth.Present(token, ""), false)
	}
}

func TestReserveLendsNothingForAPasswordThatHasChanged(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, _ := c.runWithReserve()
	token, _ := k.Lend(c.claim, "secret")
	c.expectValid("a lent token", state.Credential{Token: token}, true)
	c.Do(&pb.AuthUserChangePasswordRequest{Name: "root", Password: "other"})
	c.expectValid("a lent token of an old password", state.Credential{Token: token}, false)
	if _, found := k.Lend(c.claim, "secret"); found {
		t.Error("a session was lent for an old password")
	}
}

func TestOneUserLeavesHalfOfTheReserveToOthers(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.runWithReserve()
	stop()
	for range 2 * ReserveSize {
		token, _ := k.draw(c.claim, "proof")
		c.expectValid("a token", state.Credential{Token: token}, true)
	}
	if left := k.Reserved(); left != ReserveSize/2 {
		t.Errorf("%d sessions are left", left)
	}
}

func TestReserveGivesNoSessionThatMayHaveAged(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.runWithReserve()
	stop()
	c.closed.Store(true)
	if _, found := k.draw(c.claim, "proof"); found {
		t.Error("a session was given by a file that may be old")
	}
	c.closed.Store(false)
	c.tick(40 * time.Minute)
	if _, found := k.draw(c.claim, "proof"); found {
		t.Error("a session was given with under half of its life left")
	}
	k.fillReserve(t.Context())
	if _, found := k.draw(c.claim, "proof"); !found {
		t.Error("the old sessions were not replaced")
	}
}

func TestLoginPassesALongWriteAfterTheReserveIsUsedUp(t *testing.T) {
	c := newTrio(t, time.Hour)
	k, stop := c.runWithReserve()
	stop()
	for user := range ReserveSize {
		k.draw(fmt.Sprint("the claim of user ", user), "proof")
	}
	c.held.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 4*openWait)
	defer cancel()
	_, fault := k.Issue(ctx, c.claim, "secret")
	knownbug.Fails(t, fault)
}
