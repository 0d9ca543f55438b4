package certs

import (
	"bytes"
	"cmp"
	"crypto/fips140"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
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
	pool := x509.NewCertPool()
	for _, authority := range c.authorities {
		pool.AddCert(authority)
	}
	c.client.RootCAs, c.server.ClientCAs = pool, pool
	c.server.ClientAuth = tls.RequireAndVerifyClientCert
	// Peers connect seldom. In FIPS mode, crypto/tls has further rules for chains.
	if !files.Peers && !fips140.Enabled() {
		c.verifyThrough(newChainCache(c.authorities, pool), admit)
	}
	return c, nil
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
	chain, chainErr := os.ReadFile(cert)
	private, keyErr := os.ReadFile(key)
	_, blocksErr := pemBlocks(chain, "CERTIFICATE")
	if err := cmp.Or(chainErr, keyErr, blocksErr); err != nil {
		return none, err
	}
	return tls.X509KeyPair(chain, private)
}

func loadAuthorities(path string) ([]*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := pemBlocks(text, "CERTIFICATE")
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

// pemBlocks returns every block of a kind, or fails. Alone, pem.Decode passes over
// a broken one in silence, and the certificates that it revokes would be let in.
func pemBlocks(text []byte, kind string) (blocks [][]byte, err error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			blocks = append(blocks, block.Bytes)
		}
	}
	begun := 0
	for line := range bytes.Lines(text) {
		uncommented, _, _ := bytes.Cut(line, []byte("#"))
		begun += bytes.Count(uncommented, []byte("-----BEGIN "+kind+"-----"))
	}
	if last := bytes.TrimSpace(text[bytes.LastIndexByte(text, '\n')+1:]); len(last) > 0 && len(blocks) > 0 && bytes.HasPrefix([]byte("-----BEGIN "+kind+"----"), last) {
		begun++ // it ends inside a BEGIN line
	}
	if len(blocks) < begun {
		return nil, fmt.Errorf("only %d of its %d %s blocks can be read: each must be whole, with its BEGIN and END alone on their lines", len(blocks), begun, kind)
	}
	return blocks, nil
}
