package certs

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// DatesWarning is logged with the error of [Store.CheckDates].
const DatesWarning = "connections will be refused until a certificate is replaced"

// CheckDates returns why the other end would refuse this side's certificates now, if it would. A nil Store has none.
func (s *Store) CheckDates() error {
	if s == nil {
		return nil
	}
	return s.latest().checkDates(s.files)
}

func (c *contents) checkDates(files Files) error {
	return cmp.Or(checkDates(files.Cert, c.server), checkDates(files.ClientCert, c.client))
}

// checkDates leaves the rest of the chain alone, as the other end may have a newer copy of any of it.
func checkDates(path string, config *tls.Config) error {
	switch own, now := config.Certificates[0].Leaf, time.Now(); {
	case now.After(own.NotAfter):
		return fmt.Errorf("certificate %s expired at %s", path, own.NotAfter.Format(time.RFC3339))
	case now.Before(own.NotBefore):
		return fmt.Errorf("certificate %s is not valid until %s", path, own.NotBefore.Format(time.RFC3339))
	}
	return nil
}

// Expiry returns when this side's connections begin to fail unless a file is replaced: at the end
// of a certificate that it shows or of that one's issuers, or of the last authority that it trusts.
func (s *Store) Expiry() time.Time {
	c := s.latest()
	expiry := earlier(c.expiryOfOwn(c.server.Certificates[0]), c.expiryOfOwn(c.client.Certificates[0]))
	if len(c.authorities) == 0 {
		return expiry
	}
	last := slices.MaxFunc(c.authorities, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return earlier(expiry, last.NotAfter)
}

// expiryOfOwn goes by the certificate's own file if it is not from one of this side's authorities.
func (c *contents) expiryOfOwn(own tls.Certificate) time.Time {
	issuers := issuersOf(own)
	chains, err := own.Leaf.Verify(x509.VerifyOptions{
		Roots: poolOf(c.authorities), Intermediates: poolOf(issuers), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	})
	if err != nil {
		return c.expiryOfChain(append([]*x509.Certificate{own.Leaf}, issuers...))
	}
	return c.expiryOf(chains)
}
