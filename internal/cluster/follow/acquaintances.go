package follow

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

const (
	// maxAcquaintances covers the downstreams of three ancestors.
	maxAcquaintances = mostPackedFanOut + 2*mostFanOut
	// askedAcquaintances keeps a whole tree from crowding its top while the voters are down.
	askedAcquaintances = 3
)

// acquaintances are the URLs of the other read replicas that this one has heard of: those
// that its ancestors feed. They are its way back into the tree if it can reach no voter.
type acquaintances struct{ urls atomic.Pointer[[]string] }

// learn takes the list in a beat, which has one only when it has changed.
func (a *acquaintances) learn(urls []string) {
	if len(urls) > 0 {
		a.urls.Store(&urls)
	}
}

// with returns a new list of the acquaintances and then more, less the most distant if there are too many.
func (a *acquaintances) with(more []string) []string {
	var known []string
	if urls := a.urls.Load(); urls != nil {
		known = *urls
	}
	all := slices.Concat(known, more)
	return all[max(0, len(all)-maxAcquaintances):]
}

// draw returns a few at random.
func (a *acquaintances) draw() []string {
	urls := a.with(nil)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls[:min(len(urls), askedAcquaintances)]
}
