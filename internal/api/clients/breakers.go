package clients

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// npm's etcd3 opens its breaker at the third failure in a row.
	harmlessFailures = 2
	// breakerMemory is the least time for which a failure counts. It outlasts an election.
	breakerMemory = 2 * time.Second
)

// Breakers counts the failures of clients that shun a failing endpoint. It goes by machine,
// since such a client connects anew after each. The zero value is ready for concurrent use.
type Breakers struct {
	mu            sync.Mutex
	recent, older map[netip.Addr]int
	since         time.Time // of recent
}

// Bears reports whether a client can take one more failure and go on calling. If so, it counts that failure.
func (b *Breakers) Bears(client net.Addr) bool {
	var machine netip.Addr
	if tcp, ok := client.(*net.TCPAddr); ok {
		machine = tcp.AddrPort().Addr()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if age := time.Since(b.since); age > breakerMemory {
		b.older, b.recent, b.since = b.recent, map[netip.Addr]int{}, time.Now()
		if age > 2*breakerMemory {
			b.older = nil
		}
	}
	if b.older[machine]+b.recent[machine] >= harmlessFailures {
		return false
	}
	b.recent[machine]++
	return true
}
