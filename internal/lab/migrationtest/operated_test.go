//go:build external

package migrationtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/history"
	"github.com/swapline/swapline/internal/lab/torture"
)

// An operator does what goes on in the days of a migration. Its chores can run together.
type operator struct {
	*move
	reader *cluster.Node
	// passwords has root's last acknowledged one, and those of unknown outcome.
	passwords []string
	changes   int
	backups   []savedBackup
}

type savedBackup struct {
	path string
	// key was acknowledged before it was taken.
	key string
}

func (o *operator) changePassword() error {
	o.changes++
	password := fmt.Sprint("password-", o.changes)
	_, err := pb.NewAuthClient(o.ours.Node(o.changes%3).Conn()).UserChangePassword(o.ctx, &pb.AuthUserChangePasswordRequest{Name: "root", Password: password})
	if o.t.Logf("changing to %s: %v", password, err); err == nil {
		o.passwords = nil
	}
	o.passwords = append(o.passwords, password)
	return nil
}

func (o *operator) addReadReplica() error {
	_, err := o.ours.AddReadReplica()
	return err
}

func (o *operator) emptyReadReplica() error { return errors.Join(o.reader.Wipe(), o.reader.Start()) }

func (o *operator) saveBackup() error {
	b := savedBackup{filepath.Join(o.t.TempDir(), "backup.db"), fmt.Sprint("before-backup/", len(o.backups))}
	n := o.ours.Node(len(o.backups) % 3)
	o.backups = append(o.backups, b)
	return cluster.Poll(o.ctx, func() error {
		if _, err := pb.NewKVClient(n.Conn()).Put(o.ctx, &pb.PutRequest{Key: []byte(b.key)}); err != nil {
			return err
		}
		return n.SaveBackup(o.ctx, b.path)
	})
}

func (o *operator) restore(b savedBackup, dir string, flags ...string) (refused bool) {
	output, err := exec.CommandContext(o.ctx, clustertest.Binary(o.t), append([]string{"snapshot", "restore", b.path, "--data-dir", dir}, flags...)...).CombinedOutput()
	if err != nil && !strings.Contains(string(output), "--etcd-is-gone") {
		o.t.Fatalf("%v: %s", err, output)
	}
	return err != nil
}

// requireAStore restores a backup once etcd is gone. It must take writes, and have the lease of every key.
func (o *operator) requireAStore(b savedBackup) {
	restored := clustertest.New(o.t, cluster.Options{Size: 1})
	defer restored.KillAll()
	o.check(restored.Node(0).Wipe())
	if o.restore(b, restored.Node(0).DataDir, "--etcd-is-gone", "--hold-leases") {
		o.t.Fatal("the restore was refused")
	}
	o.check(restored.StartAll())
	o.check(restored.WaitHealthy(o.ctx))
	c := o.client(restored)
	o.requireKey(c, b.key)
	all, err := c.Get(o.ctx, "", clientv3.WithPrefix())
	o.check(err)
	for _, kv := range all.Kvs {
		if kv.Lease != 0 {
			o.ok(c.Put(o.ctx, "on its lease", "", clientv3.WithLease(clientv3.LeaseID(kv.Lease))))
		}
	}
}

// Promises: move-2, move-3.
func TestPromisesHoldThroughAMigrationWithAnOperatorAtWork(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { migrateWithChores(t, seed) })
	}
}

func migrateWithChores(t *testing.T, seed uint64) {
	random, load := rand.New(rand.NewPCG(seed, 0)), torture.Load{Seed: seed, Rate: 200, Ballast: 1 << 20, BallastRate: 50}
	o := &operator{move: newMove(t, cluster.Options{Size: 1, Flags: []string{"--bcrypt-cost=4"}}), passwords: []string{"first"}}
	old := o.client(o.etcd)
	o.ok(old.UserAdd(o.ctx, "root", "first"))
	o.ok(old.UserGrantRole(o.ctx, "root", "root"))
	o.ours = clustertest.Start(t, cluster.Options{Size: 3, Flags: torture.ShortLog(load), NodeFlags: func(index int) []string {
		if index >= 3 {
			return nil
		}
		return []string{from(o.etcd.Endpoints()...)}
	}})
	o.check(o.addReadReplica())
	o.reader = o.ours.Node(3)
	o.check(o.ours.WaitHealthy(o.ctx))
	path := filepath.Join(t.TempDir(), torture.HistoryFile)
	clients, err := torture.Begin(o.ctx, torture.Conns(o.ours), load, path, false)
	o.check(err)

	chores := []func() error{o.changePassword, o.addReadReplica, o.emptyReadReplica, o.saveBackup}
	for _, i := range random.Perm(2 * len(chores)) {
		if time.Sleep(500 * time.Millisecond); random.IntN(3) == 0 {
			o.check(o.ours.Node(random.IntN(3)).Restart())
		}
		o.check(chores[i%len(chores)]())
		o.check(o.ours.WaitHealthy(o.ctx))
	}
	for _, b := range o.backups {
		if !o.restore(b, filepath.Join(t.TempDir(), "second")) {
			t.Fatal("a backup made a second store beside etcd")
		}
	}
	var began time.Time
	o.eventually(func() error {
		began = time.Now()
		return o.run(true, "Both have", "check", "--ignore-clients")
	})
	span := 2 * time.Since(began)
	o.eventually(func() error { return o.cutDuring(chores, span, random) })
	if !o.etcdIsFenced() {
		t.Error("both stores take writes")
	}
	o.etcd.KillAll()
	o.check(o.ours.WaitHealthy(o.ctx))
	o.check(clients.Finish(o.ctx))
	report, err := torture.Check(path)
	if o.check(err); !report.Passed() || report.Counts[history.Writes] < 100 {
		t.Errorf("a promise was broken, or little was checked: %v", report)
	}
	for _, b := range o.backups {
		o.requireAStore(b)
	}
	ours := o.client(o.ours)
	o.ok(ours.AuthEnable(o.ctx))
	if !slices.ContainsFunc(o.passwords, func(p string) bool { _, err := ours.Authenticate(o.ctx, "root", p); return err == nil }) {
		t.Errorf("none of the passwords %q works", o.passwords)
	}
}

// cutDuring starts the chores around a cut, and clears them, so that a cut that they have stopped, or robbed of its answer, is repeated without.
func (o *operator) cutDuring(chores []func() error, span time.Duration, random *rand.Rand) error {
	var work errgroup.Group
	for _, chore := range chores {
		if delay := time.Duration(random.Float64() * float64(span)); chore != nil {
			work.Go(func() error { time.Sleep(delay); return chore() })
		}
	}
	clear(chores)
	err := o.run(true, "Stop every member of etcd", "cut", "--ignore-clients", "--max-pause=5s")
	o.check(work.Wait())
	return err
}
