package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
)

var errWouldShare = errors.New("with the new files a client's certificate would pass for a replica's, and authentication is on")

// A Boundary keeps clients' certificates from passing for replicas'. A nil
// Boundary has nothing to keep apart.
//
// The files cannot show every way from the peers' authority to the clients', as a
// caller brings its own intermediates. So each handshake looks at the chain too.
type Boundary struct {
	peers, clients *Store
	shared, held   atomic.Bool
}

// Separate puts a Boundary between two stores, before either is used. It returns
// nil unless both have authorities, or if peers are told from clients by name.
func Separate(peers, clients *Store) *Boundary {
	if peers == nil || clients == nil || peers.files.Authorities == "" || clients.files.Authorities == "" || peers.files.named() {
		return nil
	}
	b := &Boundary{peers: peers, clients: clients}
	b.shared.Store(overlap(peers.current, clients.current))
	peers.boundary, clients.boundary, clients.mu = b, b, peers.mu
	return b
}

// Shared reports whether the two sides now have one authority, so that no handshake can tell them apart.
func (b *Boundary) Shared() bool {
	if b == nil {
		return false
	}
	if !b.held.Load() { // else new files cannot make it so
		b.peers.refreshed()
	}
	return b.shared.Load()
}

// Hold says whether to refuse new files that would make the authority shared.
func (b *Boundary) Hold(held bool) {
	if b != nil {
		b.held.Store(held)
	}
}

// accept decides on the new contents of either store, under the lock that the two share.
func (b *Boundary) accept(s *Store, loaded *contents) error {
	if b == nil {
		return nil
	}
	other, shared := b.clients, overlap(loaded, b.clients.current)
	if s == b.clients {
		other, shared = b.peers, overlap(b.peers.current, loaded)
	}
	if shared && b.held.Load() && !b.shared.Load() {
		return errWouldShare
	}
	b.shared.Store(shared)
	if errors.Is(other.failure, errWouldShare) {
		other.stamps = nil // its new files may suit these
	}
	return nil
}

// check refuses the other end of a peer connection if a clients' authority vouches for it.
func (b *Boundary) check(s *Store, state tls.ConnectionState) error {
	if b == nil || s != b.peers || b.Shared() {
		return nil
	}
	if b.clients.latest().vouchesFor(state.VerifiedChains) {
		return fmt.Errorf("the certificate of %q comes from the clients' authority: give replicas another, or set --peer-cert-allowed-cn",
			state.PeerCertificates[0].Subject.CommonName)
	}
	return nil
}

// overlap reports whether one side's authority is or signs the other's, or this
// replica's own peer certificate would be taken for a client's.
func overlap(peers, clients *contents) bool {
	for _, ours := range peers.authorities {
		for _, theirs := range clients.authorities {
			if sameKey(ours, theirs) || theirs.CheckSignatureFrom(ours) == nil || ours.CheckSignatureFrom(theirs) == nil {
				return true
			}
		}
	}
	return slices.ContainsFunc([]*tls.Config{peers.server, peers.client}, func(own *tls.Config) bool {
		return clients.vouchesFor(peers.chainsOf(own)) || len(clients.chainsOf(own)) > 0
	})
}

// chainsOf returns the ways from the certificate that config presents to c's authorities.
func (c *contents) chainsOf(config *tls.Config) [][]*x509.Certificate {
	own := config.Certificates[0]
	options := x509.VerifyOptions{Roots: c.client.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, intermediate := range intermediatesOf(own) {
		options.Intermediates.AddCert(intermediate)
	}
	chains, _ := own.Leaf.Verify(options) // no peer accepts one that fails
	return chains
}

// vouchesFor reports whether any chain passes through one of c's authorities.
func (c *contents) vouchesFor(chains [][]*x509.Certificate) bool {
	return anyKeyOf(c.authorities, slices.Concat(chains...))
}

// sameKey also matches an authority that has been renewed or cross-signed.
func sameKey(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo)
}
