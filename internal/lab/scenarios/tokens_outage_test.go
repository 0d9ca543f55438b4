//go:build faults

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The two that return are a majority, and may agree on the outage before the survivor has reported any use.
func TestTokenInUseAtASurvivorOutlastsAMajorityThatReturnsTogether(t *testing.T) {
	t.Parallel()
	const ttl = 8 * time.Second
	s := &stage{Cluster: clustertest.Start(t, cluster.Options{Size: 3, Flags: []string{"--auth-token-ttl=8"}}), t: t}
	survivor := s.Node(0)
	s.enableRootLogin(survivor)
	token, kv := s.rootToken(survivor), pb.NewKVClient(survivor.Conn())
	var fault error
	useFor := func(span time.Duration) {
		for end := time.Now().Add(span); fault == nil && time.Now().Before(end); time.Sleep(ttl / 40) {
			ctx, cancel := context.WithTimeout(token, ttl/8)
			_, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("guarded"), Serializable: true})
			cancel()
			if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
				fault = fmt.Errorf("a token that was in use throughout ended: %w", err)
			}
		}
	}
	useFor(ttl / 8)
	for _, n := range s.Others(survivor) {
		n.Kill()
	}
	useFor(ttl * 3 / 2)
	for _, n := range s.Others(survivor) {
		s.must(n.Start())
	}
	useFor(ttl / 2)
	knownbug.FailsAtTimes(t, fault)
}
