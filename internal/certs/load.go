package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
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
	return c, nil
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

// revocations is a set of certificates. A serial number means nothing without its issuer.
type revocations map[revocation]bool

type revocation struct{ issuer, serial string }

func loadRevocations(path string) (revocations, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lists, err := pemBlocks(text, "X509 CRL")
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if lists == nil {
		lists = [][]byte{text} // etcd takes DER
	} else if bytes.IndexByte(text, 0) >= 0 { // every list in DER or UTF-16 has one
		return nil, fmt.Errorf("%s holds binary data beside its PEM blocks: convert each list to PEM, as plain text", path)
	}
	revoked := revocations{}
	for _, der := range lists {
		der = asSecondVersion(der)
		list, err := x509.ParseRevocationList(der)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(bytes.TrimSpace(der[len(list.Raw):])) > 0 {
			return nil, fmt.Errorf("%s holds more than one list in DER form: convert them to PEM", path)
		}
		if err := revoked.add(list); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return revoked, nil
}

// certificateIssuer is the extension by which an entry of an indirect list names
// the issuer of its certificate, and of those after it (RFC 5280, section 5.3.3).
var certificateIssuer = asn1.ObjectIdentifier{2, 5, 29, 29}

func (r revocations) add(list *x509.RevocationList) (err error) {
	issuer := list.Issuer.String()
	for _, entry := range list.RevokedCertificateEntries {
		for _, extension := range entry.Extensions {
			if !extension.Id.Equal(certificateIssuer) {
				continue
			}
			if issuer, err = directoryName(extension.Value); err != nil {
				return fmt.Errorf("the issuer of serial number %X: %w", entry.SerialNumber, err)
			}
		}
		r[revocation{issuer, entry.SerialNumber.String()}] = true
	}
	return nil
}

// directoryName returns the distinguished name among some GeneralNames, spelled as a certificate's issuer is.
func directoryName(der []byte) (string, error) {
	const directoryTag = 4
	var names []asn1.RawValue
	if _, err := asn1.Unmarshal(der, &names); err != nil {
		return "", err
	}
	for _, general := range names {
		if general.Class == asn1.ClassContextSpecific && general.Tag == directoryTag {
			var parts pkix.RDNSequence
			var name pkix.Name
			_, err := asn1.Unmarshal(general.Bytes, &parts)
			name.FillFromRDNSequence(&parts)
			return name.String(), err
		}
	}
	return "", errors.New("it has no distinguished name")
}

// asSecondVersion adds the version field to a list that has none, which is what openssl makes
// without a crlnumber. Package x509 requires it. The file is trusted, so its signature does not matter.
func asSecondVersion(der []byte) []byte {
	var list struct{ Body, Algorithm, Signature asn1.RawValue }
	rest, err := asn1.Unmarshal(der, &list)
	if err != nil || bytes.HasPrefix(list.Body.Bytes, []byte{asn1.TagInteger}) {
		return der
	}
	list.Body.Bytes, list.Body.FullBytes = append([]byte{asn1.TagInteger, 1, 1}, list.Body.Bytes...), nil
	if versioned, err := asn1.Marshal(list); err == nil {
		return append(versioned, rest...)
	}
	return der
}

func (r revocations) check(state tls.ConnectionState) error {
	for _, cert := range slices.Concat(state.VerifiedChains...) {
		if r[revocation{cert.Issuer.String(), cert.SerialNumber.String()}] {
			return fmt.Errorf("the certificate of %q has been revoked", cert.Subject.CommonName)
		}
	}
	return nil
}
