//go:build faults

package scenarios

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Those that return are a majority, and may agree on the outage before the survivor has reported any use.
//
// Promises: access-5.
func TestTokenInUseAtASurvivorOutlastsAMajorityThatReturnsTogether(t *testing.T) {
	const ttl = 6 * time.Second
	for name, pick := range map[string]func(*stage) *node{
		"voter":        func(s *stage) *node { return s.Node(0) },
		"read replica": func(s *stage) *node { return s.addReadReplicas(1)[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &stage{Cluster: clustertest.Start(t, cluster.Options{Size: 3, Flags: []string{"--auth-token-ttl=6"}}), t: t}
			s.enableRootLogin(s.Node(0))
			survivor := pick(s)
			busy, idle := s.rootToken(survivor), s.rootToken(survivor)
			ended := func(token context.Context, at *node) (ended, answered bool) {
				ctx, cancel := context.WithTimeout(token, ttl/8)
				defer cancel()
				_, err := pb.NewKVClient(at.Conn()).Range(ctx, &pb.RangeRequest{Key: []byte("guarded"), Serializable: true})
				ended = errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
				return ended, ended || err == nil
			}
			useWhile := func(goesOn func() bool) {
				for ; goesOn(); time.Sleep(ttl / 40) {
					if ended, _ := ended(busy, survivor); ended {
						t.Fatal("a token that was in use throughout ended")
					}
				}
			}
			useFor := func(span time.Duration) {
				end := time.Now().Add(span)
				useWhile(func() bool { return time.Now().Before(end) })
			}
			useFor(ttl / 4)
			returning := s.Others(survivor)
			for _, n := range returning {
				n.Kill()
			}
			useFor(ttl * 3 / 2)
			for _, n := range returning {
				s.must(n.Start())
			}
			limit := s.within(patience)
			useWhile(func() bool {
				s.must(limit.Err())
				ended, answered := ended(idle, returning[0])
				if answered && !ended {
					t.Fatal("an idle token outlasted the outage")
				}
				return !answered
			})
			useFor(ttl / 8)
		})
	}
}
