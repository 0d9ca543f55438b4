//go:build external

package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestCutOffEtcdLeaderIsReplaced(t *testing.T) {
	for _, cut := range []cluster.Cut{cluster.BlackHole, cluster.Reset} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c := clustertest.Start(t, cluster.Options{Command: []string{"etcd"}, Size: 3, Proxy: true, TLS: cut == cluster.Reset})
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
			if err := errors.Join(err, c.WaitHealthy(ctx), old.WaitMetric(ctx, "etcd_server_leader_changes_seen_total", 2), old.Terminate(ctx)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
