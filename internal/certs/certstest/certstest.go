// Package certstest issues certificates for tests.
package certstest

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Pair is a certificate for 127.0.0.1 and its key. It can issue others.
type Pair struct {
	CertFile, KeyFile string
	tls.Certificate
}

// Authority returns a self-signed certificate.
func Authority(t testing.TB, name string) Pair { return Pair{}.Issue(t, name) }

// Issue returns a certificate with this common name, signed by p. Its file also has the intermediates above it.
func (p Pair) Issue(t testing.TB, name string, uris ...string) Pair {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	for _, uri := range uris {
		template.URIs = append(template.URIs, must(url.Parse(uri)))
	}
	var intermediates [][]byte
	if p.Leaf != nil && !bytes.Equal(p.Leaf.RawIssuer, p.Leaf.RawSubject) {
		intermediates = p.Certificate.Certificate
	}
	if p.Leaf == nil {
		p.Leaf, p.PrivateKey = template, key
	}
	der := must(x509.CreateCertificate(rand.Reader, template, p.Leaf, key.Public(), p.PrivateKey))
	issued := Pair{
		CertFile: write(t, "CERTIFICATE", append([][]byte{der}, intermediates...)...),
		KeyFile:  write(t, "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key))),
	}
	issued.Certificate = must(tls.LoadX509KeyPair(issued.CertFile, issued.KeyFile))
	return issued
}

// Bundle returns the path of a file that has just these certificates.
func Bundle(t testing.TB, authorities ...Pair) string {
	var all [][]byte
	for _, authority := range authorities {
		all = append(all, authority.Leaf.Raw)
	}
	return write(t, "CERTIFICATE", all...)
}

// Revoke returns the path of a revocation list signed by p.
func (p Pair) Revoke(t testing.TB, revoked ...Pair) string {
	list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour)}
	for _, pair := range revoked {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
			x509.RevocationListEntry{SerialNumber: pair.Leaf.SerialNumber, RevocationTime: time.Now()})
	}
	return write(t, "X509 CRL", must(x509.CreateRevocationList(rand.Reader, list, p.Leaf, p.PrivateKey.(*ecdsa.PrivateKey))))
}

// Trusting returns a client configuration that shows p and trusts authority.
func (p Pair) Trusting(authority Pair) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	return &tls.Config{
		RootCAs: roots, ServerName: "127.0.0.1",
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &p.Certificate, nil },
	}
}

// Replace puts a copy of the file at from in the place of the one at to.
func Replace(t testing.TB, to, from string) {
	if err := os.WriteFile(to+".new", must(os.ReadFile(from)), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(to+".new", to); err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, kind string, blocks ...[]byte) string {
	var text []byte
	for _, der := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	path := filepath.Join(t.TempDir(), "file.pem")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
