//go:build external

package clienttest

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// survey describes all that an export must carry, as the user "app" and root see it.
func (s *swap) survey(c *cluster.Cluster, floor int64) []string {
	root := clustertest.Client(s.t, clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "r"})
	app := clustertest.Client(s.t, clientv3.Config{Endpoints: c.Endpoints(), Username: "app", Password: "a"})
	dump := clustertest.Dump{T: s.t}
	dump.Add(app.Get(s.ctx, "other"))
	now, err := app.Get(s.ctx, "k", clientv3.WithPrefix())
	s.check(err)
	for revision := floor - 1; revision <= now.Header.Revision+1; revision++ {
		dump.Keys(s.ctx, app, "k", revision)
	}
	if floor < now.Header.Revision {
		dump.Events(s.ctx, app, "k", floor, now.Header.Revision)
	}
	dump.Leases(s.ctx, root)
	user, err := root.UserGet(s.ctx, "app")
	s.check(err)
	role, err := root.RoleGet(s.ctx, "keys")
	s.check(err)
	dump.Add(user.Roles, role.Perm)
	return dump.Lines
}

// fillForExport makes a history with a deletion at its floor, which it returns.
func (s *swap) fillForExport() (floor int64) {
	c := clustertest.Client(s.t, clientv3.Config{Endpoints: s.Endpoints()})
	ok := func(_ any, err error) { s.t.Helper(); s.check(err) }
	for round := range 4 {
		lease, err := c.Grant(s.ctx, int64(600+round))
		s.check(err)
		for i := range 6 {
			ok(c.Put(s.ctx, fmt.Sprint("k", i*(round+1)), fmt.Sprint(round), clientv3.WithLease(lease.ID*clientv3.LeaseID(i%2))))
		}
		deleted, err := c.Txn(s.ctx).Then(clientv3.OpDelete("k2", clientv3.WithRange("k5")), clientv3.OpPut("k\xff\x00", "")).Commit()
		if s.check(err); round == 1 {
			floor = deleted.Header.Revision
		}
	}
	ok(c.Compact(s.ctx, floor))
	ok(c.RoleAdd(s.ctx, "keys"))
	ok(c.RoleGrantPermission(s.ctx, "keys", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite)))
	for name, role := range map[string]string{"root": "root", "app": "keys"} {
		ok(c.UserAdd(s.ctx, name, name[:1]))
		ok(c.UserGrantRole(s.ctx, name, role))
	}
	ok(c.AuthEnable(s.ctx))
	return floor
}

func TestExportGoesToEtcdAndBackAndToAnEarlierRelease(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}
	swapline := clustertest.Binary(t)
	save := func(c *cluster.Cluster) string {
		path := filepath.Join(t.TempDir(), "saved.db")
		s.expect("saved", exec.Command("etcdctl", "--endpoints", c.Node(0).ClientURL, "--user=root:r", "snapshot", "save", path))
		return path
	}
	export := func(c *cluster.Cluster) string {
		path := filepath.Join(t.TempDir(), "exported.db")
		s.expect("Exported", exec.Command(swapline, "snapshot", "export", save(c), path))
		return path
	}
	restore := func(server []string, restorer string, args ...string) *cluster.Cluster {
		c := clustertest.New(t, cluster.Options{Size: 1, Command: server})
		n := c.Node(0)
		if restorer == "etcdutl" {
			args = append(args, "--initial-cluster", n.Name+"="+n.PeerURL, "--initial-advertise-peer-urls", n.PeerURL)
		}
		s.expect("", exec.Command(restorer, append([]string{"snapshot", "restore", "--name", n.Name, "--data-dir", n.DataDir}, args...)...))
		s.check(c.StartAll())
		s.check(c.WaitHealthy(ctx))
		return c
	}
	same := func(what string, want []string, c *cluster.Cluster, floor int64) {
		if diff := cmp.Diff(want, s.survey(c, floor)); diff != "" {
			t.Errorf("%s differs:\n%s", what, diff)
		}
	}

	floor := s.fillForExport()
	want, exported := s.survey(s.Cluster, floor), export(s.Cluster)
	s.expect("totalKey", exec.Command("etcdutl", "snapshot", "status", "-w", "json", exported))
	etcd := restore([]string{"etcd"}, "etcdutl", exported)
	same("etcd", want, etcd, floor)
	same("the round trip", want, restore(nil, swapline, save(etcd), "--keep-revision"), floor)

	// A raised revision has no change of its own.
	raised := restore(nil, swapline, exported)
	status, err := clustertest.Client(t, clientv3.Config{Endpoints: raised.Endpoints(), Username: "root", Password: "r"}).Get(ctx, "k")
	s.check(err)
	same("etcd at a raised revision", s.survey(raised, status.Header.Revision), restore([]string{"etcd"}, "etcdutl", export(raised)), status.Header.Revision)

	released := clustertest.ThirdRelease(t)
	same("the third release", want, restore([]string{released, "serve"}, released, exported, "--keep-revision"), floor)
}

