package config

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
)

// openSides loads a replica's certificates, with authentication on. It has no authority for clients if that is empty.
func openSides(t *testing.T, own certstest.Pair, peers, clients string) Certificates {
	t.Helper()
	server := certstest.Authority(t, "server")
	s := Security{
		CertFile: server.CertFile, KeyFile: server.KeyFile, TrustedCAFile: clients,
		PeerCertFile: own.CertFile, PeerKeyFile: own.KeyFile, PeerTrustedCAFile: peers,
	}
	c, err := s.OpenCertificates(slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	c.Boundary.Hold(true)
	return c
}

func expectPeer(t *testing.T, what string, c Certificates, root, caller certstest.Pair, want bool) {
	t.Helper()
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_, _ = tls.Client(far, caller.Trusting(root)).Read(make([]byte, 1))
	}()
	if err := tls.Server(near, c.Peer.Server()).Handshake(); (err == nil) != want {
		t.Errorf("%s at the peer port: %v", what, err)
	}
}

// Promises: access-1.
func TestRetiredAuthorityOfClientsMakesNoPeers(t *testing.T) {
	root := certstest.Authority(t, "company")
	services := root.Issue(t, "services")
	retired, current := services.Issue(t, "old clients"), services.Issue(t, "new clients")
	clients, machine := certstest.Bundle(t, retired), retired.Issue(t, "machine")
	c := openSides(t, root.Issue(t, "replica"), root.CertFile, clients)
	expectPeer(t, "a client", c, root, machine, false)
	certstest.Replace(t, clients, certstest.Bundle(t, current))
	expectPeer(t, "a former client", c, root, machine, false)
	expectPeer(t, "a replica", c, root, root.Issue(t, "replica"), true)
	expectPeer(t, "another replica's client", openSides(t, root.Issue(t, "replica"), root.CertFile, ""), root, machine, false)
}

// Promises: access-1.
func TestIssuerUnderBothRootsMakesNoPeers(t *testing.T) {
	peers, clients := certstest.Authority(t, "peers"), certstest.Authority(t, "clients")
	issuer := clients.Issue(t, "issuer")
	c := openSides(t, peers.Issue(t, "replica"), peers.CertFile, clients.CertFile)
	expectPeer(t, "a client", c, peers, peers.CrossSign(t, issuer).Issue(t, "machine"), false)
}

func TestPeersComeFromAListedIssuerOrTheReplicasOwn(t *testing.T) {
	root := certstest.Authority(t, "root")
	east, west := root.Issue(t, "east"), root.Issue(t, "west")
	peers := certstest.Bundle(t, root)
	c := openSides(t, east.Issue(t, "replica"), peers, "")
	expectPeer(t, "the same issuer", c, root, east.Issue(t, "replica"), true)
	expectPeer(t, "the root", c, root, root.Issue(t, "replica"), true)
	expectPeer(t, "an issuer below its own", c, root, east.Issue(t, "rack").Issue(t, "replica"), false)
	expectPeer(t, "another issuer", c, root, west.Issue(t, "replica"), false)
	certstest.Replace(t, peers, certstest.Bundle(t, root, west))
	expectPeer(t, "another issuer once it is listed", c, root, west.Issue(t, "replica"), true)
}
