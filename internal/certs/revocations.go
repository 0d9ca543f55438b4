package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509/pkix"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/swapline/swapline/internal/keyfile"
)

// revocations has the revoked serial numbers under each issuer.
type revocations map[issuerName]serialSet

// An issuerName is a distinguished name without what RFC 5280, section 7.1, says
// to ignore: letter case, extra spaces, and the way in which a letter is composed.
type issuerName string

func normalise(name pkix.Name) issuerName {
	parts := make([]string, len(name.Names))
	for i, part := range name.Names {
		words := strings.Fields(norm.NFKC.String(cases.Fold().String(fmt.Sprint(part.Value))))
		parts[i] = fmt.Sprintf("%v=%q", part.Type, words)
	}
	slices.Sort(parts)
	return issuerName(strings.Join(parts, ","))
}

func loadRevocations(path string) (revocations, error) {
	if path == "" {
		return nil, nil
	}
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text := keyfile.Clean(saved)
	lists, err := keyfile.Blocks(text, "X509 CRL")
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if lists == nil {
		lists = [][]byte{saved} // etcd takes DER
	} else if bytes.IndexByte(text, 0) >= 0 { // every list in DER or UTF-16 has one
		return nil, fmt.Errorf("%s holds binary data beside its PEM blocks: convert each list to PEM, as plain text", path)
	}
	revoked := revocations{}
	for _, der := range lists {
		if err := readRevocationList(der, revoked.add); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return revoked, nil
}

func (r revocations) add(issuer issuerName, serial serialNumber) {
	serials := r[issuer]
	if serials == nil {
		serials = serialSet{}
		r[issuer] = serials
	}
	serials.add(serial)
}

// check refuses a certificate that is listed under its issuer, or under any authority above that.
func (r revocations) check(state tls.ConnectionState) error {
	if len(r) == 0 {
		return nil
	}
	for _, chain := range state.VerifiedChains {
		for i, highest := range chain {
			serials := r[normalise(highest.Issuer)]
			for _, cert := range chain[:i+1] {
				if serials.has(serialOf(cert.SerialNumber)) {
					return fmt.Errorf("the certificate of %q has been revoked: %q lists serial number %X", cert.Subject.CommonName, highest.Issuer, cert.SerialNumber)
				}
			}
		}
	}
	return nil
}
