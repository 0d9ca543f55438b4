package certs

import (
	"bytes"
	"cmp"
	"crypto/fips140"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/swapline/swapline/internal/keyfile"
)

// contents is one consistent reading of a set of Files.
type contents struct {
	server, client *tls.Config
	authorities    []*x509.Certificate
	ownIssuers     []*x509.Certificate // as far as the certificates' own files have them
	revoked        revocations
	// chains is set if it verifies clients' certificates in the place of crypto/tls.
	chains *chainCache
}

func load(files Files, admit func(tls.ConnectionState) error) (*contents, error) {
	listening, err := loadPair(files.Cert, files.Key)
	if err != nil {
		return nil, err
	}
	dialling, err := loadPair(files.ClientCert, files.ClientKey)
	if err != nil {
		return nil, err
	}
	revoked, err := loadRevocations(files.Revocations)
	if err != nil {
		return nil, err
	}
	c := &contents{revoked: revoked, ownIssuers: append(issuersOf(listening[0]), issuersOf(dialling[0])...)}
	c.client = &tls.Config{
		MinVersion: files.MinVersion, MaxVersion: files.MaxVersion, CipherSuites: files.CipherSuites,
		NextProtos: files.Protocols, Certificates: dialling, VerifyConnection: admit,
	}
	c.server = c.client.Clone()
	c.server.Certificates = listening
	c.server.SessionTicketsDisabled = true // a resumed session would outlive a change of authority
	if files.Authorities == "" {
		return c, nil
	}

	if c.authorities, err = loadAuthorities(files.Authorities); err != nil {
		return nil, err
	}
	pool := poolOf(c.authorities)
	c.client.RootCAs, c.server.ClientCAs = pool, pool
	c.server.ClientAuth = tls.RequireAndVerifyClientCert
	// Peers connect seldom. In FIPS mode, crypto/tls has further rules for chains.
	if !files.Peers && !fips140.Enabled() {
		c.verifyThrough(newChainCache(c.authorities, pool), admit)
	}
	return c, nil
}

func poolOf(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// verifyThrough leaves it to chains to verify the certificates of those who connect.
func (c *contents) verifyThrough(chains *chainCache, admit func(tls.ConnectionState) error) {
	c.chains = chains
	c.server.ClientAuth = tls.RequireAnyClientCert
	c.server.VerifyConnection = func(state tls.ConnectionState) (err error) {
		state.VerifiedChains, err = chains.verify(state.PeerCertificates)
		if err != nil {
			return err
		}
		return admit(state)
	}
}

func (f Files) named() bool { return len(f.Names)+len(f.Hosts) > 0 }

func (f Files) allow(other *x509.Certificate) error {
	validFor := func(host string) bool { return other.VerifyHostname(host) == nil }
	if !f.named() || slices.Contains(f.Names, other.Subject.CommonName) || slices.ContainsFunc(f.Hosts, validFor) {
		return nil
	}
	return fmt.Errorf("the certificate of %q has none of the allowed names", other.Subject.CommonName)
}

func loadPair(cert, key string) ([]tls.Certificate, error) {
	pair, err := readPair(cert, key)
	if err != nil {
		return nil, fmt.Errorf("certificate %s with key %s: %w", cert, key, err)
	}
	return []tls.Certificate{pair}, nil
}

// readPair is tls.LoadX509KeyPair, but refuses a chain that is cut short.
func readPair(cert, key string) (none tls.Certificate, _ error) {
	chain, chainErr := keyfile.Read(cert)
	private, keyErr := keyfile.Read(key)
	_, blocksErr := keyfile.Blocks(chain, "CERTIFICATE")
	if err := cmp.Or(chainErr, keyErr, blocksErr); err != nil {
		return none, err
	}
	return tls.X509KeyPair(chain, private)
}

func loadAuthorities(path string) ([]*x509.Certificate, error) {
	text, err := keyfile.Read(path)
	if err != nil {
		return nil, err
	}
	blocks, err := keyfile.Blocks(text, "CERTIFICATE")
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	authorities, err := x509.ParseCertificates(bytes.Join(blocks, nil))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(authorities) == 0 {
		return nil, fmt.Errorf("%s holds no certificate in PEM form", path)
	}
	return authorities, nil
}
