//go:build external

package clienttest

import (
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const password = "correct horse"

// guarded is one replica on which the user machine may read the keys "lost" and "kept".
type guarded struct {
	*swap
	root *clientv3.Client
}

func startGuarded(t *testing.T) guarded {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	g := guarded{swap: &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 1})}}
	g.root = g.login("")
	for _, name := range []string{"root", "machine"} {
		g.must(g.root.UserAdd(ctx, name, password))
		g.must(g.root.RoleAdd(ctx, name))
		g.must(g.root.UserGrantRole(ctx, name, name))
	}
	for _, key := range []string{"lost", "kept"} {
		g.must(g.root.RoleGrantPermission(ctx, "machine", key, "", clientv3.PermissionType(clientv3.PermRead)))
	}
	g.must(g.root.AuthEnable(ctx))
	g.root = g.login("root")
	return g
}

func (g guarded) must(_ any, err error) {
	g.t.Helper()
	g.check(err)
}

func (g guarded) login(user string) *clientv3.Client {
	return clustertest.Client(g.t, clientv3.Config{Endpoints: []string{g.Node(0).ClientURL}, Username: user, Password: password})
}

// withModules lets a command find npm's etcd3.
func (s *swap) withModules(cmd *exec.Cmd) *exec.Cmd {
	modules, err := filepath.Abs("../../../.tools/node_modules")
	s.check(err)
	cmd.Env = append(os.Environ(), "NODE_PATH="+modules+":"+os.Getenv("NODE_PATH"))
	return cmd
}

// watchWith runs a script until it watches both keys, and then takes the permission for one away.
func (g guarded) watchWith(interpreter ...string) *background {
	address, err := url.Parse(g.Node(0).ClientURL)
	g.check(err)
	cmd := exec.CommandContext(g.ctx, interpreter[0], append(interpreter[1:], address.Hostname(), address.Port(), password)...)
	script := g.start(g.withModules(cmd))
	script.await("watching")
	g.must(g.root.RoleRevokePermission(g.ctx, "machine", "lost", ""))
	return script
}

// Promises: watch-12.
func TestPythonHearsThatItsWatchLostItsPermission(t *testing.T) {
	g := startGuarded(t)
	python := g.watchWith("/usr/bin/python3", "-u", "testdata/rights.py")
	python.await("error lost " + rpctypes.ErrPermissionDenied.Error())
	python.await("error kept")
	g.must(python.input.Write([]byte("watch it again\n")))
	python.await("error lost")
}

// Promises: watch-12.
func TestNodeHearsThatItsWatchLostItsPermission(t *testing.T) {
	g := startGuarded(t)
	node := g.watchWith("node", "testdata/rights.js")
	node.await(rpctypes.ErrPermissionDenied.Error())
	g.check(cluster.Poll(g.ctx, func() error {
		g.must(g.root.Put(g.ctx, "kept", "later"))
		if len(node.lines) == 0 {
			return os.ErrDeadlineExceeded
		}
		return nil
	}))
	node.await("event kept later")
}
