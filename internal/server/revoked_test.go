package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Of two voters, neither can write without the other. Only one of them learns of the revocation.
//
// Promises: access-3.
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

// openClient holds one watch and one HTTP/1 connection, neither of which is ever reopened.
type openClient struct {
	kv    pb.KVClient
	watch pb.Watch_WatchClient
	http1 *tls.Conn
}

func connect(t *testing.T, address string, config *tls.Config) openClient {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	c := openClient{kv: pb.NewKVClient(conn)}
	c.watch, err = pb.NewWatchClient(conn).Watch(testContext(t), grpc.WaitForReady(true))
	check(t, err)
	check(t, c.watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	_, err = c.watch.Recv()
	check(t, err)
	c.http1, err = tls.Dial("tcp", address, config)
	check(t, err)
	t.Cleanup(func() { c.http1.Close() })
	check(t, c.http1.SetDeadline(time.Now().Add(time.Minute)))
	check(t, c.getVersion())
	return c
}

func (c openClient) getVersion() error {
	if _, err := fmt.Fprint(c.http1, "GET /version HTTP/1.1\r\nHost: replica\r\n\r\n"); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(c.http1), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// Promises: access-3.
func TestRevokedClientLosesItsOpenConnections(t *testing.T) {
	authority, retired, ctx := certstest.Authority(t, "clients"), certstest.Authority(t, "retired"), testContext(t)
	server, stolen := authority.Issue(t, "server"), authority.Issue(t, "stolen")
	trusted, list := certstest.Bundle(t, authority, retired), authority.Revoke(t)
	n := clustertest.New(t, cluster.Options{Size: 1, TLS: true, Flags: []string{
		"--cert-file", server.CertFile, "--key-file", server.KeyFile, "--trusted-ca-file", trusted, "--client-crl-file", list,
	}}).Node(0)
	check(t, n.Start())
	as := func(pair certstest.Pair) openClient {
		return connect(t, strings.TrimPrefix(n.ClientURL, "https://"), pair.Trusting(authority))
	}
	kept := as(authority.Issue(t, "kept"))

	for _, step := range []struct {
		client             openClient
		file, with, reason string
	}{
		{as(stolen), list, authority.Revoke(t, stolen), "has been revoked"},
		{as(retired.Issue(t, "old")), trusted, certstest.Bundle(t, authority), "is no longer trusted"},
	} {
		certstest.Replace(t, step.file, step.with)
		if _, err := step.client.watch.Recv(); status.Code(err) != codes.Unavailable {
			t.Fatalf("%s: its watch gave %v", step.reason, err)
		}
		if _, err := step.client.http1.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s: its HTTP/1 connection gave %v", step.reason, err)
		}
		if _, err := step.client.kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}); err == nil {
			t.Fatalf("%s: it can still write", step.reason)
		}
		check(t, cluster.Poll(ctx, func() error { return logHas(n, step.reason) }))
	}

	_, err := kept.kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
	check(t, err)
	if response, err := kept.watch.Recv(); len(response.GetEvents()) != 1 {
		t.Errorf("the watch of a client that is still trusted gave %v, %v", response, err)
	}
	check(t, kept.getVersion())
}

func logHas(n *cluster.Node, text string) error {
	if !strings.Contains(n.Log(), text) {
		return fmt.Errorf("the log does not say %q", text)
	}
	return nil
}

// The new list is a named pipe, so reading it takes as long as the test likes.
//
// Promises: access-3.
func TestPeersAreNotHeardWhileARevocationListIsLate(t *testing.T) {
	authority, ctx := certstest.Authority(t, "peers"), testContext(t)
	lists := []string{authority.Revoke(t), authority.Revoke(t)}
	c := clustertest.New(t, cluster.Options{Size: 2, TLS: true})
	for i, n := range c.Nodes() {
		pair := authority.Issue(t, n.Name)
		check(t, n.StartWith([]string{
			"--peer-cert-file", pair.CertFile, "--peer-key-file", pair.KeyFile,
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

	check(t, syscall.Mkfifo(lists[0]+".pipe", 0o600))
	check(t, os.Rename(lists[0]+".pipe", lists[0]))
	pipe, err := os.OpenFile(lists[0], os.O_WRONLY, 0) // which returns once the replica has begun to read
	check(t, err)
	defer pipe.Close()
	time.Sleep(2 * time.Second) // the promised time
	if put() == nil {
		t.Error("a peer that may be revoked was heard")
	}

	certstest.Replace(t, lists[0], authority.Revoke(t))
	check(t, pipe.Close())
	check(t, cluster.Poll(ctx, put))
}
