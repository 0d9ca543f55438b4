package token

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/state/schema"
)

// newProofs returns one replica's Proofs on a disk, with these peers.
func newProofs(disk *[]byte, peers ...*Proofs) *Proofs {
	return NewProofs(ProofOptions{
		Stored: *disk, Store: func(keys []byte) error { *disk = keys; return nil },
		Needed: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		Ask: func(ctx context.Context, own []byte, take func([]byte)) {
			for _, peer := range peers {
				theirs, _ := peer.Serve(ctx, own)
				take(theirs)
			}
		},
	})
}

func runProofs(t *testing.T, disk *[]byte, peers ...*Proofs) *Proofs {
	p := newProofs(disk, peers...)
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return p
}

// The guesser uses only the token, and what the file holds.
func TestBackupAndATokenConfirmNoPasswordWithoutBcrypt(t *testing.T) {
	c := newTrioAt(t, time.Hour, compat.Fifth)
	k, _ := c.run(1, new(atomic.Int64))
	token := c.login(k).Token
	view := c.Pin()
	defer view.Release()
	stored, err := view.Get(schema.MetaBucket, []byte("auth"))
	if err != nil {
		t.Fatal(err)
	}
	settings := schema.Decoder{Rest: stored}
	_, _, secret := settings.Uint(), settings.Take(sha256.Size), settings.Bytes()
	if strings.Contains(token, auth.ProofBy(secret, auth.ClaimIn(token), "secret")) {
		t.Error("one HMAC confirms the password")
	}
}

// Promises: access-11.
func TestAProofIsKnownToPeersAndAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const claim = "claim"
		var peersDisk []byte
		peer := runProofs(t, &peersDisk)
		issuer := runProofs(t, new([]byte), peer)
		// These attempts have the empty password.
		judge := func(p *Proofs, issuedFor string) auth.Attempt {
			_, tokenAt := auth.NewSession(auth.ClockReading{}, claim, issuer.prove(t.Context(), claim, issuedFor), time.Hour)
			synctest.Wait()
			return p.Judge(t.Context(), auth.Attempt{Held: tokenAt(1)})
		}
		judge(issuer, "")
		for name, p := range map[string]*Proofs{"issuer": issuer, "restarted peer": runProofs(t, new(peersDisk)), "new replica": runProofs(t, new([]byte), peer)} {
			if right, wrong := judge(p, "").Known(), judge(p, "other").Known(); !right || wrong {
				t.Errorf("the %s knows the right password: %t, and a wrong one: %t", name, right, wrong)
			}
		}
		if lost := judge(runProofs(t, new([]byte)), ""); lost.Known() || !lost.Unproven() {
			t.Error("a proof counts without its key")
		}
	})
}
