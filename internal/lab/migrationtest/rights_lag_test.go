//go:build external

package migrationtest

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// Promises: read-4.
func TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.addUsers(m.client(m.etcd))
	m.followAsRoot()
	root, app := m.client(m.etcd, "root", "r"), m.client(m.ours, "app", "a")
	m.soon(func(ctx context.Context) error {
		_, err := app.Get(ctx, "k")
		return err
	})
	m.ok(root.RoleRevokePermission(m.ctx, "keys", "k", "l"))
	m.ok(root.Put(m.ctx, "k", "secret"))
	var fault error
	if reply, err := app.Get(m.ctx, "k"); err == nil && reply.Count == 1 {
		fault = errors.New("the user read a value that was written after the revocation")
	} else if !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Fatalf("the read gave %v and %v", reply, err)
	}
	knownbug.FailsAtTimes(t, fault)
}
