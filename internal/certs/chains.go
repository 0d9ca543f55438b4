package certs

// Checking the signatures of a client's chain is a sixth of a handshake, and a fleet that reconnects shows the same
// chains again. So the port for clients remembers the chains that have passed. All else is done in each handshake:
// crypto/tls has the client prove that it has the key, and Store.admit looks at revocations and names.

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/memory"
)

const (
	// chainCacheBytes has room for about 20,000 clients' certificates.
	chainCacheBytes = 64 << 20
	// parsedBytes is about what a parsed certificate takes beyond its encoding.
	parsedBytes = 2500
	// largestCached keeps a client with a padded chain from pushing out many others.
	largestCached = 32 << 10
)

var errNoCertificate = errors.New("the client has shown no certificate")

// A chainCache verifies clients' certificates against one set of authorities. New files get a new one.
type chainCache struct {
	authorities []*x509.Certificate
	roots       *x509.CertPool

	mu     sync.Mutex
	passed map[fingerprint]passedChains // nil once the cache is retired
	bytes  int
}

// A fingerprint stands for all the certificates that a client has shown, in their order.
type fingerprint [sha256.Size]byte

// passedChains are the ways from one client's certificate to the authorities.
type passedChains struct {
	chains [][]*x509.Certificate
	// Between these times no certificate that is involved begins or ends, so verifying would find the same chains.
	from, until time.Time
	bytes       int
}

func newChainCache(authorities []*x509.Certificate, roots *x509.CertPool) *chainCache {
	return &chainCache{authorities: authorities, roots: roots, passed: map[fingerprint]passedChains{}}
}

// verify returns what crypto/tls would give as VerifiedChains. The caller must not change it.
func (c *chainCache) verify(shown []*x509.Certificate) ([][]*x509.Certificate, error) {
	if len(shown) == 0 {
		return nil, errNoCertificate
	}
	key := fingerprintOf(shown)
	now := time.Now().Round(0) // certificates go by the wall clock
	c.mu.Lock()
	known, found := c.passed[key]
	c.mu.Unlock()
	if found && !now.Before(known.from) && now.Before(known.until) {
		return known.chains, nil
	}

	options := x509.VerifyOptions{
		Roots: c.roots, Intermediates: x509.NewCertPool(), CurrentTime: now,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range shown[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := shown[0].Verify(options)
	if err != nil {
		return nil, &tls.CertificateVerificationError{UnverifiedCertificates: shown, Err: err}
	}
	until := nextDate(now, slices.Concat(shown, c.authorities))
	c.remember(key, passedChains{chains: chains, from: now, until: until, bytes: sizeOf(shown)})
	return chains, nil
}

// remember makes room at random, which still keeps most entries if more clients than fit take turns.
func (c *chainCache) remember(key fingerprint, entry passedChains) {
	if entry.bytes > largestCached {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.passed == nil {
		return
	}
	c.forget(key)
	c.bytes += entry.bytes
	for other := range c.passed {
		if int64(c.bytes) <= memory.Budget(chainCacheBytes) {
			break
		}
		c.forget(other)
	}
	c.passed[key] = entry
}

// retire empties a cache that new files have replaced, since open connections still refer to it. It may be nil.
func (c *chainCache) retire() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passed = nil
}

func (c *chainCache) forget(key fingerprint) {
	c.bytes -= c.passed[key].bytes
	delete(c.passed, key)
}

// fingerprintOf needs no separator, since each encoding starts with its length.
func fingerprintOf(shown []*x509.Certificate) fingerprint {
	hash := sha256.New()
	for _, certificate := range shown {
		hash.Write(certificate.Raw)
	}
	return fingerprint(hash.Sum(nil))
}

func sizeOf(shown []*x509.Certificate) (bytes int) {
	for _, certificate := range shown {
		bytes += len(certificate.Raw) + parsedBytes
	}
	return bytes
}

// nextDate returns the first time from now on at which one of the certificates begins or ends.
func nextDate(now time.Time, certificates []*x509.Certificate) time.Time {
	next := never
	for _, certificate := range certificates {
		for _, date := range [...]time.Time{certificate.NotBefore, certificate.NotAfter} {
			if !date.Before(now) {
				next = earlier(next, date)
			}
		}
	}
	return next
}

// shareLeaf has an open connection use the cache's copy of its client's certificate, which has the same bytes.
// Its own copy would be an eighth of all that it holds, and a fifth of what the collector must mark for it.
func shareLeaf(state tls.ConnectionState) {
	if len(state.VerifiedChains) == 0 {
		return
	}
	own, cached := state.PeerCertificates[0], state.VerifiedChains[0][0]
	if own != cached && own.Equal(cached) {
		state.PeerCertificates[0] = cached
	}
}
