package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"os"
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
)

func TestChainCutAnywhereInItsLastBlockIsRefused(t *testing.T) {
	own := certstest.Authority(t, "root").Issue(t, "intermediate").Issue(t, "server")
	whole, err := os.ReadFile(own.CertFile)
	if err != nil {
		t.Fatal(err)
	}
	for end := bytes.LastIndex(whole, []byte("-----BEGIN")) + 1; end <= len(whole); end++ {
		if err := os.WriteFile(own.CertFile, whole[:end], 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadPair(own.CertFile, own.KeyFile); (err == nil) != (end >= len(whole)-1) {
			t.Fatalf("with %d of %d bytes: %v", end, len(whole), err)
		}
	}
}

func TestRevocationListWithNoVersionIsInForce(t *testing.T) {
	authority := certstest.Authority(t, "authority")
	revoked := authority.Issue(t, "machine")
	path := authority.Revoke(t, revoked)
	text, readErr := os.ReadFile(path)
	block, _ := pem.Decode(text)
	var list struct{ Body, Algorithm, Signature asn1.RawValue }
	_, parseErr := asn1.Unmarshal(block.Bytes, &list)
	const versionBytes = 3
	list.Body.Bytes, list.Body.FullBytes = list.Body.Bytes[versionBytes:], nil
	der, encodeErr := asn1.Marshal(list)
	writeErr := os.WriteFile(path, der, 0o600)
	loaded, loadErr := loadRevocations(path)
	if err := errors.Join(readErr, parseErr, encodeErr, writeErr, loadErr); err != nil {
		t.Fatal(err)
	}
	if loaded.check(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{revoked.Leaf}}}) == nil {
		t.Error("the revoked certificate passes")
	}
}
