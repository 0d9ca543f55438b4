package server

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"

	"github.com/swapline/swapline/internal/rpc"
)

// A countingTracker counts the clients' TLS connections, for which the heap gets room.
type countingTracker struct {
	rpc.Tracker
	open, made atomic.Int64
}

// Track implements [rpc.Tracker].
func (t *countingTracker) Track(conn *tls.Conn, hangUp, retire func()) [][]*x509.Certificate {
	t.open.Add(1)
	t.made.Add(1)
	return t.Tracker.Track(conn, hangUp, retire)
}

// Forget implements [rpc.Tracker].
func (t *countingTracker) Forget(conn *tls.Conn) {
	t.open.Add(-1)
	t.Tracker.Forget(conn)
}
