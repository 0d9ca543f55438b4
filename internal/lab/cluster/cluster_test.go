package cluster_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestCutOffLeaderIsReplaced(t *testing.T) { replaceCutOffLeader(t, nil) }

func replaceCutOffLeader(t *testing.T, command []string) {
	for name, cut := range map[string]cluster.Cut{"black hole": cluster.BlackHole, "reset, TLS": cluster.Reset} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Command: command, Size: 3, Proxy: true, TLS: cut == cluster.Reset})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			old, err := c.Leader(ctx)
			if err != nil {
				t.Fatal(err)
			}
			c.Partition(cut, old)
			err = cluster.Poll(ctx, func() error {
				leader, err := c.Leader(ctx)
				if leader == old {
					return errors.New("the same leader")
				}
				return err
			})
			c.Heal()
			if err := errors.Join(err, c.WaitHealthy(ctx), old.Terminate(ctx), old.Crashed()); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestDelayAndCapSlowAWriteDown(t *testing.T) {
	const least = 200 * time.Millisecond
	c := clustertest.Start(t, cluster.Options{Size: 2, Proxy: true})
	for _, link := range []cluster.Link{{Delay: least / 2}, {BytesPerSecond: 1_000_000}} {
		c.SetLinks(c.Nodes(), c.Nodes(), link)
		began := time.Now()
		// Whether it succeeds is the server's affair; it cannot succeed sooner.
		_, err := pb.NewKVClient(c.Node(0).Conn()).Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 220_000)})
		if took := time.Since(began); err == nil && took < least {
			t.Errorf("over %+v a write took only %v", link, took)
		}
	}
}

// This proves most on busy processors.
func TestAPausedNodeAnswersNothing(t *testing.T) {
	n := clustertest.Start(t, cluster.Options{Size: 1}).Node(0)
	for range 50 {
		if err := n.WaitHealthy(t.Context()); err != nil {
			t.Fatal(err)
		}
		n.Pause()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		_, err := pb.NewMaintenanceClient(n.Conn()).Status(ctx, &pb.StatusRequest{})
		cancel()
		n.Resume()
		if err == nil {
			t.Fatal("it answered")
		}
	}
}

func TestCrashIsReportedWithItsCause(t *testing.T) {
	c := clustertest.New(t, cluster.Options{Size: 1, Command: []string{clustertest.Binary(t), "no-such-command"}})
	if err := c.StartAll(); err != nil {
		t.Fatal(err)
	}
	if err := c.WaitHealthy(t.Context()); err == nil || !strings.Contains(err.Error(), "no-such-command") {
		t.Errorf("waiting for a dead node gives %v", err)
	}
}
