package certstest

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

// CrossSign returns an issuer with its name and key as they are, but signed by p.
func (p Pair) CrossSign(t testing.TB, issuer Pair) Pair { return p.signAgain(t, issuer, *issuer.Leaf) }

// Renew returns an authority with its name and key as they are, but for an hour from now.
func (p Pair) Renew(t testing.TB) Pair {
	template := *p.Leaf
	template.NotAfter = time.Now().Add(time.Hour)
	return p.signAgain(t, p, template)
}

// IssueExpired is Issue for a certificate whose time is over.
func (p Pair) IssueExpired(t testing.TB, name string) Pair {
	return p.IssueUntil(t, name, time.Now().Add(-time.Minute))
}

// IssueUntil is Issue for a certificate that expires at a given time.
func (p Pair) IssueUntil(t testing.TB, name string, expiry time.Time) Pair {
	issued := p.Issue(t, name)
	template := *issued.Leaf
	template.NotAfter = expiry
	return p.signAgain(t, issued, template)
}

func (p Pair) signAgain(t testing.TB, other Pair, template x509.Certificate) Pair {
	template.AuthorityKeyId = nil
	other.CertFile = write(t, "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, &template, p.Leaf, template.PublicKey, p.PrivateKey)))
	other.Certificate = must(tls.LoadX509KeyPair(other.CertFile, other.KeyFile))
	return other
}
