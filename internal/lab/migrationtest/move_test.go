//go:build external

package migrationtest

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/migrate"
)

// A move is an etcd, and the cluster that is to replace it.
type move struct {
	t          testing.TB
	ctx        context.Context
	etcd, ours *cluster.Cluster
	// flags are for every `swapline migrate`.
	flags []string
}

func newMove(t testing.TB, etcd cluster.Options) *move {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	if etcd.Command == nil {
		etcd.Command = []string{"etcd"}
	}
	return &move{t: t, ctx: ctx, etcd: clustertest.Start(t, etcd)}
}

func from(endpoints ...string) string { return "--migrate-from=" + strings.Join(endpoints, ",") }

// follow starts the new cluster, and waits until it takes clients. A read replica that is added holds only some keys.
// The first flag may name another way to etcd.
func (m *move) follow(size int, flags ...string) {
	m.ours = clustertest.Start(m.t, cluster.Options{Size: size, NodeFlags: func(index int) []string {
		if index >= size {
			return []string{"--follow-prefix=k/"}
		}
		if len(flags) > 0 && strings.HasPrefix(flags[0], from()) {
			return flags
		}
		return append([]string{from(m.etcd.Endpoints()...)}, flags...)
	}})
}

func (m *move) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *move) ok(_ any, err error) {
	m.t.Helper()
	m.check(err)
}

func (m *move) eventually(try func() error) {
	m.t.Helper()
	m.check(cluster.Poll(m.ctx, try))
}

// client logs in if it is given a name and a password.
func (m *move) client(c *cluster.Cluster, login ...string) *clientv3.Client {
	m.t.Helper()
	config := clientv3.Config{Endpoints: c.Endpoints(), TLS: c.ClientTLS(), Context: m.ctx}
	if len(login) > 0 {
		config.Username, config.Password = login[0], login[1]
		if c != m.ours { // a member of etcd can refuse a token that another has just given, which ends a watch
			config.Endpoints = config.Endpoints[:1]
		}
	}
	return clustertest.Client(m.t, config)
}

func (m *move) command(arguments ...string) *exec.Cmd {
	return exec.CommandContext(m.ctx, clustertest.Binary(m.t),
		slices.Concat([]string{"migrate"}, arguments, m.flags, []string{"--endpoints=" + strings.Join(m.ours.Endpoints(), ",")})...)
}

// run has `swapline migrate` print want, and succeed or not.
func (m *move) run(succeeds bool, want string, arguments ...string) error {
	output, err := m.command(arguments...).CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(string(output), want) {
		return fmt.Errorf("migrate %v: %v; want %q in:\n%s", arguments, fmt.Sprint(err), want, output)
	}
	m.t.Logf("migrate %v:\n%s", arguments, output)
	return nil
}

// cut allows for a busy machine.
func (m *move) cut(flags ...string) {
	m.t.Helper()
	m.check(m.run(true, "Stop every member of etcd", append([]string{"cut", "--max-pause=5s"}, flags...)...))
}

func (m *move) awaitReport(wanted func(migrate.Report) bool) {
	m.t.Helper()
	m.eventually(func() error {
		var report migrate.Report
		output, _ := m.command("status", "--json").CombinedOutput()
		if json.Unmarshal(output, &report) != nil || !wanted(report) {
			return fmt.Errorf("the status is %s", output)
		}
		return nil
	})
}

// fill puts keys under a prefix, a hundred to a revision.
func (m *move) fill(c *clientv3.Client, prefix string, keys int, value func() string, options ...clientv3.OpOption) {
	m.t.Helper()
	var writers errgroup.Group
	writers.SetLimit(16)
	for first := 0; first < keys; first += 100 {
		writers.Go(func() error {
			var puts []clientv3.Op
			for i := first; i < min(first+100, keys); i++ {
				puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s%07d", prefix, i), value(), options...))
			}
			_, err := c.Txn(m.ctx).Then(puts...).Commit()
			return err
		})
	}
	m.check(writers.Wait())
}

// survey describes a store through its API alone: the keys at its floor and now, every event between, the leases, users and roles.
func (m *move) survey(c *clientv3.Client, floor int64) []string {
	m.t.Helper()
	dump := clustertest.Dump{T: m.t}
	var newest int64
	for _, revision := range []int64{floor - 1, floor, 0} {
		newest = max(newest, dump.Keys(m.ctx, c, "", revision))
	}
	dump.Events(m.ctx, c, "", floor, newest, clientv3.WithPrevKV())
	dump.Leases(m.ctx, c)
	status, err := c.AuthStatus(m.ctx)
	m.check(err)
	users, err := c.UserList(m.ctx)
	m.check(err)
	roles, err := c.RoleList(m.ctx)
	m.check(err)
	dump.Add(status.Enabled, status.AuthRevision)
	for _, name := range users.Users {
		user, err := c.UserGet(m.ctx, name)
		m.check(err)
		dump.Add(name, user.Roles)
	}
	for _, name := range roles.Roles {
		role, err := c.RoleGet(m.ctx, name)
		m.check(err)
		if dump.Add(name); name != "root" { // whose rights etcd 3.5 does not show
			dump.Add(role.Perm)
		}
	}
	return dump.Lines
}

func (m *move) same(want, got []string) {
	m.t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		m.t.Fatalf("the stores differ:\n%.3000s", diff)
	}
}
