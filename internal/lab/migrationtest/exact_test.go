//go:build external

package migrationtest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// Promises: move-1.
func TestEverythingMovesFromEtcd35AndBack(t *testing.T) { testEverythingMoves(t, "etcd-3.5", "-3.5") }

// Promises: move-1.
func TestEverythingMovesFromEtcd36AndBack(t *testing.T) { testEverythingMoves(t, "etcd-3.6", "-3.6") }

// Promises: move-1.
func TestEverythingMovesFromEtcd37AndBack(t *testing.T) { testEverythingMoves(t, "etcd", "") }

// Promises: move-1.
func TestEverythingMovesFromTheFirstEtcd35AndBack(t *testing.T) {
	testEverythingMoves(t, "etcd-3.5.0", "-3.5")
}

// Promises: move-1.
func TestEverythingMovesFromTheFirstEtcd36AndBack(t *testing.T) {
	testEverythingMoves(t, "etcd-3.6.0", "-3.6")
}

// Promises: move-1.
func TestEverythingMovesFromTheFirstEtcd37AndBack(t *testing.T) {
	testEverythingMoves(t, "etcd-3.7.0", "")
}

// Promises: move-1.
func TestEverythingMovesFromTheNewestEtcd37AndBack(t *testing.T) {
	testEverythingMoves(t, "etcd-3.7.5", "")
}

func testEverythingMoves(t *testing.T, etcd, version string) {
	m := newMove(t, cluster.Options{Size: 3, Command: []string{etcd}, TLS: true})
	m.addUsers(m.client(m.etcd))
	old := m.client(m.etcd, "root", "r")
	m.ok(old.Compact(m.ctx, m.churn(old, "k/before/")))

	password := filepath.Join(t.TempDir(), "password")
	m.check(os.WriteFile(password, []byte("r\n"), 0o600))
	m.follow(3, "--migrate-cacert="+m.etcd.CAFile(), "--migrate-user=root", "--migrate-password-file="+password)
	m.check(m.run(true, "Clients can move over", "status", "--wait"))
	root := m.client(m.ours, "root", "r")
	m.ok(m.ours.AddReadReplica())
	m.ok(m.ours.AddPartialReplica("k/"))
	m.check(m.ours.WaitHealthy(m.ctx))
	app := m.client(m.ours, "app", "a")
	m.ok(root.Compact(m.ctx, m.churn(app, "k/through/")))
	floor := m.churn(old, "k/beside/")
	if etcd == "etcd-3.5.0" { // whose own watches lose the deletions at the compacted revision, which the copy keeps
		floor++
	}
	m.ok(old.Compact(m.ctx, floor))
	m.readEachOthersWrites(old, app)
	m.changeUsers(old, root, app)

	m.check(m.run(false, "user name is empty", "cut"))
	m.check(m.run(false, "permission denied", "cut", "--user=app:a"))
	flags := []string{"--user=root:r"}
	if etcd == "etcd-3.6.0" { // whose metrics miss clients
		flags = append(flags, "--ignore-clients")
	} else {
		m.refuseBesideOtherClients(old)
	}
	m.eventually(func() error { return m.run(true, "Both have the same keys", append([]string{"check"}, flags...)...) })
	short := m.hold(app, "k/held")
	m.cut(flags...)
	m.cut(flags...)
	m.same(m.survey(old, floor), m.survey(root, floor))
	m.ok(app.Put(m.ctx, "k/after", "the cut"))
	m.client(m.ours, "late", "changed")

	m.requireFenced(old, short)
	time.Sleep((heldTTL + 2) * time.Second) // in which no keep-alive reaches etcd
	m.requireFenced(old, short)
	m.etcd.KillAll()
	m.check(m.etcd.StartAll())
	for _, n := range m.etcd.Nodes() {
		m.awaitLogin(n)
	}
	m.requireFenced(m.client(m.etcd, "root", "r"), short)
	m.etcd.KillAll()
	m.requireKey(app, "k/held")

	m.ours.KillAll() // the settings stay, and etcd is gone
	m.check(m.ours.StartAll())
	m.check(m.ours.WaitHealthy(m.ctx))
	m.ok(app.Revoke(m.ctx, short))
	m.same(m.survey(root, floor), m.survey(m.client(m.exportTo(etcd, version), "root", "r"), floor))
}

