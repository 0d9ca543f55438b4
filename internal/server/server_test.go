package server

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/status"
)

func testContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func swapline(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(testContext(t), clustertest.Binary(t), arguments...).CombinedOutput()
	return string(output), err
}

func freePort(t *testing.T) string {
	_, port, _ := strings.Cut(clustertest.FreeAddress(t), ":")
	return port
}

func enableAuth(ctx context.Context, client *clientv3.Client) error {
	// These two fail on a second try, and AuthEnable says so if they never worked.
	_, _ = client.UserAdd(ctx, "root", "secret")
	_, _ = client.UserGrantRole(ctx, "root", "root")
	_, err := client.AuthEnable(ctx)
	return err
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{Size: 3}), testContext(t)
	_, err := c.AddReadReplica()
	check(t, err)
	check(t, c.WaitHealthy(ctx))
	client := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()})
	events := client.Watch(ctx, "counter/", clientv3.WithPrefix(), clientv3.WithRev(1))

	load, stopLoad := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopLoad()
	var writes atomic.Int64
	for worker := range 16 {
		workers.Go(func() {
			key := fmt.Sprint("counter/", worker)
			for version := int64(1); load.Err() == nil; version++ {
				if _, err := client.Put(ctx, key, "x"); err != nil {
					t.Errorf("put %d of %s: %v", version, key, err)
					return
				}
				writes.Add(1)
				if got, err := client.Get(ctx, key); err != nil || got.Kvs[0].Version != version {
					t.Errorf("get after put %d of %s: %v, %v", version, key, got, err)
					return
				}
			}
		})
	}

	// Each node in turn, and then whichever leads: twice under traffic,
	// and six times as fast as the health check allows.
	for turn := range 12 {
		node, err := c.Leader(ctx)
		check(t, err)
		if turn < 4 {
			node = c.Node(turn)
		}
		check(t, node.Terminate(ctx))
		check(t, node.Start())
		check(t, node.WaitHealthy(ctx))
		if turn >= 5 {
			continue
		}
		// gRPC waits about a second before it dials again.
		check(t, cluster.Poll(ctx, func() error {
			if received, err := node.Metric(ctx, "grpc_server_started_total"); !t.Failed() && received < 10 {
				return fmt.Errorf("the client has not come back to %s: %w", node.Name, err)
			}
			return nil
		}))
	}
	stopLoad()
	workers.Wait()

	for next := int64(2); next < 2+writes.Load(); {
		batch, ok := <-events
		if !ok || batch.Err() != nil {
			t.Fatalf("the watch ended before revision %d: %v", next, batch.Err())
		}
		for _, event := range batch.Events {
			if event.Kv.ModRevision != next {
				t.Fatalf("the watch gave revision %d, want %d", event.Kv.ModRevision, next)
			}
			next++
		}
	}
}

func TestMutualTLSWithAuthenticationAndARenewedCertificate(t *testing.T) {
	ca, ctx := certstest.Authority(t, "ca"), testContext(t)
	own, root := ca.Issue(t, "first"), ca.Issue(t, "root")
	c := clustertest.New(t, cluster.Options{Size: 3, TLS: true, Flags: []string{
		"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", ca.CertFile, "--client-cert-auth",
	}})
	check(t, c.StartAll())
	client := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints(), TLS: root.Trusting(ca)})
	check(t, cluster.Poll(ctx, func() error { return enableAuth(ctx, client) }))

	ask := []string{"status", "--endpoints", c.Node(1).ClientURL, "--cacert", ca.CertFile}
	if output, err := swapline(t, ask...); err == nil {
		t.Errorf("status answered without a certificate:\n%s", output)
	}
	ask = append(ask, "--cert", root.CertFile, "--key", root.KeyFile)
	check(t, cluster.Poll(ctx, func() error {
		output, err := swapline(t, ask...)
		if strings.Count(output, " follower ") != 2 || strings.Count(output, " leader ") != 1 {
			return fmt.Errorf("%w:\n%s", err, output)
		}
		return nil
	}))
	c.Node(2).Kill()
	check(t, cluster.Poll(ctx, func() error {
		output, err := swapline(t, append(ask, "--json")...)
		check(t, err)
		var report status.Cluster
		check(t, json.Unmarshal([]byte(output), &report))
		if r := report.Replicas; len(r) != 3 || r[1].Applied == 0 || r[1].FileBytes == 0 || r[2].Role != status.Unreachable {
			return fmt.Errorf("status --json printed %s", output)
		}
		return nil
	}))

	renewed := ca.Issue(t, "second")
	certstest.Replace(t, own.CertFile, renewed.CertFile)
	certstest.Replace(t, own.KeyFile, renewed.KeyFile)
	conn, err := tls.Dial("tcp", strings.TrimPrefix(c.Node(0).ClientURL, "https://"), root.Trusting(ca))
	check(t, err)
	defer conn.Close()
	if name := conn.ConnectionState().PeerCertificates[0].Subject.CommonName; name != "second" {
		t.Errorf("the replica still shows %q", name)
	}
	check(t, cluster.Poll(ctx, func() error {
		_, err := client.Put(ctx, "after", "renewal")
		return err
	}))
}

