//go:build faults && external

package scenarios

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/compat"
)

// Such a leader gives read indexes from before the command, so an upgraded follower must not show it too soon.
func TestLongCommandThatAnUpgradedFollowerHasShownIsInAnOldLeadersReads(t *testing.T) {
	m := startReleased(t, 3)
	old, upgraded := m.Node(0), m.Nodes()[1:]
	m.fillCrowd(old, 50_000, 0)
	m.roll(m.current, upgraded...)
	m.lead(old)
	m.converged(m.Nodes()...)
	m.readAfterAFollowerHasShown(old, upgraded)
}

// readAfterAFollowerHasShown runs the leader for a third of the time, so that its followers finish a long command far ahead of it.
func (s *stage) readAfterAFollowerHasShown(leader *node, followers []*node) {
	kv := pb.NewKVClient(leader.Conn())
	s.begin(func(ctx context.Context) { _, _ = kv.Txn(ctx, compareCrowd()) }, followers...)
	s.eventually("a follower shows it", func() error {
		for range 3 {
			leader.Pause()
			time.Sleep(40 * time.Millisecond)
			leader.Resume()
			time.Sleep(20 * time.Millisecond)
		}
		leader.Pause()
		if value, err := s.tryGet(followers[0], "compared", true); value == "" {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	leader.Resume()
	s.expect("compared", "yes", leader, followers[1])
}

// The third release gives such a token to a login that comes during a long write.
func TestTokenFromTheReserveOutlastsAnUpgrade(t *testing.T) {
	m := startReleased(t, 1)
	n := m.Node(0)
	m.fillCrowd(n, 50_000, 0)
	m.grant(n, bystanderLease, 600)
	long := m.longWrite(n, 2*time.Second)
	m.admitHolders(n)
	admin := m.holderAt(n, "root")
	m.awaitMetric(n, "swapline_sessions_reserved", 1)
	ended := make(chan error, 1)
	go func() { _, err := clientv3.RetryKVClient(admin.Client).Txn(t.Context(), long); ended <- err }()
	var holder context.Context
	for signed := false; !signed; time.Sleep(100 * time.Millisecond) {
		if len(ended) > 0 {
			t.Fatal("no login drew on the reserve during the write: ", <-ended)
		}
		var err error
		holder, err = m.logInHolder(n)
		m.must(err)
		sent, _ := metadata.FromOutgoingContext(holder)
		signed = strings.Contains(sent.Get(rpctypes.TokenFieldNameGRPC)[0], "~")
	}
	m.must(<-ended)
	m.roll(m.current, n)
	m.awaitVersion(compat.Newest, n)
	m.must(tryFor(holder, patience, func(ctx context.Context) error { return renewOnce(ctx, n, bystanderLease) }))
}
