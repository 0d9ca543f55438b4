package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/memory"
)

func cacheFor(authority certstest.Pair) *chainCache {
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	return newChainCache([]*x509.Certificate{authority.Leaf}, roots)
}

func TestClientsWithOneCertificateShareItsVerification(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	s, client := open(t, ca.Issue(t, "server"), Files{Authorities: ca.CertFile}), ca.Issue(t, "client")
	s.open.scheduled = true
	first, second := accept(t, s.Server(), client.Trusting(ca)), accept(t, s.Server(), client.Trusting(ca))
	firstChains, secondChains := s.Track(first, nil, nil), s.Track(second, nil, nil)
	leaf := firstChains[0][0]
	if !leaf.Equal(client.Leaf) || secondChains[0][0] != leaf {
		t.Errorf("the second connection was verified anew, or the first as %q", leaf.Subject.CommonName)
	}
	if second.ConnectionState().PeerCertificates[0] != leaf {
		t.Error("the second connection keeps a copy of the certificate")
	}
}

// Promises: access-3.
func TestAKnownCertificateIsStillCheckedInEachHandshake(t *testing.T) {
	ca, other := certstest.Authority(t, "ca"), certstest.Authority(t, "other")
	authorities, list := certstest.Bundle(t, ca), ca.Revoke(t)
	s := open(t, ca.Issue(t, "server"), Files{Authorities: authorities, Revocations: list})
	stolen, honest := ca.Issue(t, "stolen"), ca.Issue(t, "honest")
	expect := func(stage string, client certstest.Pair, want bool) {
		t.Helper()
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			config := client.Trusting(ca)
			config.MaxVersion = version
			if _, err := shake(t, s.Server(), config); (err == nil) != want {
				t.Errorf("%s, in %s: %v", stage, tls.VersionName(version), err)
			}
		}
	}
	expect("at first", stolen, true)
	keyless := stolen
	keyless.PrivateKey = honest.PrivateKey
	expect("with another key", keyless, false)
	expect("with the same name from another authority", other.Issue(t, "stolen"), false)
	certstest.Replace(t, list, ca.Revoke(t, stolen))
	expect("revoked", stolen, false)
	expect("revoked, and known again", stolen, false)
	expect("not revoked", honest, true)
	certstest.Replace(t, authorities, other.CertFile)
	expect("without its authority", honest, false)
}

func TestAKnownChainEndsWithAnyOfItsCertificates(t *testing.T) {
	for _, first := range []string{"authority", "issuer", "client"} {
		synctest.Test(t, func(t *testing.T) {
			expiry := func(name string) time.Time {
				if name == first {
					return time.Now().Add(time.Minute)
				}
				return time.Now().Add(time.Hour)
			}
			ca := certstest.Authority(t, "root").IssueUntil(t, "authority", expiry("authority"))
			issuer := ca.IssueUntil(t, "issuer", expiry("issuer"))
			shown := []*x509.Certificate{issuer.IssueUntil(t, "client", expiry("client")).Leaf, issuer.Leaf}
			cache := cacheFor(ca)
			if _, err := cache.verify(shown); err != nil {
				t.Fatal(err)
			}
			if _, err := cache.verify(shown[:1]); err == nil {
				t.Error("a certificate passes without its issuer")
			}
			time.Sleep(time.Minute + time.Second)
			if _, err := cache.verify(shown); !errors.As(err, new(*tls.CertificateVerificationError)) {
				t.Errorf("once the %s has expired: %v", first, err)
			}
		})
	}
}

func TestTheCacheOfChainsIsBounded(t *testing.T) {
	cache := newChainCache(nil, nil)
	fit := int(memory.Budget(chainCacheBytes) / largestCached)
	for i := range 2 * fit {
		cache.remember(fingerprint{byte(i), byte(i >> 8)}, passedChains{bytes: largestCached})
	}
	if len(cache.passed) != fit {
		t.Errorf("it has %d entries, and room for %d", len(cache.passed), fit)
	}
}

// BenchmarkVerifyingAChain times what the cache saves of a handshake.
func BenchmarkVerifyingAChain(b *testing.B) {
	ca := certstest.Authority(b, "ca")
	shown := []*x509.Certificate{ca.Issue(b, "client").Leaf}
	for name, known := range map[string]bool{"known": true, "new": false} {
		b.Run(name, func(b *testing.B) {
			cache := cacheFor(ca)
			for b.Loop() {
				if !known {
					cache.forget(fingerprintOf(shown))
				}
				if _, err := cache.verify(shown); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
