//go:build faults

package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A paused process is as silent as a dark zone: its connections stay open.
func TestAFleetKeepsItsLeasesWhenAReplicaGoesDark(t *testing.T) {
	const agents = 20
	c := clustertest.Start(t, cluster.Options{Size: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	operator := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()[1:]})
	ended := make(chan error, agents)
	for i := range agents {
		own := newClient(t, c)
		go func() { ended <- run(ctx, own, fmt.Sprint(i), "") }()
	}
	// await waits until every agent has reported a configuration, and has renewed its lease since a time.
	await := func(config string, since time.Time) {
		t.Helper()
		err := cluster.Poll(ctx, func() error {
			if len(ended) > 0 {
				t.Fatalf("an agent ended: %v", <-ended)
			}
			reports, err := operator.Get(ctx, "/status/", clientv3.WithPrefix())
			if err != nil || reports.Count != agents {
				return fmt.Errorf("not all have reported: %w", err)
			}
			for _, kv := range reports.Kvs {
				lease, err := operator.TimeToLive(ctx, clientv3.LeaseID(kv.Lease))
				if err != nil {
					return err
				}
				age := leaseTTL - time.Duration(lease.TTL)*time.Second
				if age > time.Since(since) || !strings.HasSuffix(string(kv.Value), "="+config) {
					return fmt.Errorf("%s says %q, and renewed %v ago", kv.Key, kv.Value, age)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	await("", time.Time{})

	c.Node(0).Pause()
	afterAnyElection := time.Now().Add(5 * time.Second)
	for i := range agents {
		if err := cluster.Poll(ctx, func() error { _, err := operator.Put(ctx, fmt.Sprint("/config/", i), "dark"); return err }); err != nil {
			t.Fatal(err)
		}
	}
	await("dark", afterAnyElection)
}
