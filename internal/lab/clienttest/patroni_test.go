//go:build external

package clienttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// With use_proxies, Patroni talks only to the replica that it is given.
const patroniSettings = `
scope: test
name: %[1]s
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {hosts: "%[3]s", use_proxies: true, username: root, password: secret}
bootstrap:
  dcs: {ttl: 12, loop_wait: 1, retry_timeout: 5}
  initdb: [no-sync, {auth: trust}]
postgresql:
  listen: "%[4]s"
  connect_address: "%[4]s"
  data_dir: %[5]s/data
  bin_dir: %[6]s
  pgpass: %[5]s/pgpass
  basebackup: [no-sync, {checkpoint: fast}]
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: secret}}
  parameters: {unix_socket_directories: "", fsync: "off", shared_buffers: 16MB}
`

// A database is PostgreSQL under Patroni.
type database struct {
	*background
	address, dir, bin string
}

func (s *swap) startDatabase(name string) *database {
	versions, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(versions) == 0 {
		s.t.Fatal("Debian's PostgreSQL is not installed")
	}
	dir, err := os.MkdirTemp("", "patroni") // where another user can reach it
	s.check(err)
	s.check(os.Chmod(dir, 0o777))
	d := &database{address: s.freeAddress(), dir: dir, bin: versions[len(versions)-1]}
	s.t.Cleanup(func() {
		d.killPostgres()
		os.RemoveAll(dir)
	})
	settings := filepath.Join(dir, "patroni.yaml")
	s.check(os.WriteFile(settings, fmt.Appendf(nil, patroniSettings, name, s.freeAddress(), strings.TrimPrefix(s.victim.ClientURL, "http://"), d.address, dir, d.bin), 0o644))
	command := []string{"/usr/bin/patroni", settings}
	if os.Getuid() == 0 { // whom PostgreSQL refuses
		command = append([]string{"setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--pdeathsig=KILL"}, command...)
	}
	cmd := exec.CommandContext(s.ctx, command[0], command[1:]...)
	cmd.Dir, cmd.WaitDelay = dir, 1 // PostgreSQL inherits the output, and outlives Patroni
	d.background = s.start(cmd)
	return d
}

func (s *swap) freeAddress() string {
	url, err := s.SpareURL()
	s.check(err)
	return strings.TrimPrefix(url, "http://")
}

func (d *database) killPostgres() {
	path := filepath.Join(d.dir, "data", "postmaster.pid")
	text, _ := os.ReadFile(path)
	line, _, _ := strings.Cut(string(text), "\n")
	if pid, err := strconv.Atoi(line); err == nil && pid > 0 {
		_ = syscall.Kill(pid, syscall.SIGQUIT)
	}
}

func (d *database) sql(statement string) *exec.Cmd {
	return exec.CommandContext(d.swap.ctx, d.bin+"/psql", "-XAt", "postgres://postgres@"+d.address, "-c", statement)
}

func (d *database) awaitRows(want int) {
	d.swap.check(cluster.Poll(d.swap.ctx, func() error {
		if output, err := d.sql("select count(*) from rounds").CombinedOutput(); strings.TrimSpace(string(output)) != strconv.Itoa(want) {
			return fmt.Errorf("want %d rows, got %s (%w)", want, output, err)
		}
		return nil
	}))
}

func (s *swap) enableAuthAt(endpoint string) {
	for _, arguments := range []string{"user add root:secret", "user grant-role root root", "auth enable"} {
		s.expect("", exec.CommandContext(s.ctx, "etcdctl", strings.Fields("--endpoints "+endpoint+" "+arguments)...))
	}
}

// Promises: lock-6.
func TestPatroni(t *testing.T) {
	t.Parallel()
	s := startSwap(t)
	leader, err := s.Leader(s.ctx)
	s.check(err)
	s.enableAuthAt(s.victim.ClientURL)
	primary := s.startDatabase("a")
	primary.await("the leader with the lock")
	standby := s.startDatabase("b")
	s.expect("CREATE", primary.sql("create table rounds (n int)"))
	rows := 0
	write := func(int) {
		primary.await("the leader with the lock")
		standby.await("following a leader (a)")
		s.expect("INSERT", primary.sql("insert into rounds values (1)"))
		rows++
	}
	s.finish(write)

	leader.Kill()
	for range len(primary.lines) + 3 { // past what it printed before
		write(0)
	}
	standby.awaitRows(rows)
	s.expect("t", standby.sql("select pg_is_in_recovery()"))
	s.expect("1", primary.sql("select timeline_id from pg_control_checkpoint()"))

	// The standby hears through its watch that the dead primary's lease has ended.
	s.check(primary.Process.Kill())
	primary.killPostgres()
	standby.await("promoted self to leader")
	standby.await("the leader with the lock")
	s.expect("INSERT", standby.sql("insert into rounds values (2)"))
	standby.awaitRows(rows + 1)
}
