package gateway

import (
	"net/http"
	"path"

	"github.com/swapline/swapline/internal/memory"
)

// mostCalls of one kind may be open, before [memory.Budget]. The two kinds that last
// must leave room among package rpc's places for plain requests over HTTP/2.
const mostCalls = 4000

// places keep each kind of call apart, so that one which has used its share leaves the others theirs.
type places struct {
	renewals, logins, others share
	// These calls may stay for any time, and would keep the memory for requests short.
	waits, renewalStreams share
}

func newPlaces(requests, lasting *memory.Pool) places {
	return places{
		renewals: newShare(requests), logins: newShare(requests), others: newShare(requests),
		waits: newShare(lasting), renewalStreams: newShare(lasting),
	}
}

func (p places) of(r *http.Request) share {
	switch path.Base(r.URL.Path) {
	case "watch", "observe", "lock", "campaign":
		return p.waits
	case "authenticate":
		return p.logins
	case "keepalive":
		if r.ContentLength < 0 {
			return p.renewalStreams
		}
		return p.renewals
	}
	return p.others
}

// A share pays for open calls' goroutines and buffers. As one account, it gets
// no more than one client would, however many connections there are.
type share struct {
	account *memory.Account
	open    chan struct{}
}

func newShare(pool *memory.Pool) share {
	return share{pool.NewAccount(), make(chan struct{}, memory.Budget(mostCalls))}
}

func (s share) enter() bool {
	if !s.account.Try(callBytes) {
		return false
	}
	select {
	case s.open <- struct{}{}:
		return true
	default:
		s.account.Add(-callBytes)
		return false
	}
}

func (s share) leave() {
	<-s.open
	s.account.Add(-callBytes)
}
