package client_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func (f fixture) register(c *client.Client, ttl time.Duration, file, key string) *client.Registration {
	f.t.Helper()
	r, err := c.Register(f.ctx, client.RegisterOptions{TTL: ttl, Keys: map[string]string{key: "first"}, File: file})
	f.check(err)
	f.t.Cleanup(r.Close)
	return r
}

// restore puts a backup in the place of the only replica's data.
func (f fixture) restore(backup string) {
	f.t.Helper()
	n := f.Node(0)
	f.check(n.Wipe())
	restore := []string{"snapshot", "restore", backup, "--name", n.Name, "--data-dir", n.DataDir}
	f.check(exec.CommandContext(f.ctx, clustertest.Binary(f.t), restore...).Run())
	f.check(n.Start())
}

// The lease lives, and no renewal comes in time to tell.
func TestAPutLeavesASuccessorsKeyAlone(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c := f.client(client.Config{})
	old := f.register(c, time.Hour, "", "k")
	for _, key := range []string{"k", "beside", "beside"} {
		f.check(old.Put(f.ctx, key, "old"))
	}
	for _, step := range []struct {
		key   string
		wants error
	}{{"beside", client.ErrKeyHeld}, {"k", client.ErrLeaseLost}} {
		_, err := c.Delete(f.ctx, step.key)
		f.check(err)
		successor := f.register(c, time.Hour, "", step.key)
		if err := old.Put(f.ctx, step.key, "stale"); !errors.Is(err, step.wants) {
			t.Errorf("the put of %s got %v", step.key, err)
		}
		found, err := c.Get(f.ctx, step.key)
		f.check(err)
		if kv := found.Kvs[0]; clientv3.LeaseID(kv.Lease) != successor.Lease() || string(kv.Value) != "first" {
			t.Errorf("the successor's key is %v", kv)
		}
	}
	if !errors.Is(old.Err(), client.ErrLeaseLost) {
		t.Errorf("the old holder has %v", old.Err())
	}
}

func TestARegistrationNoticesThatItsKeyIsGone(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	held := f.register(f.client(client.Config{}), 5*time.Second, "", "k")
	_, err := f.operator.Delete(f.ctx, "k")
	f.check(err)
	select {
	case <-held.Done():
	case <-f.ctx.Done():
	}
	if !errors.Is(held.Err(), client.ErrLeaseLost) {
		t.Errorf("it has %v", held.Err())
	}
}

func TestARestartAfterARestoreKeepsTheLease(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c, dir := f.client(client.Config{}), t.TempDir()
	first := f.register(c, time.Hour, filepath.Join(dir, "lease"), "k")
	first.Close()
	f.check(f.Node(0).SaveBackup(f.ctx, filepath.Join(dir, "backup")))
	f.restore(filepath.Join(dir, "backup"))
	if again := f.register(c, time.Hour, filepath.Join(dir, "lease"), "k"); again.Lease() != first.Lease() {
		t.Errorf("lease %x follows %x", again.Lease(), first.Lease())
	}
}

func TestAClosedRegistrationLeavesTheNextWithItsFileAlone(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c, file := f.client(client.Config{}), filepath.Join(t.TempDir(), "lease")
	old := f.register(c, time.Hour, file, "k")
	old.Close()
	f.register(c, time.Hour, file, "k")
	if err := old.Put(f.ctx, "k", "late"); !errors.Is(err, client.ErrClosed) {
		t.Errorf("the late put got %v", err)
	}
}
