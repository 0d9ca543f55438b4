package server

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: access-3.
func TestExpiredClientLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	authority, ctx := certstest.Authority(t, "authority"), testContext(t)
	own := authority.Issue(t, "replica")
	n := clustertest.New(t, cluster.Options{Size: 1, TLS: true, Flags: []string{
		"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", authority.CertFile,
	}}).Node(0)
	check(t, n.Start())
	address := strings.TrimPrefix(n.ClientURL, "https://")
	kept := connect(t, address, authority.Issue(t, "kept").Trusting(authority))
	brief := authority.IssueUntil(t, "brief", time.Now().Add(4*time.Second))
	expiring := connect(t, address, brief.Trusting(authority))

	time.Sleep(time.Until(brief.Leaf.NotAfter) + 2*time.Second)
	if _, err := expiring.kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}); err == nil {
		t.Error("an expired certificate reads")
	}
	if expiring.getVersion() == nil {
		t.Error("an expired certificate keeps its HTTP/1 connection")
	}
	check(t, kept.getVersion())
	_, err := kept.kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
	check(t, err)
	_, err = kept.watch.Recv()
	check(t, err)
	if event, err := expiring.watch.Recv(); err == nil {
		t.Errorf("an expired certificate hears %v", event)
	}
}

// Of two voters, neither can write without the other.
//
// Promises: access-3.
func TestExpiredPeerLosesItsOpenConnectionsUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	authority, ctx := certstest.Authority(t, "peers"), testContext(t)
	c := clustertest.New(t, cluster.Options{Size: 2, TLS: true})
	brief := authority.IssueUntil(t, "brief", time.Now().Add(8*time.Second))
	for i, pair := range []certstest.Pair{authority.Issue(t, "kept"), brief} {
		check(t, c.Node(i).StartWith([]string{
			"--peer-cert-file", pair.CertFile, "--peer-key-file", pair.KeyFile,
			"--peer-trusted-ca-file", certstest.Bundle(t, authority),
		}, nil))
	}
	put := func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := pb.NewKVClient(c.Node(1).Conn()).Put(ctx, &pb.PutRequest{Key: []byte("key")})
		return err
	}
	check(t, cluster.Poll(ctx, put))

	time.Sleep(time.Until(brief.Leaf.NotAfter) + 2*time.Second)
	if put() == nil {
		t.Fatal("the expired peer has not been cut off")
	}
	renewed := authority.Issue(t, "brief")
	certstest.Replace(t, brief.KeyFile, renewed.KeyFile)
	certstest.Replace(t, brief.CertFile, renewed.CertFile)
	check(t, cluster.Poll(ctx, put))
}
