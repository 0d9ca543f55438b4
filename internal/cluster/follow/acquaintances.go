package follow

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	// maxAcquaintances covers the downstreams of three ancestors.
	maxAcquaintances = mostCompressedFanOut + 2*mostFanOut
	// askedAcquaintances keeps a whole tree from crowding its top while the voters are down.
	askedAcquaintances = 3
)

// acquaintances are the URLs of the other read replicas that this one has heard of: those
// that its ancestors feed. They are its way back into the tree if it can reach no voter.
type acquaintances struct {
	mu   sync.Mutex
	urls []string
	// told ends when there is news for the replicas below. It is nil until one asks for it.
	told   context.Context
	expire context.CancelFunc
}

// learn takes the list in a beat, which has one only when it has changed.
func (a *acquaintances) learn(urls []string) {
	if len(urls) == 0 {
		return
	}
	a.mu.Lock()
	a.urls = urls
	a.mu.Unlock()
	a.announce()
}

// announce ends the contexts that untilNews has returned.
func (a *acquaintances) announce() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.told != nil {
		a.expire()
		a.told = nil
	}
}

func (a *acquaintances) untilNews() context.Context {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.told == nil {
		a.told, a.expire = context.WithCancel(context.Background())
	}
	return a.told
}

// with returns a new list of the acquaintances and then more, less the most distant if there are too many.
func (a *acquaintances) with(more []string) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := slices.Concat(a.urls, more)
	return all[max(0, len(all)-maxAcquaintances):]
}

// draw returns a few at random.
func (a *acquaintances) draw() []string {
	urls := a.with(nil)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls[:min(len(urls), askedAcquaintances)]
}
