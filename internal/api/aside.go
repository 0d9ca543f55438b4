package api

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/lease"
	"github.com/swapline/swapline/internal/pump"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// asidePause is the time between two renewals of a lease that the log has left unsettled.
const asidePause = 100 * time.Millisecond

// An aside holds the leases of one stream whose fate hangs on a command that is
// not yet applied, such as their revocation. They wait here, and the others' answers pass.
type aside struct {
	leases pump.Queue[int64]

	mu   sync.Mutex
	owed map[int64]int // by lease: the keep-alives that have no answer
}

// add takes a keep-alive for a lease that is not here.
func (a *aside) add(id int64) {
	a.leases.WaitBelow(maxUnanswered)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.owed == nil {
		a.owed = map[int64]int{}
	}
	a.owed[id] = 1
	a.leases.Push(id)
}

// join takes a keep-alive if its lease is here. Clients ask again and again, and that takes no room.
func (a *aside) join(id int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.owed[id] == 0 {
		return false
	}
	a.owed[id]++
	return true
}

func (a *aside) count(id int64) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owed[id]
}

// answered takes off so many of a lease's keep-alives, and reports whether that was all.
func (a *aside) answered(id int64, count int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.owed[id] -= count; a.owed[id] > 0 {
		return false
	}
	delete(a.owed, id)
	return true
}

// answerAside renews leases until all their keep-alives are answered, or the client proves to have no right to one.
func (k *keepAliveStream) answerAside(ids []int64) (err error) {
	for len(ids) > 0 && err == nil {
		if !wait.Sleep(k.stream.Context(), asidePause) {
			return k.stream.Context().Err()
		}
		ids, err = k.retry(ids)
	}
	return err
}

// retry renews each lease once, and returns those that are still owed an answer.
func (k *keepAliveStream) retry(ids []int64) (left []int64, _ error) {
	credential := k.credentialOf(k.call)
	// A renewal answers only the keep-alives that came before it, since a client counts the TTL from when it asked.
	all, counts := make([]state.KeepAlive, len(ids)), make([]int, len(ids))
	for i, id := range ids {
		all[i], counts[i] = state.KeepAlive{ID: id, Credential: credential}, k.aside.count(id)
	}
	ttls, revision, err := k.replica.Renewer().Await(k.caller(), all)
	if err != nil {
		return nil, lease.ErrCannotRenew
	}
	var unsettled []*keepAlive
	for i, id := range ids {
		if ttls[i] == state.Unsettled {
			left, unsettled = append(left, id), append(unsettled, &keepAlive{id: id})
			continue
		}
		for range counts[i] {
			if err := k.send(id, ttls[i], revision); err != nil {
				return nil, err
			}
		}
		if !k.aside.answered(id, counts[i]) {
			left = append(left, id)
		}
	}
	return left, k.firstDenial(credential, unsettled)
}

// firstDenial returns why the client may not make one of these keep-alives, if a read can tell.
func (k *keepAliveStream) firstDenial(credential state.Credential, asked []*keepAlive) error {
	for some := range slices.Chunk(asked, checkedTogether) {
		k.check(credential, some)
		for _, one := range some {
			if one.err != nil && !errors.Is(one.err, lease.ErrCannotRenew) {
				return one.err
			}
		}
	}
	return nil
}
