package certs

import (
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// recheckEvery, with the time to read the files, is how long a connection stays open once they no longer admit its certificate.
const recheckEvery = 250 * time.Millisecond

// openConns are the connections that a Store checks again whenever it loads new files. One
// timer serves them all. While the files stay as they are, an old connection costs nothing.
type openConns struct {
	mu        sync.Mutex
	checked   map[*tls.Conn]func() // each with the function that closes it
	unchecked map[*tls.Conn]func() // a handshake may have used files that are already out of date
	reloads   uint64               // the Store's, when the checked were checked
	scheduled bool
}

// Track has hangUp called, once and from another goroutine, if the other end's certificate
// is revoked or loses its authority. The handshake must be over. A nil Store tracks nothing.
func (s *Store) Track(conn *tls.Conn, hangUp func()) {
	if s == nil || s.files.Authorities == "" && s.files.Revocations == "" {
		return
	}
	o := &s.open
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unchecked[conn] = hangUp
	s.scheduleRecheck()
}

// Forget ends Track for a connection that has closed.
func (s *Store) Forget(conn *tls.Conn) {
	if s == nil {
		return
	}
	o := &s.open
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.checked, conn)
	delete(o.unchecked, conn)
}

// scheduleRecheck needs open.mu. The timer stops by itself when no connection is left.
func (s *Store) scheduleRecheck() {
	if o := &s.open; !o.scheduled && len(o.checked)+len(o.unchecked) > 0 {
		o.scheduled = true
		time.AfterFunc(wait.UntilBeat(recheckEvery), func() {
			s.recheck()
			o.mu.Lock()
			defer o.mu.Unlock()
			o.scheduled = false
			s.scheduleRecheck()
		})
	}
}

// recheck closes the connections that the newest files would not admit. It holds no
// lock while it checks, as connections open and close under the same one.
func (s *Store) recheck() {
	s.refreshed()
	due := s.open.due(s.reloads.Load())
	current := s.latest() // at least as new as that count
	var closed int
	var reason error
	for _, c := range due {
		if err := current.stillAdmits(c.conn.ConnectionState()); err != nil {
			closed, reason = closed+1, err
			s.Forget(c.conn)
			c.hangUp()
		}
	}
	if closed > 0 {
		s.logger.Warn("closed connections whose certificate is no longer accepted", "connections", closed, "error", reason)
	}
}

type openConn struct {
	conn   *tls.Conn
	hangUp func()
}

// due returns the new connections, or all if files have been loaded since the last call.
func (o *openConns) due(reloads uint64) (due []openConn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if reloads != o.reloads {
		o.reloads = reloads
		for conn, hangUp := range o.checked {
			due = append(due, openConn{conn, hangUp})
		}
	}
	for conn, hangUp := range o.unchecked {
		due = append(due, openConn{conn, hangUp})
		o.checked[conn] = hangUp
	}
	o.unchecked = map[*tls.Conn]func(){}
	return due
}

// stillAdmits repeats the checks of a handshake that depend on the files. It verifies no signature again.
func (c *contents) stillAdmits(state tls.ConnectionState) error {
	if c.authorities != nil && !c.vouchesFor(state.VerifiedChains) {
		return fmt.Errorf("the authority of %q is no longer trusted", state.PeerCertificates[0].Subject.CommonName)
	}
	return c.client.VerifyConnection(state) // which is the same at both ends
}
