package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A CertificateDir holds the files of an Authority.
type CertificateDir string

// CertFile is what servers show, and what servers and clients trust.
func (d CertificateDir) CertFile() string { return filepath.Join(string(d), "cert.pem") }

// RootFile has the certificate and key of the user root.
func (d CertificateDir) RootFile() string { return filepath.Join(string(d), "root.pem") }

func (d CertificateDir) keyFile() string { return filepath.Join(string(d), "key.pem") }

// Authority is one self-signed certificate. Every node presents it, as server and as
// peer. It is its own authority, and that of the clients.
type Authority struct {
	dir       CertificateDir
	roots     *x509.CertPool
	authority *x509.Certificate
	key       *ecdsa.PrivateKey
	root      []tls.Certificate // that user's, if clients show certificates
}

// CAFile is the file that clients should trust, or "" without TLS.
func (c *Cluster) CAFile() string {
	if c.certs == nil {
		return ""
	}
	return c.certs.dir.CertFile()
}

// RootCertFile has the certificate and key of the user root, or is "" without Options.MutualTLS.
func (c *Cluster) RootCertFile() string {
	if c.certs == nil || c.certs.root == nil {
		return ""
	}
	return c.certs.dir.RootFile()
}

// Authority is nil without Options.TLS.
func (c *Cluster) Authority() *Authority { return c.certs }

func makeCertificates(options Options) (*Authority, error) {
	hosts := []string{"127.0.0.1"}
	for _, host := range options.Hosts {
		hosts = append(hosts, host.Address.String())
	}
	return NewAuthority(CertificateDir(options.Dir), hosts, options.MutualTLS)
}

// NewAuthority writes a certificate for the hosts, which are names or addresses.
// With mutual, clients must show one too.
func NewAuthority(dir CertificateDir, hosts []string, mutual bool) (*Authority, error) {
	c := &Authority{dir: dir, roots: x509.NewCertPool(), authority: newTemplate("swapline-lab")}
	c.authority.IsCA = true
	c.authority.KeyUsage |= x509.KeyUsageCertSign
	c.authority.ExtKeyUsage = append(c.authority.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			c.authority.IPAddresses = append(c.authority.IPAddresses, address)
		} else {
			c.authority.DNSNames = append(c.authority.DNSNames, host)
		}
	}
	var err error
	if c.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	certPEM, keyPEM, err := c.sign(c.authority, c.key)
	if err != nil {
		return nil, err
	}
	c.roots.AppendCertsFromPEM(certPEM)
	err = errors.Join(os.WriteFile(dir.CertFile(), certPEM, 0o600), os.WriteFile(dir.keyFile(), keyPEM, 0o600))
	if err != nil || !mutual {
		return c, err
	}
	if err := c.Certify("root", dir.RootFile()); err != nil {
		return nil, err
	}
	root, err := tls.LoadX509KeyPair(dir.RootFile(), dir.RootFile())
	c.root = []tls.Certificate{root}
	return c, err
}

func newTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-time.Hour),
		NotAfter:              time.Now().AddDate(0, 1, 0),
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

// Certify writes a certificate that names a user, and its key, to one file.
func (c *Authority) Certify(user, path string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certPEM, keyPEM, err := c.sign(newTemplate(user), key)
	if err != nil {
		return err
	}
	return os.WriteFile(path, slices.Concat(certPEM, keyPEM), 0o600)
}

func (c *Authority) sign(template *x509.Certificate, key *ecdsa.PrivateKey) (certPEM, keyPEM []byte, _ error) {
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, c.authority, key.Public(), c.key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})
	keyPEM = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	return certPEM, keyPEM, errors.Join(certErr, keyErr)
}

// Flags are those of a server that uses the authority, which may be nil.
func (c *Authority) Flags() []string {
	if c == nil {
		return nil
	}
	certFile, keyFile := c.dir.CertFile(), c.dir.keyFile()
	flags := []string{
		"--cert-file=" + certFile, "--key-file=" + keyFile,
		"--peer-cert-file=" + certFile, "--peer-key-file=" + keyFile,
		"--peer-trusted-ca-file=" + certFile, "--peer-client-cert-auth",
	}
	if c.root != nil {
		flags = append(flags, "--trusted-ca-file="+certFile, "--client-cert-auth")
		flags = append(flags, "--peer-cert-allowed-cn="+c.authority.Subject.CommonName) // so that no client passes for a peer
	}
	return flags
}
