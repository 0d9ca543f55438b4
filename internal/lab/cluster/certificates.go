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

// certificates is one self-signed certificate. Every node presents it, as server and as
// peer. It is its own authority, and that of the clients.
type certificates struct {
	certFile, keyFile string
	roots             *x509.CertPool
	authority         *x509.Certificate
	key               *ecdsa.PrivateKey

	// With Options.MutualTLS, these have the certificate of the user root.
	rootFile string
	root     []tls.Certificate
}

// CAFile is the file that clients should trust, or "" without TLS.
func (c *Cluster) CAFile() string {
	if c.certs == nil {
		return ""
	}
	return c.certs.certFile
}

// RootCertFile has the certificate and key of the user root, or is "" without Options.MutualTLS.
func (c *Cluster) RootCertFile() string {
	if c.certs == nil {
		return ""
	}
	return c.certs.rootFile
}

// Certify writes a certificate that names a user, and its key, to one file. It needs Options.TLS.
func (c *Cluster) Certify(user, path string) error { return c.certs.certify(user, path) }

func makeCertificates(options Options) (*certificates, error) {
	c := &certificates{
		certFile:  filepath.Join(options.Dir, "cert.pem"),
		keyFile:   filepath.Join(options.Dir, "key.pem"),
		roots:     x509.NewCertPool(),
		authority: newTemplate("swapline-lab"),
	}
	c.authority.IsCA = true
	c.authority.KeyUsage |= x509.KeyUsageCertSign
	c.authority.ExtKeyUsage = append(c.authority.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	c.authority.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	for _, host := range options.Hosts {
		c.authority.IPAddresses = append(c.authority.IPAddresses, host.Address.AsSlice())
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
	err = errors.Join(os.WriteFile(c.certFile, certPEM, 0o600), os.WriteFile(c.keyFile, keyPEM, 0o600))
	if err != nil || !options.MutualTLS {
		return c, err
	}
	c.rootFile = filepath.Join(options.Dir, "root.pem")
	if err := c.certify("root", c.rootFile); err != nil {
		return nil, err
	}
	root, err := tls.LoadX509KeyPair(c.rootFile, c.rootFile)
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

func (c *certificates) certify(user, path string) error {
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

func (c *certificates) sign(template *x509.Certificate, key *ecdsa.PrivateKey) (certPEM, keyPEM []byte, _ error) {
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, c.authority, key.Public(), c.key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certPEM = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})
	keyPEM = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	return certPEM, keyPEM, errors.Join(certErr, keyErr)
}

func (c *certificates) flags() []string {
	if c == nil {
		return nil
	}
	flags := []string{
		"--cert-file=" + c.certFile, "--key-file=" + c.keyFile,
		"--peer-cert-file=" + c.certFile, "--peer-key-file=" + c.keyFile,
		"--peer-trusted-ca-file=" + c.certFile, "--peer-client-cert-auth",
	}
	if c.rootFile != "" {
		flags = append(flags, "--trusted-ca-file="+c.certFile, "--client-cert-auth")
		flags = append(flags, "--peer-cert-allowed-cn="+c.authority.Subject.CommonName) // so that no client passes for a peer
	}
	return flags
}
