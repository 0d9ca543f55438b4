package token

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
)

// A door is a Gate with one slot, before a trio.
type door struct {
	*trio
	*Gate
	holders atomic.Int32 // how many have said that they wait
}

func newDoor(t *testing.T, users ...string) *door {
	d := &door{trio: newTrio(t, time.Hour)}
	d.Gate = NewGate(1, func() bool { return false }, func() func() { d.holders.Add(1); return func() {} })
	for _, name := range users {
		hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
		if err != nil {
			t.Fatal(err)
		}
		d.Do(&pb.AuthUserAddRequest{Name: name, HashedPassword: base64.StdEncoding.EncodeToString(hash)})
	}
	return d
}

func (d *door) try(ctx context.Context, name, password, token string) error {
	view := d.Pin()
	attempt, err := auth.BeginLogin(view, state.Credential{Token: token}, auth.Login(&pb.AuthenticateRequest{Name: name, Password: password}))
	if view.Release(); err != nil {
		return err
	}
	return d.Check(ctx, name, attempt)
}

// occupy takes the slot until free is called.
func (d *door) occupy() (free func()) {
	for !d.slots.take() {
		time.Sleep(time.Millisecond)
	}
	return sync.OnceFunc(d.slots.give)
}

// await returns a name's lane once so many logins are in it, and one has the turn.
func (d *door) await(name string, logins int) *lane {
	for ; ; time.Sleep(time.Millisecond) {
		l := d.enter(name, "")
		d.mu.Lock()
		others := l.logins - 1
		d.mu.Unlock()
		d.leave(l)
		if others < logins {
			continue
		}
		if !l.turn.TryAcquire(1) {
			return l
		}
		l.turn.Release(1)
	}
}

func TestKnownPasswordWaitsForNoSlotButForAGuessAtItsName(t *testing.T) {
	d := newDoor(t)
	k, _ := d.run(1, new(atomic.Int64))
	token := d.login(k).Token
	var guesses sync.WaitGroup
	defer guesses.Wait()
	defer d.occupy()()
	if err := d.try(t.Context(), "root", "secret", ""); err != nil {
		t.Fatal(err)
	}

	guesser, hangUp := context.WithCancel(t.Context())
	guesses.Go(func() { _ = d.try(guesser, "root", "guess", "") })
	d.await("root", 1)
	hangUp()
	soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if d.try(soon, "root", "secret", "") == nil {
		t.Error("a guesser that hangs up can try the next password before the last is hashed")
	}
	if err := d.try(t.Context(), "root", "secret", token); err != nil {
		t.Errorf("the holder of a token: %v", err)
	}
}

func TestMachinesWithOneOldPasswordShareAHash(t *testing.T) {
	const machines = 50
	d := newDoor(t)
	free := d.occupy()
	var all sync.WaitGroup
	for range machines {
		all.Go(func() {
			if err := d.try(t.Context(), "root", "old", ""); !errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
				t.Errorf("got %v", err)
			}
		})
	}
	l := d.await("root", machines)
	free()
	if all.Wait(); l.hashes.Load() > machines/5 {
		t.Errorf("%d hashes for %d machines", l.hashes.Load(), machines)
	}
}

// Promises: access-10.
func TestNamesThatFailAgainQueueBehindOthers(t *testing.T) {
	d := newDoor(t, "failing", "fresh")
	_ = d.try(t.Context(), "failing", "old", "")
	_ = d.retries.Acquire(t.Context(), 1) // as another such name does
	again := make(chan error)
	go func() { again <- d.try(t.Context(), "failing", "secret", "") }()
	l := d.await("failing", 1)
	if err := d.try(t.Context(), "fresh", "secret", ""); err != nil || l.hashes.Load() != 0 {
		t.Errorf("the fresh name got %v, after %d hashes of the other", err, l.hashes.Load())
	}
	d.retries.Release(1)
	if err := <-again; err != nil {
		t.Errorf("the right password at last: %v", err)
	}
}

func TestTokenWithoutAProofSlowsLeasesAndIsReplaced(t *testing.T) {
	d := newDoor(t, "machine")
	k, _ := d.run(1, new(atomic.Int64))
	view := d.Pin()
	attempt, attemptErr := auth.BeginLogin(view, state.Credential{}, auth.Login(&pb.AuthenticateRequest{Name: "machine"}))
	view.Release()
	old, openErr := k.open(t.Context(), attempt.Answer, "")
	if err := errors.Join(attemptErr, openErr, d.try(t.Context(), "machine", "secret", old)); err != nil {
		t.Fatal(err)
	}
	for i := range 3 {
		_ = d.try(t.Context(), "machine", fmt.Sprint("guess", i), "")
	}
	if got := d.holders.Load(); got != 1 {
		t.Errorf("%d logins were said to hold up renewals, want the one with a token", got)
	}
	for _, closed := range []bool{true, false} {
		d.closed.Store(closed)
		if token, err := k.Issue(t.Context(), old, "secret", false); err != nil || (token == old) != closed || (auth.ProofIn(token) == "") != closed {
			t.Errorf("with the log closed %t, %q became %q, %v", closed, old, token, err)
		}
	}
}

func TestHolderThatQueuedNeedsNoHashOnceItsPasswordIsKnown(t *testing.T) {
	d := newDoor(t, "fleet")
	k, _ := d.run(1, new(atomic.Int64))
	view := d.Pin()
	first, firstErr := auth.BeginLogin(view, state.Credential{}, auth.Login(&pb.AuthenticateRequest{Name: "fleet", Password: "secret"}))
	view.Release()
	old, openErr := k.open(t.Context(), first.Answer, "")
	if err := errors.Join(firstErr, openErr); err != nil {
		t.Fatal(err)
	}
	l, free, done := d.enter("fleet", old), d.occupy(), make(chan error)
	go func() { done <- d.try(t.Context(), "fleet", "secret", old) }()
	d.soon("the holder queues", func() bool { return d.holders.Load() == 1 })
	first.Verify()
	free()
	if err := <-done; err != nil || l.hashes.Load() != 0 {
		t.Errorf("got %v, after %d hashes", err, l.hashes.Load())
	}
}