func TestAuthenticationIsRefusedBehindAnOpenPeerPort(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{Size: 3}), testContext(t)
	open := c.Node(2)
	everywhere := []string{"--listen-peer-urls=" + open.PeerURL + ",http://0.0.0.0:" + freePort(t)}
	check(t, open.Terminate(ctx))
	check(t, open.StartWith(everywhere, nil))
	check(t, c.WaitHealthy(ctx))
	for _, node := range []*cluster.Node{open, c.Node(0)} {
		err := enableAuth(ctx, clustertest.Client(t, clientv3.Config{Endpoints: []string{node.ClientURL}}))
		if err == nil || !strings.Contains(err.Error(), open.Name) || !strings.Contains(err.Error(), "--peer-trusted-ca-file") {
			t.Fatalf("through %s: %v", node.Name, err)
		}
	}

	// Enabled behind its back, it stops on learning of it, and at every later start.
	check(t, open.Terminate(ctx))
	check(t, enableAuth(ctx, clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()[:2]})))
	for run := 1; run <= 2; run++ {
		check(t, open.StartWith(everywhere, nil))
		select {
		case <-open.Exited():
		case <-ctx.Done():
		}
		if open.Crashed() == nil || strings.Count(open.Log(), "error: authentication is on, but anyone can connect") != run {
			t.Fatalf("run %d did not stop with the reason", run)
		}
	}
	check(t, open.Start())
	check(t, open.WaitHealthy(ctx))
}

func TestMetricsPortAndProfiles(t *testing.T) {
	c, ctx := clustertest.Start(t, cluster.Options{Size: 1}), testContext(t)
	node := c.Node(0)
	if _, err := node.Get(ctx, "/debug/pprof/heap"); err == nil {
		t.Error("profiles are served by default")
	}
	check(t, node.Terminate(ctx))
	monitor := "http://127.0.0.1:" + freePort(t)
	check(t, node.StartWith([]string{"--listen-metrics-urls", monitor}, []string{"SWAPLINE_ENABLE_PPROF=true"}))
	check(t, node.WaitHealthy(ctx))
	for _, path := range []string{"/", "/status", "/metrics", "/readyz", "/debug/pprof/heap"} {
		response, err := http.Get(monitor + path)
		check(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("%s: %s", path, response.Status)
		}
	}
	brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := clustertest.Client(t, clientv3.Config{Endpoints: []string{monitor}}).Get(brief, "key"); err == nil {
		t.Error("the metrics port serves the store")
	}
}

func TestSystemdIsToldOfTheStart(t *testing.T) {
	path := "@" + rand.Text()
	socket, err := net.ListenPacket("unixgram", path)
	check(t, err)
	defer socket.Close()
	clustertest.Start(t, cluster.Options{Size: 1, Env: []string{"NOTIFY_SOCKET=" + path}})
	check(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 100)
	if n, _, err := socket.ReadFrom(message); string(message[:max(n, 0)]) != "READY=1" {
		t.Errorf("got %q, %v", message, err)
	}
}

func TestMistakesOnTheCommandLine(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()
	for flags, want := range map[string]string{
		"--check --wal-dir /wal --auto-tls=true":               "etcd's --auto-tls cannot be ignored",
		"--check --data-dirr x":                                `did you mean "--data-dir"`,
		"--listen-client-urls http://" + taken.Addr().String(): "--listen-client-urls: listen tcp",
	} {
		if output, err := swapline(t, strings.Fields("serve "+flags)...); err == nil || !strings.Contains(output, want) {
			t.Errorf("%s: got %q, want %q", flags, output, want)
		}
	}
}
