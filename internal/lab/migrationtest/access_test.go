//go:build external

package migrationtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (m *move) followAsRoot(flags ...string) { m.follow(1, append(flags, m.asRoot()...)...) }

func (m *move) asRoot() []string {
	password := filepath.Join(m.t.TempDir(), "password")
	m.check(os.WriteFile(password, []byte("r"), 0o600))
	return []string{"--migrate-user=root", "--migrate-password-file=" + password}
}

func TestWhatCannotWorkBeforeTheCutIsRefused(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.addUsers(m.client(m.etcd))
	m.followAsRoot()
	postponed := func(_ any, err error) {
		if t.Helper(); err == nil || !strings.Contains(err.Error(), "after the cut") {
			t.Errorf("got %v", err)
		}
	}
	commands := []string{"leases hold 1m", "quota set k/ --keys 5", "quota set-user app --leases 5"}
	run := func(command string) (any, error) {
		arguments := append(strings.Fields(command), "--user=root:r", "--endpoints="+m.ours.Node(0).ClientURL)
		output, err := exec.CommandContext(m.ctx, clustertest.Binary(t), arguments...).CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%s: %s", command, output)
		}
		return output, err
	}
	for _, command := range commands {
		postponed(run(command))
	}
	m.ok(run("rate set k/ --writes 100"))
	m.ok(run("quota set-user app --watches 5"))

	root := m.client(m.ours, "root", "r")
	postponed(root.UserChangePassword(m.ctx, "root", "changed"))
	if t.Failed() {
		return
	}
	m.ok(root.UserChangePassword(m.ctx, "app", "changed"))
	m.ok(root.AuthDisable(m.ctx))
	anyone := m.client(m.ours)
	postponed(anyone.AuthEnable(m.ctx))

	m.cut("--ignore-clients")
	m.ok(anyone.AuthEnable(m.ctx))
	for _, command := range commands {
		m.ok(run(command))
	}
	m.ok(m.client(m.ours, "root", "r").UserChangePassword(m.ctx, "root", "changed"))
}

// etcd lets a watch that is open go on.
func TestAMirrorThatIsLockedOutCopiesNoMore(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.follow(1)
	m.readEachOthersWrites(m.client(m.etcd), m.client(m.ours))
	m.addUsers(m.client(m.etcd))
	soon, cancel := context.WithTimeout(m.ctx, 20*time.Second)
	defer cancel()
	if err := cluster.Poll(soon, func() error { return m.run(true, "Trouble with copying keys", "status") }); err != nil {
		t.Error(err)
	}
	m.ok(m.client(m.etcd, "root", "r").Put(m.ctx, "secret", ""))
	time.Sleep(500 * time.Millisecond)
	if read, err := m.client(m.ours).Get(m.ctx, "secret", clientv3.WithSerializable()); err == nil && read.Count > 0 {
		t.Error("a stranger read what was written with authentication on")
	}
}

func TestARevokedRightIsCopiedThoughRolesKeepChanging(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.addUsers(m.client(m.etcd))
	m.followAsRoot()
	old, leaver := m.client(m.etcd, "root", "r"), m.client(m.ours, "leaver", "l")
	var changers sync.WaitGroup
	defer changers.Wait()
	changing, stop := context.WithTimeout(m.ctx, 20*time.Second)
	defer stop()
	for _, name := range []string{"one", "another"} {
		changers.Go(func() {
			for changing.Err() == nil {
				_, _ = old.RoleAdd(changing, name)
				_, _ = old.RoleDelete(changing, name)
			}
		})
	}
	m.ok(old.UserRevokeRole(m.ctx, "leaver", "keys"))
	m.check(cluster.Poll(changing, func() error {
		if _, err := leaver.Put(changing, "k/late", ""); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			return errors.Join(errors.New("a right that etcd has revoked is still of use"), err)
		}
		return nil
	}))
}

func TestTheUserThatTheMigrationsCertificateNamesIsKeptUntilTheCut(t *testing.T) {
	const user = "swapline-lab"
	m := newMove(t, cluster.Options{Size: 1, TLS: true})
	old, cert := m.client(m.etcd), m.etcd.CAFile()
	m.ok(old.UserAddWithOptions(m.ctx, user, "", &clientv3.UserAddOptions{NoPassword: true}))
	m.ok(old.UserGrantRole(m.ctx, user, "root"))
	m.addUsers(old)
	m.etcd.KillAll()
	m.check(m.etcd.Node(0).StartWith([]string{"--client-cert-auth", "--trusted-ca-file=" + cert}, nil))
	m.follow(1, "--migrate-cacert="+cert, "--migrate-cert="+cert, "--migrate-key="+filepath.Join(filepath.Dir(cert), "key.pem"))
	root := m.client(m.ours, "root", "r")
	_, revoking := root.UserRevokeRole(m.ctx, user, "root")
	_, deleting := root.UserDelete(m.ctx, user)
	for _, err := range []error{revoking, deleting} {
		if !strings.Contains(fmt.Sprint(err), "after the cut") {
			t.Fatalf("got %v", err)
		}
	}
	m.ok(root.Put(m.ctx, "k", ""))
}
