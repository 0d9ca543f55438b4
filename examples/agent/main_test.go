package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestASuccessorTakesOverAndFencesTheFirstAgent(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Size: 1})
	client := clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints()})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// configure sets the configuration, waits for its report, and returns the agent that made it.
	configure := func(config string) agent {
		t.Helper()
		must(client.Put(ctx, "/config/web", config))
		a := agent{client: client, name: "web"}
		must(nil, cluster.Poll(ctx, func() error {
			got, err := client.Get(ctx, "/status/web")
			if err != nil || got.Count == 0 {
				return errors.Join(err, errors.New("no report"))
			}
			a.lease = clientv3.LeaseID(got.Kvs[0].Lease)
			a.claim = fmt.Sprintf("/owner/web/%x", a.lease)
			_, err = fmt.Sscanf(string(got.Kvs[0].Value), "token=%d config="+config, &a.token)
			return err
		}))
		return a
	}

	ended := make(chan error, 2)
	go func() { ended <- run(ctx, client, "web") }()
	first := configure("one")
	go func() { ended <- run(ctx, client, "web") }()
	must(nil, c.Node(0).Restart())
	must(nil, c.WaitHealthy(ctx))
	must(client.Get(ctx, "reconnected"))
	if again := configure("two"); again.token != first.token {
		t.Fatalf("the owner changed from token %d to %d across a restart", first.token, again.token)
	}

	must(client.Revoke(ctx, first.lease))
	if second := configure("three"); second.token <= first.token {
		t.Errorf("token %d follows %d", second.token, first.token)
	}
	if err := first.apply(ctx, []byte("stale")); !errors.Is(err, errFenced) {
		t.Errorf("a stale report gave %v", err)
	}
	if err := <-ended; !errors.Is(err, errFenced) {
		t.Errorf("the first agent ended with %v", err)
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the second agent ended with %v", err)
	}
}
