package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
)

func TestIndirectListRevokesForTheIssuerThatItNames(t *testing.T) {
	authority, signer := certstest.Authority(t, "authority"), certstest.Authority(t, "signer")
	own, named, following := signer.Issue(t, "own").Leaf, authority.Issue(t, "named").Leaf, authority.Issue(t, "following").Leaf
	list := &x509.RevocationList{Number: big.NewInt(1)}
	for _, cert := range []*x509.Certificate{own, named, following} {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: time.Now()})
	}
	names, nameErr := asn1.Marshal([]asn1.RawValue{{Class: asn1.ClassContextSpecific, Tag: 4, IsCompound: true, Bytes: named.RawIssuer}})
	list.RevokedCertificateEntries[1].ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 29}, Critical: true, Value: names}}
	der, signErr := x509.CreateRevocationList(rand.Reader, list, signer.Leaf, signer.PrivateKey.(crypto.Signer))
	path := filepath.Join(t.TempDir(), "list")
	writeErr := os.WriteFile(path, der, 0o600)
	loaded, loadErr := loadRevocations(path)
	if err := errors.Join(nameErr, signErr, writeErr, loadErr); err != nil {
		t.Fatal(err)
	}
	bystander := &x509.Certificate{Issuer: own.Issuer, SerialNumber: named.SerialNumber}
	for cert, want := range map[*x509.Certificate]bool{own: true, named: true, following: true, bystander: false} {
		if got := loaded.check(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{cert}}}) != nil; got != want {
			t.Errorf("%q of %q: revoked is %v, want %v", cert.Subject, cert.Issuer, got, want)
		}
	}
}

func TestBinaryListAfterOneInPEMIsRefused(t *testing.T) {
	authority := certstest.Authority(t, "authority")
	path := authority.Revoke(t)
	first, firstErr := os.ReadFile(path)
	second, secondErr := os.ReadFile(authority.Revoke(t, authority.Issue(t, "machine")))
	block, _ := pem.Decode(second)
	if err := errors.Join(firstErr, secondErr, os.WriteFile(path, append(first, block.Bytes...), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := loadRevocations(path); err == nil {
		t.Error("the file was loaded without its second list")
	}
}

func TestListRevokesHoweverItSpellsItsIssuer(t *testing.T) {
	machine := certstest.Authority(t, "Fleet Issuer Köln").Issue(t, "machine")
	for spelling, want := range map[string]bool{
		"FLEET ISSUER KÖLN": true, " Fleet   Issuer Köln ": true, "Fleet Issuer Ko\u0308ln": true,
		"Fleet Issuer Koln": false, "FleetIssuer Köln": false,
	} {
		if got := revokes(t, certstest.Authority(t, spelling).Revoke(t, machine), machine.Leaf); got != want {
			t.Errorf("a list of %q: revoked is %v, want %v", spelling, got, want)
		}
	}
}

func TestListOfAnAuthorityAboveTheIssuerRevokes(t *testing.T) {
	root := certstest.Authority(t, "root")
	issuer, sibling := root.Issue(t, "issuer"), root.Issue(t, "sibling")
	machine := issuer.Issue(t, "machine")
	if !revokes(t, root.Revoke(t, machine), machine.Leaf, issuer.Leaf, root.Leaf) {
		t.Error("the root's list was ignored")
	}
	if !revokes(t, root.Revoke(t, machine), machine.Leaf, issuer.Leaf) {
		t.Error("the root's list was ignored where only the issuer is trusted")
	}
	if revokes(t, sibling.Revoke(t, machine), machine.Leaf, issuer.Leaf, root.Leaf) {
		t.Error("another issuer's list revoked the certificate")
	}
	if revokes(t, issuer.Revoke(t, root), machine.Leaf, issuer.Leaf, root.Leaf) {
		t.Error("the issuer's list revoked the root above it")
	}
}

func revokes(t *testing.T, path string, chain ...*x509.Certificate) bool {
	t.Helper()
	loaded, err := loadRevocations(path)
	if err != nil {
		t.Fatal(err)
	}
	return loaded.check(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{chain}}) != nil
}
