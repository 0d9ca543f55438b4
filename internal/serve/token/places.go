package token

import (
	"sync"

	"github.com/swapline/swapline/internal/state/auth"
)

const (
	// sharedPlaces are for any login.
	sharedPlaces = 1 << 15
	// reservedPlaces are for logins that bring a live token, once the shared places are taken.
	reservedPlaces = 1 << 14
	// reservedPerToken keeps one client from taking all of those.
	reservedPerToken = 64

	// MostLogins is how many logins may be in progress. Beyond those that
	// have a place, it leaves room to look others up, which shows whose token is live.
	MostLogins = 1 << 16
)

// Places bounds the logins that wait for their password to be checked.
//
// A fleet with outdated passwords can take every shared place. etcd's Go client logs in before each
// keep-alive stream, so it would then lose its leases, though its token spares it the hash.
//
// The zero value is ready for use.
type Places struct {
	mu       sync.Mutex
	shared   int
	reserved int
	// These count the reserved. A user may take one more only while holding fewer than are free.
	byToken, byUser tally
}

// Full reports whether a login that brings no token would find no place.
func (p *Places) Full() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shared == sharedPlaces
}

// Take finds a login a place, until leave is called. liveToken is [auth.Attempt.Held].
func (p *Places) Take(liveToken string) (leave func(), found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared < sharedPlaces {
		p.shared++
		return p.leaveShared, true
	}
	user := auth.ClaimedName(liveToken)
	if liveToken == "" || p.byUser[user] >= reservedPlaces-p.reserved || p.byToken[liveToken] == reservedPerToken {
		return nil, false
	}
	p.reserve(liveToken, user, 1)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.reserve(liveToken, user, -1)
	}, true
}

func (p *Places) reserve(token, user string, places int) {
	p.reserved += places
	p.byToken.add(token, places)
	p.byUser.add(user, places)
}

func (p *Places) leaveShared() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shared--
}

// A tally has no entry that is zero.
type tally map[string]int

func (t *tally) add(name string, change int) {
	if *t == nil {
		*t = tally{}
	}
	(*t)[name] += change
	if (*t)[name] == 0 {
		delete(*t, name)
	}
}
