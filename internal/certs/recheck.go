package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// recheckEvery, with the time to read the files, is how long a connection stays open once they no longer admit its certificate.
const recheckEvery = 250 * time.Millisecond

// openConns are the connections that a Store checks again whenever it loads new files, and when their certificates
// expire. One timer serves them all. Until one of those happens, an old connection costs nothing.
type openConns struct {
	mu          sync.Mutex
	checked     map[*tls.Conn]trackedConn
	unchecked   map[*tls.Conn]trackedConn // a handshake may have used files that are already out of date
	reloads     uint64                    // the Store's, when the checked were checked
	firstExpiry time.Time                 // none of the checked expires before it
	scheduled   bool

	// list is the revocation list's stamp as the last recheck began. Only rechecks use it.
	list stamp
}

type trackedConn struct {
	hangUp func()
	chains [][]*x509.Certificate // as they were verified when it began
	expiry time.Time             // zero until it has been checked
}

// Track has hangUp called, once and from another goroutine, if the other end's certificate
// expires, is revoked or loses its authority. The handshake must be just over. A nil Store tracks nothing.
//
// It returns the verified chains, which the state of a client's connection may lack.
func (s *Store) Track(conn *tls.Conn, hangUp func()) (chains [][]*x509.Certificate) {
	state := conn.ConnectionState()
	if s == nil || s.files.Authorities == "" && s.files.Revocations == "" {
		return state.VerifiedChains
	}
	cache := s.chains.Load()
	if cache != nil && len(state.VerifiedChains) == 0 {
		// This fails if the files or the date have just changed. The next recheck then closes the connection.
		state.VerifiedChains, _ = cache.verify(state.PeerCertificates)
		shareLeaf(state)
	}
	o := &s.open
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unchecked[conn] = trackedConn{hangUp: hangUp, chains: state.VerifiedChains}
	s.scheduleRecheck()
	return state.VerifiedChains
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
	release := s.holdIfListIsLate()
	defer release()
	s.refreshed()
	due := s.open.due(s.reloads.Load())
	current := s.latest() // at least as new as that count
	var closed int
	var reason error
	for _, c := range due {
		state := c.conn.ConnectionState()
		state.VerifiedChains = c.chains
		expiry, err := current.admitsUntil(state)
		if err == nil {
			s.open.noteExpiry(c.conn, expiry)
			continue
		}
		closed, reason = closed+1, err
		s.Forget(c.conn)
		c.hangUp()
	}
	if closed > 0 {
		s.logger.Warn("closed connections whose certificate is no longer accepted", "connections", closed, "error", reason)
	}
}

type openConn struct {
	conn *tls.Conn
	trackedConn
}

// due returns the new connections and the expired ones, or all if files have been loaded since the last call.
func (o *openConns) due(reloads uint64) (due []openConn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, reloaded := time.Now(), reloads != o.reloads
	if reloaded || now.After(o.firstExpiry) {
		o.reloads, o.firstExpiry = reloads, never
		for conn, c := range o.checked {
			if reloaded || now.After(c.expiry) {
				due = append(due, openConn{conn, c})
			} else {
				o.firstExpiry = earlier(o.firstExpiry, c.expiry)
			}
		}
	}
	for conn, c := range o.unchecked {
		due = append(due, openConn{conn, c})
		o.checked[conn] = c
	}
	o.unchecked = map[*tls.Conn]trackedConn{}
	return due
}

// noteExpiry follows a check that a connection has passed, unless it has closed meanwhile.
func (o *openConns) noteExpiry(conn *tls.Conn, expiry time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if c, open := o.checked[conn]; open {
		c.expiry = expiry
		o.checked[conn] = c
		o.firstExpiry = earlier(o.firstExpiry, expiry)
	}
}

// admitsUntil repeats the checks of a handshake that depend on the files or on the time.
// It verifies no signature again.
func (c *contents) admitsUntil(state tls.ConnectionState) (expiry time.Time, _ error) {
	if c.authorities != nil && !c.vouchesFor(state.VerifiedChains) {
		return expiry, fmt.Errorf("the authority of %q is no longer trusted", nameOf(state))
	}
	expiry = c.expiryOf(state.VerifiedChains)
	if time.Now().After(expiry) {
		date := expiry.Format(time.RFC3339)
		return expiry, fmt.Errorf("the certificate of %q, or its issuer's, expired at %s", nameOf(state), date)
	}
	return expiry, c.client.VerifyConnection(state) // which is the same at both ends
}

func nameOf(state tls.ConnectionState) string { return state.PeerCertificates[0].Subject.CommonName }
