package wide

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/testbed"
)

func TestWorkloadsGetRightAnswers(t *testing.T) {
	for _, w := range workloads {
		if w.Name == "crowded-swap" {
			continue // it saturates the machine, and package bench tests the swap
		}
		t.Run(w.Name, func(t *testing.T) {
			t.Parallel()
			servers := testbed.Options{Server: clustertest.Binary(t) + " serve", Replicas: 1, Dir: t.TempDir()}
			outcome, err := w.Run(t.Context(), Options{Servers: servers, Size: 0.004, Timeout: 2 * time.Minute})
			if err != nil || outcome.Time <= 0 {
				t.Errorf("got %+v, %v", outcome, err)
			}
		})
	}
}
