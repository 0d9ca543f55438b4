package server

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Of two voters, neither can write without the other. Only one of them learns of the revocation.
func TestRevokedPeerLosesItsOpenConnections(t *testing.T) {
	authority, ctx := certstest.Authority(t, "peers"), testContext(t)
	pairs := []certstest.Pair{authority.Issue(t, "kept"), authority.Issue(t, "stolen")}
	lists := []string{authority.Revoke(t), authority.Revoke(t)}
	c := clustertest.New(t, cluster.Options{Size: 2, TLS: true})
	for i, n := range c.Nodes() {
		check(t, n.StartWith([]string{
			"--peer-cert-file", pairs[i].CertFile, "--peer-key-file", pairs[i].KeyFile,
			"--peer-trusted-ca-file", certstest.Bundle(t, authority), "--peer-crl-file", lists[i],
		}, nil))
	}
	put := func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := pb.NewKVClient(c.Node(1).Conn()).Put(ctx, &pb.PutRequest{Key: []byte("key")})
		return err
	}
	check(t, cluster.Poll(ctx, put))

	certstest.Replace(t, lists[0], authority.Revoke(t, pairs[1]))
	check(t, cluster.Poll(ctx, func() error {
		if put() == nil || !strings.Contains(c.Node(0).Log(), "has been revoked") {
			return errors.New("the revoked peer has not been cut off")
		}
		return nil
	}))

	certstest.Replace(t, lists[0], authority.Revoke(t))
	check(t, cluster.Poll(ctx, put))
}
