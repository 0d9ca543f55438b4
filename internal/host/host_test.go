package host

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func hosts(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("host-%d", i))
	}
	return names
}

func TestNoClusterHasTwoVotersOnAHostAndNoPortIsUsedTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := Layout{
			Hosts:        hosts(rapid.IntRange(5, 40).Draw(t, "hosts")),
			Clusters:     rapid.IntRange(1, 30).Draw(t, "clusters"),
			ReadReplicas: rapid.IntRange(0, 20).Draw(t, "read replicas"),
			BasePort:     2379, Scheme: "http",
		}
		replicas, err := layout.Replicas()
		if want := layout.Clusters * (Voters + layout.ReadReplicas); err != nil || len(replicas) != want {
			t.Fatalf("placed %d replicas, want %d: %v", len(replicas), want, err)
		}
		taken := map[string]bool{}
		for _, r := range replicas {
			claims := []string{r.Name, r.ClientURL, r.PeerURL}
			if !r.ReadReplica {
				claims = append(claims, fmt.Sprint("a vote of cluster ", r.Cluster, " on host ", r.Host))
			}
			for _, claim := range claims {
				if taken[claim] {
					t.Fatalf("%s is used twice", claim)
				}
				taken[claim] = true
			}
		}
	})
}

func TestABadLayoutNamesItsFlag(t *testing.T) {
	for want, layout := range map[string]Layout{
		"need one each": {Hosts: hosts(4), Clusters: 1, BasePort: 2379},
		"twice":         {Hosts: append(hosts(5), "host-0"), Clusters: 1, BasePort: 2379},
		"bare host":     {Hosts: append(hosts(5), "http://h:1"), Clusters: 1, BasePort: 2379},
		"--base-port":   {Hosts: hosts(5), Clusters: 9, BasePort: 65530},
		"--clusters":    {Hosts: hosts(5), BasePort: 2379},
	} {
		if _, err := layout.Replicas(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestAReplicaThatExitsIsStartedAgainWithItsFlags(t *testing.T) {
	share := Share{
		Layout: Layout{Hosts: hosts(6), Clusters: 1, ReadReplicas: 1, BasePort: 2379, Scheme: "http"},
		Index:  5, Dir: t.TempDir(), Command: []string{"echo"}, Logger: slog.New(slog.DiscardHandler),
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	stopped := make(chan error)
	go func() { stopped <- share.Run(ctx) }()
	var log []byte
	for ctx.Err() == nil && strings.Count(string(log), "--follow=http://host-0:2380,") < 2 {
		time.Sleep(10 * time.Millisecond)
		log, _ = os.ReadFile(filepath.Join(share.Dir, "c0-r0.log"))
	}
	if ctx.Err() != nil {
		t.Errorf("the read replica did not run twice; its log:\n%s", log)
	}
	stop()
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestReplicasShareTheHostsCoresAndMemory(t *testing.T) {
	for _, c := range []struct {
		resources
		replicas int
		want     string
	}{
		{resources{cores: 8, memory: 4 << 30}, 1, "GOMAXPROCS=8 GOMEMLIMIT=2147483648"},
		{resources{cores: 16, memory: 4 << 30}, 8, "GOMAXPROCS=4 GOMEMLIMIT=536870912"},
		{resources{cores: 1, memory: 4 << 30}, 100, "GOMAXPROCS=1 GOMEMLIMIT=134217728"},
		{resources{cores: 8}, 100, "GOMAXPROCS=2"},
	} {
		if got := strings.Join(c.share(c.replicas), " "); got != c.want {
			t.Errorf("one of %d replicas on %+v gets %s, want %s", c.replicas, c.resources, got, c.want)
		}
	}
}

func TestAnOperatorsMemoryLimitIsLeftAlone(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	if hostResources().memory == 0 {
		t.Error("the host's memory is unknown")
	}
	t.Setenv("GOMEMLIMIT", "1GiB")
	if env := hostResources().share(10); len(env) != 1 {
		t.Errorf("a replica gets %v, want no memory limit but the inherited one", env)
	}
}
