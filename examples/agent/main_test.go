package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func newClient(t *testing.T, c *cluster.Cluster) *client.Client {
	own, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: c.ClientTLS()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = own.Close() })
	return own
}

func TestASuccessorTakesOverAndFencesTheFirstAgent(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Size: 1, TLS: true, MutualTLS: true})
	own := newClient(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// configure sets the configuration, waits for its report, and returns who made that.
	configure := func(config string) (token int64, lease clientv3.LeaseID) {
		t.Helper()
		must(own.Put(ctx, "/config/web", config))
		must(nil, cluster.Poll(ctx, func() error {
			got, err := own.Get(ctx, "/status/web")
			if err != nil || got.Count == 0 {
				return errors.Join(err, errors.New("no report"))
			}
			lease = clientv3.LeaseID(got.Kvs[0].Lease)
			_, err = fmt.Sscanf(string(got.Kvs[0].Value), "token=%d config="+config, &token)
			return err
		}))
		return token, lease
	}

	ended, dir := make(chan error, 2), t.TempDir()
	go func() { ended <- run(ctx, own, "web", dir) }()
	first, lease := configure("one")
	go func() { ended <- run(ctx, own, "web", "") }()
	must(nil, c.Node(0).Restart())
	if again, _ := configure("two"); again != first {
		t.Fatalf("the owner changed from token %d to %d across a restart", first, again)
	}

	must(own.Revoke(ctx, lease))
	if second, _ := configure("three"); second <= first {
		t.Errorf("token %d follows %d", second, first)
	}
	if err := <-ended; !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("the first agent ended with %v", err)
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the second agent ended with %v", err)
	}
}

// This is the agent's report, as one makes it that was paused past its lease.
func TestAStaleReportIsFenced(t *testing.T) {
	own := newClient(t, clustertest.Start(t, cluster.Options{Size: 1, TLS: true, MutualTLS: true}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const key = "/status/web"
	stale, err := own.Register(ctx, client.RegisterOptions{TTL: leaseTTL, Keys: map[string]string{key: "starting"}})
	must(err)
	defer stale.Close()
	got, err := own.Get(ctx, key)
	must(err)
	_, err = own.Revoke(ctx, clientv3.LeaseID(got.Kvs[0].Lease))
	must(err)
	successor, err := own.Register(ctx, client.RegisterOptions{TTL: leaseTTL, Keys: map[string]string{key: "successor"}})
	must(err)
	defer successor.Close()

	if err := stale.Put(ctx, key, "stale"); !errors.Is(err, client.ErrLeaseLost) {
		t.Errorf("a stale report gave %v", err)
	}
	got, err = own.Get(ctx, key)
	must(err)
	if value := string(got.Kvs[0].Value); value != "successor" {
		t.Errorf("the report is %q", value)
	}
}
