package rpc

import (
	"crypto/tls"
	"sync/atomic"

	"github.com/swapline/swapline/internal/memory"
)

// origin is where a call comes from: what a handler may know of its client.
type origin struct {
	conn     *conn
	metadata *metadataSet
	eager    atomic.Bool
}

// Metadata returns the first value of a request header, or "". It costs less
// than going through Context.
func (o *origin) Metadata(name string) string { return o.metadata.get(name) }

// TLS returns the connection's TLS state, and whether it has any.
func (o *origin) TLS() (tls.ConnectionState, bool) {
	if o.conn.tls == nil {
		return tls.ConnectionState{}, false
	}
	state := o.conn.tls.ConnectionState()
	state.VerifiedChains = o.conn.chains
	return state, true
}

// CommonName returns the name in the client's verified certificate, or "". It costs far less than TLS.
func (o *origin) CommonName() string { return o.conn.commonName }

// HasURI reports, as cheaply, whether that certificate has a URI.
func (o *origin) HasURI() bool { return o.conn.hasURI }

// Eager reports whether the client is sending request after request, so that a
// delay to one would hold up the rest.
func (o *origin) Eager() bool { return o.eager.Load() }

// Account is that of the stream's connection, for what a handler holds on its behalf.
func (o *origin) Account() *memory.Account { return o.conn.account }

// AccountIn returns the connection's account in a second pool, for what a service
// holds as long as a stream lasts. Every call must give the same pool.
func (o *origin) AccountIn(pool *memory.Pool) *memory.Account {
	c := o.conn
	c.mu.Lock()
	defer c.unlock()
	if c.second == nil {
		c.second = pool.NewAccount()
	}
	return c.second
}
