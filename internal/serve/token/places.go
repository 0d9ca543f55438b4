package token

import "sync"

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
	byToken  map[string]int // of the reserved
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
	if liveToken == "" || p.reserved == reservedPlaces || p.byToken[liveToken] == reservedPerToken {
		return nil, false
	}
	if p.byToken == nil {
		p.byToken = map[string]int{}
	}
	p.reserved++
	p.byToken[liveToken]++
	return func() { p.leaveReserved(liveToken) }, true
}

func (p *Places) leaveShared() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shared--
}

func (p *Places) leaveReserved(token string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reserved--
	p.byToken[token]--
	if p.byToken[token] == 0 {
		delete(p.byToken, token)
	}
}
