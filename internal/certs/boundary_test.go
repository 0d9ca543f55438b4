package certs

import (
	"testing"

	"github.com/swapline/swapline/internal/certs/certstest"
)

// expectPeer requires a certificate to be taken for a peer's, or not, whichever end dials.
func expectPeer(t *testing.T, what string, peers *Store, authority, other certstest.Pair, want bool) {
	t.Helper()
	_, inbound := shake(t, peers.Server(), other.Trusting(authority))
	_, outbound := shake(t, open(t, other, Files{}).Server(), peers.Client())
	if (inbound == nil) != want || (outbound == nil) != want {
		t.Errorf("%s: inbound %v, outbound %v", what, inbound, outbound)
	}
}

func TestAllowedNamesBindBothEnds(t *testing.T) {
	ca := certstest.Authority(t, "ca")
	peers := open(t, ca.Issue(t, "replica"), Files{Authorities: ca.CertFile, Names: []string{"replica"}})
	expectPeer(t, "the allowed name", peers, ca, ca.Issue(t, "replica"), true)
	expectPeer(t, "another name", peers, ca, ca.Issue(t, "machine"), false)
}

func TestNoChainThroughTheClientsAuthorityMakesAPeer(t *testing.T) {
	root := certstest.Authority(t, "root")
	division := root.Issue(t, "division")
	issuer := division.Issue(t, "clients")
	clients := open(t, issuer, Files{Authorities: certstest.Bundle(t, issuer)})
	peers := open(t, root.Issue(t, "replica"), Files{Authorities: root.CertFile})
	if Separate(peers, clients).Shared() {
		t.Error("the replica's own certificate is no client's, yet the authority counts as shared")
	}
	expectPeer(t, "a replica", peers, root, division.Issue(t, "replica"), true)
	expectPeer(t, "a client", peers, root, issuer.Issue(t, "machine"), false)
	expectPeer(t, "a client further down", peers, root, issuer.Issue(t, "rack").Issue(t, "machine"), false)

	peers = open(t, issuer.Issue(t, "replica"), Files{Authorities: root.CertFile})
	if !Separate(peers, clients).Shared() {
		t.Error("replicas are issued as clients are, yet the authority does not count as shared")
	}
	expectPeer(t, "a replica issued as a client", peers, root, issuer.Issue(t, "replica"), true)
}

func TestReloadSharesNoAuthorityWhileHeld(t *testing.T) {
	for _, reloaded := range []string{"peers", "clients"} {
		for _, held := range []bool{false, true} {
			forPeers, forClients := certstest.Authority(t, "peers"), certstest.Authority(t, "clients")
			peers := open(t, forPeers.Issue(t, "replica"), Files{Authorities: forPeers.CertFile})
			boundary := Separate(peers, open(t, forClients.Issue(t, "server"), Files{Authorities: forClients.CertFile}))
			boundary.Hold(held)
			changed := map[string]string{"peers": forPeers.CertFile, "clients": forClients.CertFile}[reloaded]
			certstest.Replace(t, changed, certstest.Bundle(t, forPeers, forClients))
			if boundary.Shared() == held {
				t.Errorf("after a reload for %s, held and shared are both %t", reloaded, held)
			}
			expectPeer(t, "a replica", peers, forPeers, forPeers.Issue(t, "replica"), true)
			expectPeer(t, "a client", peers, forPeers, forClients.Issue(t, "machine"), !held && reloaded == "peers")
		}
	}
}

func TestRefusedAuthorityIsTakenOnceTheClientsHaveLeftIt(t *testing.T) {
	a, b, c := certstest.Authority(t, "a"), certstest.Authority(t, "b"), certstest.Authority(t, "c")
	forClients := certstest.Bundle(t, b)
	peers := open(t, a.Issue(t, "replica"), Files{Authorities: a.CertFile})
	Separate(peers, open(t, c, Files{Authorities: forClients})).Hold(true)
	certstest.Replace(t, a.CertFile, certstest.Bundle(t, a, b))
	expectPeer(t, "while clients use it", peers, a, b.Issue(t, "replica"), false)
	certstest.Replace(t, forClients, c.CertFile)
	expectPeer(t, "afterwards", peers, a, b.Issue(t, "replica"), true)
}
