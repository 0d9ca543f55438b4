//go:build external

package migrationtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/trouble"
)

// Promises: move-2, lock-1.
func TestLockAndCampaignAreRefusedUntilTheCut(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(3)
	calls := func(n *cluster.Node) []error {
		_, locking := v3lockpb.NewLockClient(n.Conn()).Lock(m.ctx, &v3lockpb.LockRequest{Name: []byte("l" + n.Name)})
		campaign := &v3electionpb.CampaignRequest{Name: []byte("e" + n.Name)}
		_, campaigning := v3electionpb.NewElectionClient(n.Conn()).Campaign(m.ctx, campaign)
		return []error{locking, campaigning}
	}
	for _, n := range m.ours.Nodes() {
		for _, err := range calls(n) {
			if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "swapline migrate cut") {
				t.Fatalf("before the cut, %s gave %v", n.Name, err)
			}
		}
	}
	old := m.client(m.etcd)
	keys, err := old.Get(m.ctx, "", clientv3.WithPrefix())
	m.check(err)
	leases, err := old.Leases(m.ctx)
	m.check(err)
	if keys.Count > 0 || len(leases.Leases) > 0 {
		t.Errorf("the refused calls left %v and %v", keys.Kvs, leases.Leases)
	}

	session, err := concurrency.NewSession(m.client(m.ours))
	m.check(err)
	m.check(concurrency.NewMutex(session, "go").Lock(m.ctx)) // which is made of ordinary calls
	m.cut("--ignore-clients")
	for _, n := range m.ours.Nodes() {
		for _, err := range calls(n) {
			m.check(err)
		}
	}
}

// A peer answers the read by which the follower would learn of the cut.
func TestAFollowerThatHasYetToApplyTheCutRefusesNoLock(t *testing.T) {
	m, troubles := newMove(t, cluster.Options{Size: 1}), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	m.ours = clustertest.Start(t, cluster.Options{
		Size: 3, Command: []string{clustertest.Binary(t, "-tags=troubles"), "serve"},
		Flags:   []string{from(m.etcd.Endpoints()...)},
		NodeEnv: func(index int) []string { return []string{"TROUBLES=" + troubles[index]} },
	})
	followers, err := m.ours.Followers(m.ctx)
	m.check(err)
	late := followers[0]
	hang := filepath.Join(troubles[late.Index], string(trouble.HungApplier))
	m.check(os.WriteFile(hang, nil, 0o600))
	m.cut("--ignore-clients")

	locked := make(chan error, 1)
	go func() {
		_, err := v3lockpb.NewLockClient(late.Conn()).Lock(m.ctx, &v3lockpb.LockRequest{Name: []byte("l")})
		locked <- err
	}()
	select {
	case err := <-locked:
		t.Fatalf("before it had applied the cut, the follower gave %v", err)
	case <-time.After(500 * time.Millisecond):
	}
	m.check(os.Remove(hang))
	m.check(<-locked)
}
