package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
)

// A chain to the peers' authority does not show that its holder is a peer. It may pass
// through an authority for clients that these files do not name, or no longer do. So where
// no names say who the peers are, only certain issuers do: the authorities in the file
// themselves, and whichever signed this replica's own certificates.

// checkIssuer refuses the other end of a peer connection unless one of those has signed its certificate.
func (s *Store) checkIssuer(state tls.ConnectionState) error {
	if !s.goesByIssuer() {
		return nil
	}
	c := s.latest()
	issuers := slices.Concat(c.authorities, c.ownIssuers)
	for _, chain := range state.VerifiedChains {
		if anyKeyOf(issuers, chain[:min(len(chain), 2)]) { // the certificate itself may be in the file
			return nil
		}
	}
	other := state.PeerCertificates[0]
	return fmt.Errorf("the certificate of %q is signed by %q, which is not known to sign only replicas': add that issuer to --peer-trusted-ca-file, or set --peer-cert-allowed-cn",
		other.Subject.CommonName, other.Issuer.CommonName)
}

func (s *Store) goesByIssuer() bool {
	return s.files.Peers && s.files.Authorities != "" && !s.files.named() && !s.boundary.Shared()
}

// UnlistedIssuer names the issuer of this replica's own certificate, if only replicas with the same issuer will admit it.
func (s *Store) UnlistedIssuer() (name string, found bool) {
	if s == nil || !s.goesByIssuer() {
		return "", false
	}
	c := s.latest()
	for _, issuer := range c.ownIssuers {
		if !anyKeyOf(c.authorities, []*x509.Certificate{issuer}) {
			return issuer.Subject.CommonName, true
		}
	}
	return "", false
}

// issuersOf returns the certificates that come with own and have signed it.
func issuersOf(own tls.Certificate) []*x509.Certificate {
	return slices.DeleteFunc(intermediatesOf(own), func(c *x509.Certificate) bool { return own.Leaf.CheckSignatureFrom(c) != nil })
}

func intermediatesOf(own tls.Certificate) (all []*x509.Certificate) {
	for _, der := range own.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(der); err == nil {
			all = append(all, intermediate)
		}
	}
	return all
}

func anyKeyOf(wanted, in []*x509.Certificate) bool {
	return slices.ContainsFunc(in, func(c *x509.Certificate) bool {
		return slices.ContainsFunc(wanted, func(w *x509.Certificate) bool { return sameKey(c, w) })
	})
}
