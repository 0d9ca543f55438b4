package certs

import (
	"crypto/x509"
	"slices"
	"time"
)

// never is the expiry of a connection whose other end showed no certificate. It is the last time that one can state.
var never = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

// expiryOf returns when the last of a connection's chains runs out.
func (c *contents) expiryOf(chains [][]*x509.Certificate) time.Time {
	if len(chains) == 0 {
		return never
	}
	var latest time.Time
	for _, chain := range chains {
		latest = later(latest, c.expiryOfChain(chain))
	}
	return latest
}

// expiryOfChain returns when the first certificate of a chain expires. An issuer that has been
// renewed in the file of authorities counts with its new date, since a new handshake would use that.
func (c *contents) expiryOfChain(chain []*x509.Certificate) time.Time {
	issuersLast := never // those above the certificate at hand
	for _, issuer := range slices.Backward(chain[1:]) {
		issuersLast = earlier(issuersLast, issuer.NotAfter)
		for _, authority := range c.authorities {
			if sameKey(authority, issuer) {
				issuersLast = later(issuersLast, authority.NotAfter)
			}
		}
	}
	return earlier(issuersLast, chain[0].NotAfter)
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
