//go:build external

package migrationtest

import (
	"context"
	"crypto/rand"
	"errors"
	"os/exec"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// soon is eventually for what takes a few seconds at most.
func (m *move) soon(try func(context.Context) error) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.ctx, 30*time.Second)
	defer cancel()
	m.check(cluster.Poll(ctx, func() error { return try(ctx) }))
}

// Promises: move-2.
func TestAChangeOfAPasswordThatMissesTheCutIsNotAcknowledged(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	ours := m.client(m.ours)
	m.ok(ours.UserAdd(m.ctx, "app", "old"))
	change, outcome := between.hold(isCall(pb.Auth_UserChangePassword_FullMethodName)), make(chan error, 1)
	go func() {
		_, err := ours.UserChangePassword(m.ctx, "app", "new")
		outcome <- err
	}()
	m.await(change)
	m.cut("--ignore-clients")
	m.ok(ours.RoleAdd(m.ctx, "one"))
	m.ok(ours.RoleAdd(m.ctx, "another"))
	if change.release(); <-outcome == nil {
		t.Error("a change that only the fenced etcd has was acknowledged")
	}
}

// Promises: move-1.
func TestAPasswordIsCopiedThoughNewRolesOvertakeEverySnapshot(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	ours := m.client(m.ours)
	m.ok(ours.UserAdd(m.ctx, "root", "old"))
	m.ok(ours.UserGrantRole(m.ctx, "root", "root"))
	between.afterSnapshot.Store(new(func() { _, _ = ours.RoleAdd(m.ctx, rand.Text()) }))
	m.ok(ours.UserChangePassword(m.ctx, "root", "new"))
	between.afterSnapshot.Store(nil)
	m.ok(ours.UserAdd(m.ctx, "last", "change"))
	m.cut("--ignore-clients")
	m.ok(ours.AuthEnable(m.ctx))
	m.ok(ours.Authenticate(m.ctx, "root", "new"))
}

func TestDeniedWritesSpendNoRateLimitBeforeTheCut(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.addUsers(m.client(m.etcd))
	m.followAsRoot()
	n, owner := m.ours.Node(0), m.client(m.ours, "app", "a")
	m.ok(exec.CommandContext(m.ctx, clustertest.Binary(t), "rate", "set", "k/", "--writes=1", "--user=root:r", "--endpoints="+n.ClientURL).Output())
	for range 50 {
		if _, err := pb.NewKVClient(n.Conn()).Put(m.ctx, &pb.PutRequest{Key: []byte("k/x")}); !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
			t.Fatalf("a stranger's put gave %v", err)
		}
	}
	m.ok(owner.Put(m.ctx, "k/x", ""))
}