func (m *move) awaitLogin(n *cluster.Node) {
	m.eventually(func() error {
		_, err := pb.NewAuthClient(n.Conn()).Authenticate(m.ctx, &pb.AuthenticateRequest{Name: "root", Password: "r"})
		return err
	})
}

func (m *move) addUsers(c *clientv3.Client) {
	m.ok(c.RoleAdd(m.ctx, "root"))
	m.ok(c.RoleAdd(m.ctx, "keys"))
	m.ok(c.RoleGrantPermission(m.ctx, "keys", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite)))
	m.ok(c.UserAddWithOptions(m.ctx, "certified", "", &clientv3.UserAddOptions{NoPassword: true}))
	for name, role := range map[string]string{"root": "root", "app": "keys", "leaver": "keys"} {
		m.ok(c.UserAdd(m.ctx, name, name[:1]))
		m.ok(c.UserGrantRole(m.ctx, name, role))
	}
	m.ok(c.AuthEnable(m.ctx))
}

// churn makes every kind of change, with revisions that need many entries. It returns that of a deletion.
func (m *move) churn(c *clientv3.Client, prefix string) int64 {
	lasting, err := c.Grant(m.ctx, 1000)
	m.check(err)
	revoked, err := c.Grant(m.ctx, 2000)
	m.check(err)
	m.fill(c, prefix+"kept/", 150, rand.Text, clientv3.WithLease(lasting.ID))
	m.fill(c, prefix+"kept/", 50, rand.Text)
	m.fill(c, prefix+"revoked/", 6000, rand.Text, clientv3.WithLease(revoked.ID))
	deleted, err := c.Txn(m.ctx).Then(clientv3.OpDelete(prefix+"kept/000001", clientv3.WithPrefix()), clientv3.OpPut(prefix+"\xff\x00", "")).Commit()
	m.check(err)
	m.ok(c.Put(m.ctx, prefix+"kept/0000010", strings.Repeat("large", 300_000)))
	m.ok(c.Put(m.ctx, prefix+"kept/0000100", "", clientv3.WithIgnoreValue()))
	m.ok(c.Revoke(m.ctx, revoked.ID))
	return deleted.Header.Revision
}

func (m *move) readEachOthersWrites(writer, reader *clientv3.Client) {
	for range 200 {
		value := rand.Text()
		m.ok(writer.Put(m.ctx, "k/shared", value))
		read, err := reader.Get(m.ctx, "k/shared")
		if m.check(err); len(read.Kvs) != 1 || string(read.Kvs[0].Value) != value {
			m.t.Fatalf("one store wrote %s, and the other then read %v", value, read.Kvs)
		}
		writer, reader = reader, writer
	}
}

func (m *move) changeUsers(old, root, app *clientv3.Client) {
	if _, err := app.Put(m.ctx, "forbidden", ""); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		m.t.Fatalf("a write without the right gave %v", err)
	}
	if _, err := pb.NewAuthClient(root.ActiveConnection()).UserAdd(m.ctx, &pb.AuthUserAddRequest{Name: "late", HashedPassword: "aGFzaA=="}); err == nil {
		m.t.Fatal("a hash went to etcd, which leaves that user an empty password")
	}
	m.ok(root.UserAdd(m.ctx, "late", "first"))
	m.ok(root.UserGrantRole(m.ctx, "late", "keys"))
	m.ok(m.client(m.ours, "late", "first").Put(m.ctx, "k/late", ""))

	leaver := m.client(m.ours, "leaver", "l")
	m.ok(old.UserChangePassword(m.ctx, "late", "changed"))
	m.ok(old.UserRevokeRole(m.ctx, "leaver", "keys"))
	m.eventually(func() error {
		if _, err := leaver.Get(m.ctx, "k/late"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			return errors.Join(errors.New("a right that etcd has revoked is still of use"), err)
		}
		return nil
	})
	m.ok(old.UserDelete(m.ctx, "leaver"))
}

func (m *move) refuseBesideOtherClients(old *clientv3.Client) {
	staying, leave := context.WithCancel(m.ctx)
	defer leave()
	<-old.Watch(staying, "idle", clientv3.WithCreatedNotify())
	go func() {
		for ; staying.Err() == nil; time.Sleep(500 * time.Millisecond) {
			_, _ = old.Get(staying, "polled")
		}
	}()
	m.check(m.run(false, "new), Watch (1 open)", "cut", "--user=root:r"))
}

