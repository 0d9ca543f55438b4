package clients

import (
	"net"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// etcd's grpc-proxy watches probeKey with no token. While that is refused, it asks its endpoints in turn, ten times a second.
	probeKey = "__lostleader"
	// proxyMemory is the least time for which one such request marks its connection.
	proxyMemory = time.Minute
)

// Proxies knows the connections of etcd's grpc-proxy, whose headers do not tell it apart. The zero value is ready for concurrent use.
type Proxies struct {
	mu            sync.Mutex
	recent, older map[string]bool
	since         time.Time // of recent
}

// Note takes each request on a watch stream.
func (p *Proxies) Note(client net.Addr, request *pb.WatchRequest) {
	if string(request.GetCreateRequest().GetKey()) != probeKey || client == nil || client.Network() != "tcp" { // only those have an address each
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.age()
	p.recent[client.String()] = true
}

// Has reports whether a connection is a proxy's.
func (p *Proxies) Has(client net.Addr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.age()
	return client != nil && (p.recent[client.String()] || p.older[client.String()])
}

func (p *Proxies) age() {
	if time.Since(p.since) > proxyMemory {
		p.older, p.recent, p.since = p.recent, map[string]bool{}, time.Now()
	}
}
