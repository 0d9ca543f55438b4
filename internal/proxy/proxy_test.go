package proxy_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/proxy"
)

type fixture struct {
	t                  *testing.T
	ctx                context.Context
	socket, tcpAddress string
}

// start runs a proxy in front of one replica. With mutual TLS it has root's certificate.
func start(t *testing.T, mutualTLS bool) fixture {
	t.Parallel()
	return startBefore(t, clustertest.Start(t, cluster.Options{Size: 1, TLS: mutualTLS, MutualTLS: mutualTLS}), mutualTLS)
}

func startBefore(t *testing.T, c *cluster.Cluster, mutualTLS bool) fixture {
	config := client.Config{Endpoints: c.Endpoints(), TLS: c.ClientTLS(), Logger: slog.New(slog.DiscardHandler)}
	return serve(t, config, mutualTLS)
}

func serve(t *testing.T, config client.Config, lends bool) fixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	dir, err := os.MkdirTemp("", "proxy") // a socket's path is short
	f := fixture{t: t, ctx: ctx, socket: filepath.Join(dir, "s")}
	f.check(err)
	local, err := proxy.ListenUnix(f.socket)
	f.check(err)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	f.tcpAddress = tcp.Addr().String()
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := proxy.Serve(ctx, config, lends, local, tcp); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		cancel()
		serving.Wait()
		_ = os.RemoveAll(dir)
	})
	return f
}

func (f fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f fixture) overTCP(config clientv3.Config) *clientv3.Client {
	config.Endpoints = []string{f.tcpAddress}
	return clustertest.Client(f.t, config)
}

func errorOf[T any](_ T, err error) error { return err }

func TestTheCertificateIsLentOnlyOnTheUnixSocket(t *testing.T) {
	f := start(t, true)
	owner := clustertest.Client(t, clientv3.Config{Endpoints: []string{"unix://" + f.socket}})
	f.check(errorOf(owner.Put(f.ctx, "k", "v")))
	if info, err := os.Stat(f.socket); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the socket is %v, with %v", info, err)
	}
	stranger, pretender := f.overTCP(clientv3.Config{}), f.overTCP(clientv3.Config{Token: "made up"})
	refused := func(when string) {
		t.Helper()
		if _, err := stranger.Get(f.ctx, "k"); !errors.Is(err, rpctypes.ErrUserEmpty) {
			t.Errorf("%s, a caller with no token got %v", when, err)
		}
		if _, err := pretender.Put(f.ctx, "k", ""); err == nil || client.OutcomeUnknown(err) {
			t.Errorf("%s, a caller with a false token got %v", when, err)
		}
		if change := <-stranger.Watch(f.ctx, "k", clientv3.WithRev(1)); change.Err() == nil {
			t.Errorf("%s, a watch with no token got %v", when, change)
		}
	}
	refused("with authentication off")

	f.check(errorOf(owner.UserAdd(f.ctx, "root", "secret")))
	f.check(errorOf(owner.RoleAdd(f.ctx, "root")))
	f.check(errorOf(owner.UserGrantRole(f.ctx, "root", "root")))
	f.check(errorOf(owner.UserAdd(f.ctx, "ann", "secret")))
	f.check(errorOf(owner.RoleAdd(f.ctx, "ann")))
	f.check(errorOf(owner.RoleGrantPermission(f.ctx, "ann", "ann", "", clientv3.PermissionType(clientv3.PermReadWrite))))
	f.check(errorOf(owner.UserGrantRole(f.ctx, "ann", "ann")))
	f.check(errorOf(owner.AuthEnable(f.ctx)))
	refused("with authentication on")

	f.check(errorOf(owner.Put(f.ctx, "k", "v")))
	ann := f.overTCP(clientv3.Config{Username: "ann", Password: "secret"})
	f.check(errorOf(ann.Put(f.ctx, "ann", "v")))
	if _, err := ann.Get(f.ctx, "k"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a user got %v for another's key", err)
	}
}

func TestEveryKindOfCallPasses(t *testing.T) {
	f := start(t, false)
	chained, err := client.New(client.Config{Endpoints: []string{f.tcpAddress}})
	f.check(err)
	defer chained.Close()
	for _, c := range []*clientv3.Client{f.overTCP(clientv3.Config{}), chained.Client} {
		lease, err := c.Grant(f.ctx, 60)
		f.check(err)
		f.check(errorOf(c.KeepAliveOnce(f.ctx, lease.ID)))
		changes := c.Watch(f.ctx, "k", clientv3.WithCreatedNotify())
		<-changes
		large := strings.Repeat("v", 1<<20)
		f.check(errorOf(c.Put(f.ctx, "k", large, clientv3.WithLease(lease.ID))))
		if change := <-changes; len(change.Events) != 1 || string(change.Events[0].Kv.Value) != large {
			t.Errorf("the watch got %d events, and %v", len(change.Events), change.Err())
		}
		got, err := c.Txn(f.ctx).Then(clientv3.OpGet("k")).Commit()
		if err != nil || got.Responses[0].GetResponseRange().Count != 1 {
			t.Errorf("the transaction got %v", err)
		}
		if _, err := c.Put(f.ctx, "k", large+large[:600<<10]); !errors.Is(err, rpctypes.ErrRequestTooLarge) {
			t.Errorf("a large write got %v", err)
		}
		backup, err := c.SnapshotWithVersion(f.ctx)
		f.check(err)
		if size, err := io.Copy(io.Discard, backup.Snapshot); err != nil || size == 0 {
			t.Errorf("the backup has %d bytes, and %v", size, err)
		}
		f.check(errorOf(c.Status(f.ctx, f.tcpAddress)))
		f.check(errorOf(c.Revoke(f.ctx, lease.ID)))
	}
}

func TestASocketInUseIsNotTakenOver(t *testing.T) {
	f := start(t, false)
	if _, err := proxy.ListenUnix(f.socket); err == nil {
		t.Error("a second proxy listens on the socket")
	}
}

func TestABacklogPassesWhole(t *testing.T) {
	f := start(t, false)
	c, value := f.overTCP(clientv3.Config{}), strings.Repeat("v", 20<<10)
	const writes = 40
	for range writes {
		f.check(errorOf(c.Put(f.ctx, "k", value)))
	}
	changes, most := c.Watch(f.ctx, "k", clientv3.WithRev(1)), 0
	for version := int64(1); version <= writes; {
		change, open := <-changes
		if !open || change.Err() != nil {
			t.Fatalf("the watch ended at version %d, with %v", version, change.Err())
		}
		most = max(most, len(change.Events))
		for _, event := range change.Events {
			if event.Kv.Version != version || string(event.Kv.Value) != value {
				t.Fatalf("version %d came as %d, with %d bytes", version, event.Kv.Version, len(event.Kv.Value))
			}
			version++
		}
	}
	if most < 2 {
		t.Error("no response had a backlog")
	}
}
