package gateway

import (
	"net/http"
	"path"

	"github.com/swapline/swapline/internal/memory"
)

// places pay for open calls' goroutines and buffers. Each is one account, and so gets no more than
// one client's share, however many connections there are. A kind of call that has used its share leaves the others theirs.
type places struct {
	renewals, logins, others *memory.Account
	// These calls may stay for any time, and would keep the memory for requests short.
	waits, renewalStreams *memory.Account
}

func newPlaces(requests, lasting *memory.Pool) places {
	return places{
		renewals: requests.NewAccount(), logins: requests.NewAccount(), others: requests.NewAccount(),
		waits: lasting.NewAccount(), renewalStreams: lasting.NewAccount(),
	}
}

func (p places) of(r *http.Request) *memory.Account {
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