const heldTTL = 5

// hold keeps a key alive until the test ends.
func (m *move) hold(c *clientv3.Client, key string) clientv3.LeaseID {
	lease, err := c.Grant(m.ctx, heldTTL)
	m.check(err)
	m.ok(c.Put(m.ctx, key, "", clientv3.WithLease(lease.ID)))
	m.ok(c.KeepAlive(m.ctx, lease.ID))
	return lease.ID
}

func (m *move) requireKey(c *clientv3.Client, key string) {
	m.t.Helper()
	read, err := c.Get(m.ctx, key)
	if m.check(err); read.Count != 1 {
		m.t.Fatalf("%s is gone", key)
	}
}

func (m *move) requireFenced(old *clientv3.Client, held clientv3.LeaseID) {
	m.t.Helper()
	refused := func(_ any, err error) {
		if m.t.Helper(); !errors.Is(err, rpctypes.ErrCorrupt) {
			m.t.Fatalf("a fenced etcd answered a write with %v", err)
		}
	}
	m.requireKey(old, "k/held")
	refused(old.Put(m.ctx, "k", ""))
	refused(old.Delete(m.ctx, "k/held"))
	refused(old.Txn(m.ctx).Then(clientv3.OpPut("k", "")).Commit())
	refused(old.Compact(m.ctx, 1))
	refused(old.Grant(m.ctx, 10))
	refused(old.Revoke(m.ctx, held))
}

// exportTo takes the way back, with that version's own programs.
func (m *move) exportTo(etcd, version string) *cluster.Cluster {
	back, dir := clustertest.New(m.t, cluster.Options{Size: 1, Command: []string{etcd}}), m.t.TempDir()
	n := back.Node(0)
	for _, command := range []string{
		fmt.Sprintf("etcdctl --endpoints %s --user root:r snapshot save %s/backup.db", m.ours.Node(0).ClientURL, dir),
		fmt.Sprintf("%s snapshot export %s/backup.db %[2]s/etcd.db", clustertest.Binary(m.t), dir),
		fmt.Sprintf("etcdutl%s snapshot restore %s/etcd.db --data-dir %s --name %s --initial-cluster %[4]s=%s --initial-advertise-peer-urls %[5]s", version, dir, n.DataDir, n.Name, n.PeerURL),
	} {
		words := strings.Fields(command)
		if output, err := exec.CommandContext(m.ctx, words[0], words[1:]...).CombinedOutput(); err != nil {
			m.t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	m.check(back.StartAll())
	m.awaitLogin(n) // with authentication on, the /health of 3.5.0 always fails
	return back
}

func TestALeaseThatIsGrantedAgainUnderItsIDMovesWithItsLastTTL(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	leases := pb.NewLeaseClient(m.ours.Node(0).Conn())
	m.ok(leases.LeaseGrant(m.ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 100}))
	fence := between.hold(isAlarm(pb.AlarmRequest_ACTIVATE))
	cut := m.startCut("5s")
	m.await(fence)
	direct := pb.NewLeaseClient(m.etcd.Node(0).Conn())
	m.ok(direct.LeaseRevoke(m.ctx, &pb.LeaseRevokeRequest{ID: 7}))
	m.ok(direct.LeaseGrant(m.ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 900}))
	m.ok(direct.LeaseGrant(m.ctx, &pb.LeaseGrantRequest{ID: 8, TTL: 3}))
	m.ok(m.client(m.etcd).Put(m.ctx, "abandoned", "", clientv3.WithLease(8)))
	fence.release()
	m.check(cut.Wait())
	ours := m.client(m.ours)
	lease, err := ours.TimeToLive(m.ctx, 7)
	if m.check(err); lease.GrantedTTL != 900 {
		t.Errorf("the lease has a TTL of %d", lease.GrantedTTL)
	}
	if events := <-ours.Watch(m.ctx, "abandoned", clientv3.WithRev(1), clientv3.WithFilterPut()); len(events.Events) != 1 {
		t.Errorf("a lease that nobody renews did not end: %v", events.Err())
	}
}
