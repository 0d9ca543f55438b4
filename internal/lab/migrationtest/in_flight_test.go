//go:build external

package migrationtest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// etcd refuses a JWT from before a change of roles, so the write would have to be sent again.
//
// Promises: move-2.
func TestAWriteThatARevocationHasOvertakenIsNotSentAgain(t *testing.T) {
	secret := filepath.Join(t.TempDir(), "secret")
	if err := errors.Join(os.WriteFile(secret, []byte(kilobyte()), 0o600),
		revokeBesideAWrite(t, "--auth-token=jwt,sign-method=HS256,priv-key="+secret)); err != nil {
		t.Error(err)
	}
}

func TestAWriteOnItsWayToEtcdDoesNotPassARevocationThere(t *testing.T) {
	knownbug.Fails(t, revokeBesideAWrite(t))
}

// revokeBesideAWrite returns an error unless a write is denied that reaches etcd after its permission was revoked there.
func revokeBesideAWrite(t *testing.T, etcdFlags ...string) error {
	m := newMove(t, cluster.Options{Size: 1, Flags: append(etcdFlags, "--bcrypt-cost=4")})
	m.addUsers(m.client(m.etcd))
	between := m.intercept(1, m.asRoot()...)
	root, app := m.client(m.etcd, "root", "r"), m.client(m.ours, "app", "a")
	m.ok(app.Put(m.ctx, "k", "allowed"))
	put, answered := between.hold(isCall(pb.KV_Put_FullMethodName)), make(chan error, 1)
	go func() { _, err := app.Put(m.ctx, "k", "late"); answered <- err }()
	m.await(put)
	m.ok(root.UserRevokeRole(m.ctx, "app", "keys"))
	put.release()
	err := <-answered
	if err == nil {
		return errors.New("the write was made after the revocation")
	} else if !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Fatal(err)
	}
	return nil
}
