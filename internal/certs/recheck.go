package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// recheckEvery, with the time to read the files, is how long a connection stays open once they no longer admit its certificate.
const recheckEvery = 250 * time.Millisecond

// A connection is retired when a third to a sixth of the time that its certificate had left remains, but no sooner
// than longestNotice before the end. An end that has not renewed by then comes back, and is retired again while
// that would give it leastNotice.
const longestNotice, leastNotice = time.Minute, 2 * recheckEvery

// openConns are the connections that a Store checks again whenever it loads new files, and when their certificates
// expire. One timer serves them all. Until one of those happens, an old connection costs nothing.
type openConns struct {
	mu        sync.Mutex
	checked   map[*tls.Conn]trackedConn
	unchecked map[*tls.Conn]trackedConn // a handshake may have used files that are already out of date
	reloads   uint64                    // the Store's, when the checked were checked
	firstDue  time.Time                 // none of the checked expires or retires before it
	scheduled bool

	// list is the revocation list's stamp as the last recheck began. Only rechecks use it.
	list stamp
}

type trackedConn struct {
	hangUp func()
	retire func()                // nil once it has been called
	chains [][]*x509.Certificate // as they were verified when it began
	expiry time.Time             // zero until it has been checked
	due    time.Time             // for retirement, or else the expiry
}

// expectExpiry draws the time to retire, so that a fleet whose certificates end together does not reconnect together.
func (c *trackedConn) expectExpiry(expiry time.Time) {
	if expiry.Equal(c.expiry) {
		return
	}
	c.expiry, c.due = expiry, expiry
	if notice := min(time.Until(expiry)/3, longestNotice); c.retire != nil && notice >= leastNotice {
		c.due = expiry.Add(-notice + rand.N(notice/2))
	}
}

// Track has hangUp called, once and from another goroutine, if the other end's certificate
// expires, is revoked or loses its authority. Shortly before an expiry it calls retire in the same way, unless that
// is nil, so that the other end can move to a new connection. The handshake must be just over.
// A nil Store tracks nothing.
//
// It returns the verified chains, which the state of a client's connection may lack.
func (s *Store) Track(conn *tls.Conn, hangUp, retire func()) (chains [][]*x509.Certificate) {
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
	o.unchecked[conn] = trackedConn{hangUp: hangUp, retire: retire, chains: state.VerifiedChains}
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
			if s.open.noteExpiry(c.conn, expiry) {
				c.retire()
			}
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

// due returns the new connections and those that expire or retire, or all after a reload.
func (o *openConns) due(reloads uint64) (due []openConn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, reloaded := time.Now(), reloads != o.reloads
	if reloaded || now.After(o.firstDue) {
		o.reloads, o.firstDue = reloads, never
		for conn, c := range o.checked {
			if reloaded || now.After(c.due) {
				due = append(due, openConn{conn, c})
			} else {
				o.firstDue = earlier(o.firstDue, c.due)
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
func (o *openConns) noteExpiry(conn *tls.Conn, expiry time.Time) (retires bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	c, open := o.checked[conn]
	if !open {
		return false
	}
	c.expectExpiry(expiry)
	retires = c.retire != nil && time.Now().After(c.due)
	if retires {
		c.retire, c.due = nil, expiry
	}
	o.checked[conn], o.firstDue = c, earlier(o.firstDue, c.due)
	return retires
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
