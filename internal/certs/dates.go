package certs

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"time"
)

// CheckDates returns an error if a certificate that this side shows is not valid at a time. s may be nil.
func (s *Store) CheckDates(at time.Time) error {
	if s == nil {
		return nil
	}
	check := func(path string, config *tls.Config) error {
		if leaf := config.Certificates[0].Leaf; at.Before(leaf.NotBefore) || at.After(leaf.NotAfter) {
			return fmt.Errorf("the certificate %s is valid only from %s to %s: renew it, or correct the clock",
				path, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
		}
		return nil
	}
	current := s.refreshed()
	return cmp.Or(check(s.files.Cert, current.server), check(s.files.ClientCert, current.client))
}

// Expiry returns when the first of the certificates that this side shows expires.
func (s *Store) Expiry() time.Time {
	current := s.refreshed()
	listening, dialling := current.server.Certificates[0].Leaf.NotAfter, current.client.Certificates[0].Leaf.NotAfter
	if dialling.Before(listening) {
		return dialling
	}
	return listening
}
