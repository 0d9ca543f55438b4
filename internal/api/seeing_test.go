package api_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// awaitOutput runs a command against the first node until what it prints matches.
func (h harness) awaitOutput(pattern string, args ...string) {
	h.t.Helper()
	args = append(args, "--endpoints", h.Node(0).ClientURL)
	h.expect(args[0], cluster.Poll(h.ctx, func() error {
		output, _ := exec.CommandContext(h.ctx, clustertest.Binary(h.t), args...).CombinedOutput()
		if !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("it printed %s", output)
		}
		return nil
	}), nil)
}

func TestTopByTimeRanksAListerAboveABusierReader(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	client := h.client(h.Node(0))
	ctx, stop := context.WithCancel(h.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() {
		for ctx.Err() == nil {
			for range 10 {
				_, _ = client.Get(ctx, "/victim/k") // top would show it if these failed
			}
			sorted := clientv3.WithSort(clientv3.SortByValue, clientv3.SortAscend)
			_, _ = client.Get(ctx, "/lister/", clientv3.WithPrefix(), sorted)
		}
	})
	h.awaitOutput(`PREFIX.*\n/victim/.*\n/lister/`, "top", "--for=500ms")
	h.awaitOutput(`PREFIX.*\n/lister/.*\n/victim/`, "top", "--for=500ms", "--by=time")
}

func TestStatusShowsSyncsAndAReadReplicaThatHasGone(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	gone, staying := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.expect("start", errors.Join(gone.WaitHealthy(h.ctx), staying.WaitHealthy(h.ctx)), nil)
	h.awaitOutput(`Log syncs at \S+: \S+ on average`, "status")
	time.Sleep(3 * time.Second) // for it to be listed
	gone.Kill()
	h.awaitOutput(`are absent: `+gone.Name+`\.`, "status", "--for=100ms")
}

func TestClientsListsIdleConnectionsByUser(t *testing.T) {
	f := startFleet(t, 1)
	for _, name := range []string{"m-1", "m-1", "m-2"} {
		f.watch(f.clientWith(clientv3.Config{Token: f.jwt(name, time.Hour)}, f.Node(0)), "/s/jwt:"+name+"/k")
	}
	const rows = `AGENT\n\S+ +jwt:m-1 +127.0.0.1 +2 +2 +grpc-go\S+\n\S+ +jwt:m-2 +127.0.0.1 +1 +1 +\S+\n$`
	f.awaitOutput(rows, "clients", "jwt:", "--user", "root:"+password)
	f.awaitOutput("permission denied", "clients", "--user", "machine:"+password)
}
