package certs

import (
	"cmp"
	"crypto/tls"
	"fmt"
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

// Expiry returns when the first of the certificates that this side shows expires.
func (s *Store) Expiry() time.Time {
	current := s.latest()
	listening, dialling := current.server.Certificates[0].Leaf.NotAfter, current.client.Certificates[0].Leaf.NotAfter
	return earlier(listening, dialling)
}
