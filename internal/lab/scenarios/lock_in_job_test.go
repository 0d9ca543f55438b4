//go:build faults

package scenarios

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestALockCallWaitsForAVeryLongJob(t *testing.T) {
	s := startTroubledAlone(t, cluster.Options{Size: 3})
	s.crowdOneLease(30_000, "deletion")
	leader, followers := s.roles()
	release, deleted, won := s.holdJobs(), make(chan error, 1), make(chan error, 1)
	go func() { deleted <- endings["deletion"](t.Context(), leader) }()
	s.awaitMetric(followers[0], jobRunning, 1)
	go func() {
		_, err := v3lockpb.NewLockClient(followers[0].Conn()).Lock(t.Context(), &v3lockpb.LockRequest{Name: []byte("lock")})
		won <- err
	}()
	time.Sleep(8 * time.Second) // longer than a write is given
	release()
	s.must(<-deleted)
	s.must(<-won)
}