// These are the steps of docs/operate/moving-from-etcd.md, there by a snapshot and back. The API server is not restarted.
func TestKubernetesMovesFromEtcdAndGoesBackByExport(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	etcd := cluster.Options{Size: 1, Command: []string{"etcd"}}
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.New(t, cluster.Options{Size: 1})}
	before, between, after := clustertest.Start(t, etcd).Node(0), s.Node(0), clustertest.New(t, etcd).Node(0)
	swapline, dir := clustertest.Binary(t), t.TempDir()
	kubectl := s.startAPIServer(before.ClientURL, between.ClientURL, after.ClientURL)
	s.awaitAPIServer(kubectl)
	s.expect("created", kubectl("create namespace fleet"))
	watcher := s.start(kubectl("get configmaps -n fleet --watch"))
	const list = "get configmaps -n fleet -o jsonpath={.items}" // with each one's UID and revision
	write := func(name string) (listed string) {
		s.expect("created", kubectl("create configmap -n fleet "+name+" --from-literal colour=red"))
		watcher.await(name)
		return s.expect(name, kubectl(list))
	}
	saveAndStop := func(n *cluster.Node, path string) {
		client := clustertest.Client(t, clientv3.Config{Endpoints: []string{n.ClientURL}})
		_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT})
		s.check(err)
		if _, err := client.Put(ctx, "late", ""); !errors.Is(err, rpctypes.ErrCorrupt) {
			t.Fatalf("a write to a frozen store gave %v", err)
		}
		s.expect("saved", exec.Command("etcdctl", "--endpoints", n.ClientURL, "snapshot", "save", path))
		_ = n.Terminate(ctx) // etcd ends by the signal
	}
	resumeOn := func(n *cluster.Node, listed string) {
		s.check(n.Start())
		s.check(cluster.Poll(ctx, func() error { return kubectl("get namespace fleet --request-timeout 5s").Run() }))
		s.expect(listed, kubectl(list))
	}

	listed := write("on-etcd")
	saveAndStop(before, dir+"/etcd.db")
	s.expect("It has the last state", exec.Command(swapline, "snapshot", "restore", dir+"/etcd.db",
		"--data-dir", between.DataDir, "--keep-revision", "--last-state-of", before.DataDir))
	resumeOn(between, listed)

	listed = write("on-swapline")
	saveAndStop(between, dir+"/backup.db")
	s.expect("Exported", exec.Command(swapline, "snapshot", "export", dir+"/backup.db", dir+"/exported.db"))
	s.expect("", exec.Command("etcdutl", "snapshot", "restore", dir+"/exported.db", "--name", after.Name, "--data-dir", after.DataDir,
		"--initial-cluster", after.Name+"="+after.PeerURL, "--initial-advertise-peer-urls", after.PeerURL))
	resumeOn(after, listed)
	for _, name := range []string{"on-etcd", "on-swapline"} { // these go to the store, where a list may come from the cache
		s.expect("red", kubectl("get configmap -n fleet "+name+" -o jsonpath={.data.colour}"))
		s.expect("patched", kubectl("patch configmap -n fleet "+name+` -p {"data":{"colour":"blue"}}`))
	}
	write("back-on-etcd")
}
