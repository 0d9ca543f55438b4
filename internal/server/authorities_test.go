package server

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// twoAuthorities is one replica with mutual TLS on both ports, which does not rely on loopback.
type twoAuthorities struct {
	*cluster.Cluster
	t        *testing.T
	peers    certstest.Pair
	peerFile string // the authorities that the replica trusts for peers
	root     *clientv3.Client
}

func startWithAuthorities(t *testing.T, peers, clients certstest.Pair) twoAuthorities {
	asPeer, asServer := peers.Issue(t, "replica"), clients.Issue(t, "server")
	a := twoAuthorities{t: t, peers: peers, peerFile: certstest.Bundle(t, peers)}
	a.Cluster = clustertest.New(t, cluster.Options{Size: 1, TLS: true, Flags: []string{
		"--cert-file", asServer.CertFile, "--key-file", asServer.KeyFile, "--trusted-ca-file", certstest.Bundle(t, clients), "--client-cert-auth",
		"--peer-cert-file", asPeer.CertFile, "--peer-key-file", asPeer.KeyFile, "--peer-trusted-ca-file", a.peerFile,
	}})
	check(t, a.Node(0).StartWith([]string{"--listen-peer-urls=" + strings.Replace(a.Node(0).PeerURL, "127.0.0.1", "0.0.0.0", 1)}, nil))
	a.root = clustertest.Client(t, clientv3.Config{Endpoints: a.Endpoints(), TLS: clients.Issue(t, "root").Trusting(clients)})
	ctx := testContext(t)
	check(t, cluster.Poll(ctx, func() error {
		_, err := a.root.Get(ctx, "key")
		return err
	}))
	return a
}

// expectPeerPort requires the peer port to take a certificate, or to refuse it.
func (a twoAuthorities) expectPeerPort(what string, shown certstest.Pair, want bool) {
	a.t.Helper()
	config := shown.Trusting(a.peers)
	config.MaxVersion = tls.VersionTLS12 // in which the dialler learns of a refusal during the handshake
	conn, err := tls.Dial("tcp", strings.TrimPrefix(a.Node(0).PeerURL, "https://"), config)
	if err == nil {
		conn.Close()
	}
	if (err == nil) != want {
		a.t.Errorf("%s at the peer port: %v", what, err)
	}
}

// Promises: access-1.
func TestClientIssuedFarBelowThePeersRootIsNoPeer(t *testing.T) {
	root := certstest.Authority(t, "root")
	clients := root.Issue(t, "division").Issue(t, "clients")
	a := startWithAuthorities(t, root, clients)
	check(t, enableAuth(testContext(t), a.root))
	a.expectPeerPort("a replica", root.Issue(t, "other"), true)
	a.expectPeerPort("a client", clients.Issue(t, "machine"), false)
}

// Promises: access-1.
func TestReloadedAuthorityLetsNoClientIn(t *testing.T) {
	peers, clients := certstest.Authority(t, "peers"), certstest.Authority(t, "clients")
	a, ctx := startWithAuthorities(t, peers, clients), testContext(t)
	certstest.Replace(t, a.peerFile, certstest.Bundle(t, peers, clients))
	if err := enableAuth(ctx, a.root); !strings.Contains(fmt.Sprint(err), "any client's certificate is accepted") {
		t.Fatalf("enabling authentication under a shared authority gave %v", err)
	}

	certstest.Replace(t, a.peerFile, certstest.Bundle(t, peers))
	check(t, enableAuth(ctx, a.root))
	certstest.Replace(t, a.peerFile, certstest.Bundle(t, peers, clients))
	a.expectPeerPort("a client", clients.Issue(t, "machine"), false)
	a.expectPeerPort("a replica", peers.Issue(t, "other"), true)
	if _, err := a.root.Put(ctx, "key", "value"); err != nil || !strings.Contains(a.Node(0).Log(), "would pass for a replica's") {
		t.Errorf("the replica must go on, and say why it keeps its files: %v", err)
	}
}
