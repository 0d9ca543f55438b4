package token

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

// ReserveSize is how many sessions a replica keeps open for logins that cannot wait for the log.
const ReserveSize = 64

// A reserve holds sessions that belong to nobody yet. They are part of the state
// already, so every replica accepts their tokens while a long write holds up the log.
type reserve struct {
	wake wait.Signal

	mu   sync.Mutex
	free []auth.Reserved
	// drawn has, by claim, the last that each user got since the reserve was filled.
	drawn map[string]drawn
}

type drawn struct {
	auth.Reserved
	token string
}

// draw returns a token for the user in a claim, if there is one. r must be up to date.
// Once half of the reserve is gone, a user's logins share a token and leave the rest to others.
func (s *reserve) draw(r backend.Reader, claim, proof string) (token string, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last, found := s.drawn[claim]; found && len(s.free) <= ReserveSize/2 && last.Fresh(r) {
		return last.token, true
	}
	i := slices.IndexFunc(s.free, func(session auth.Reserved) bool { return session.Fresh(r) })
	if i < 0 {
		return "", false
	}
	next := drawn{s.free[i], s.free[i].Token(claim, proof)}
	s.free, s.drawn[claim] = slices.Delete(s.free, i, i+1), next
	return next.token, true
}

// prune drops the sessions that are stale in r, and returns the others.
func (s *reserve) prune(r backend.Reader) []auth.Reserved {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = slices.DeleteFunc(s.free, func(session auth.Reserved) bool { return session.Stale(r) })
	return slices.Clone(s.free)
}

func (s *reserve) add(session auth.Reserved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, session)
	clear(s.drawn)
}

// Reserved returns how many sessions are in the reserve.
func (k *Keeper) Reserved() int {
	k.reserve.mu.Lock()
	defer k.reserve.mu.Unlock()
	return len(k.reserve.free)
}

// openPromptly is open, but takes a session from the reserve, or else from a peer's, if the log is slow to open one.
func (k *Keeper) openPromptly(ctx context.Context, claim, password string) (string, error) {
	proof := k.prove(claim, password)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reserved := make(chan string, 1)
	go func() {
		for wait.Sleep(ctx, openWait) {
			token, found := k.draw(claim, proof)
			if !found {
				token, found = k.opts.Borrow(ctx, claim, password)
			}
			if found {
				reserved <- token
				cancel()
				return
			}
		}
	}()
	token, err := k.open(ctx, claim, proof)
	if len(reserved) > 0 {
		return <-reserved, nil
	}
	return token, err
}

// Lend returns a token from this replica's reserve, for a login whose password a peer has checked.
// The proof is made here, since a peer that has just started may lack the user.
func (k *Keeper) Lend(claim, password string) (token string, found bool) {
	return k.draw(claim, k.prove(claim, password))
}

// draw gives nothing without a proof: the cluster is not at version 3, the file is far behind, or the claim has ended.
func (k *Keeper) draw(claim, proof string) (token string, found bool) {
	if proof == "" || !k.opts.Current() {
		return "", false
	}
	view := k.opts.Pin()
	defer view.Release()
	if token, found = k.reserve.draw(view, claim, proof); found {
		k.Use(state.Credential{Token: token})
	}
	return token, found
}

// keepReserve has the reserve extended and filled whenever it is woken, until ctx ends.
func (k *Keeper) keepReserve(ctx context.Context) {
	for {
		select {
		case <-k.reserve.wake:
			k.fillReserve(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) fillReserve(ctx context.Context) {
	reading, t := k.read()
	if reading.Restarted || !t.Running {
		return
	}
	view := k.opts.Pin()
	free := k.reserve.prune(view)
	view.Release()
	for _, session := range free {
		k.uses.note(session.Name())
	}
	var opening sync.WaitGroup
	defer opening.Wait()
	for range ReserveSize - len(free) {
		opening.Go(func() {
			command, sessionAt := state.ReserveSession(reading, k.life())
			if result := k.opts.Commit(ctx, command); result.Err == nil {
				k.reserve.add(sessionAt(result.Index))
			}
		})
	}
}

// life is how long a session lasts without being extended.
func (k *Keeper) life() time.Duration { return k.opts.TTL + slackPeriods*k.period }
