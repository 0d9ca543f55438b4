//go:build external

package api_test

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func (h harness) etcdctl(endpoints []string, arguments string) *exec.Cmd {
	flags := []string{"--endpoints=" + strings.Join(endpoints, ","), "--command-timeout=20s"}
	return exec.CommandContext(h.ctx, "etcdctl", append(flags, strings.Fields(arguments)...)...)
}

// expectOutput runs etcdctl, and returns the words of its output, which must contain want.
func (h harness) expectOutput(cmd *exec.Cmd, want string) []string {
	h.t.Helper()
	output, err := cmd.CombinedOutput()
	if (err != nil) != strings.HasPrefix(want, "Error:") || !strings.Contains(string(output), want) {
		h.t.Fatalf("%v: %v, and output\n%s\nwant %q", cmd.Args, err, output, want)
	}
	return strings.Fields(string(output))
}

func TestEtcdctlCommands(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	run := func(arguments, want string) []string {
		t.Helper()
		return h.expectOutput(h.etcdctl(h.Endpoints(), arguments), want)
	}
	run("put a 1", "OK")
	run("put a 2 --prev-kv", "a\n1\n")
	run("get a --rev=2", "a\n1\n")
	run("get --prefix a --count-only -w fields", `"Count" : 1`)
	txn := h.etcdctl(h.Endpoints(), "txn")
	txn.Stdin = strings.NewReader("value(\"a\") = \"2\"\n\nput b yes\n\nput b no\n\n")
	h.expectOutput(txn, "SUCCESS")
	run("del a", "1")
	run("compaction 4 --physical", "compacted revision 4")
	run("get a --rev=2", "Error: etcdserver: mvcc: required revision has been compacted")

	lease := run("lease grant 600", "granted with TTL(600s)")[1]
	run("put c 3 --lease="+lease, "OK")
	run("lease keep-alive --once "+lease, "keepalived with TTL(600)")
	run("lease timetolive --keys "+lease, "attached keys([c])")
	run("lease list", lease)
	run("lease revoke "+lease, "revoked")
	run("lease timetolive "+lease, "already expired")
	run("lock door echo inside", "inside")

	run("member list -w table", h.Node(2).ClientURL)
	run("endpoint health --cluster", "is healthy")
	run("endpoint status --cluster", "3.7.")
	run("endpoint hashkv --cluster", h.Node(2).ClientURL)
	run("alarm list", "")
	run("defrag --cluster", "Finished defragmenting")
	h.expectOutput(h.etcdctl(h.Endpoints()[:1], "snapshot save "+filepath.Join(t.TempDir(), "backup")), "Snapshot saved")

	run("user add root:pw", "User root created")
	run("auth enable", "Authentication Enabled")
	run("get b", "Error: etcdserver: user name is empty")
	run("--user=root:wrong get b", "Error: etcdserver: authentication failed")
	run("--user=root:pw get b", "b\nyes\n")
	run("--user=root:pw auth disable", "Authentication Disabled")
}

func TestEtcdctlWatchAndElect(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	follow := func(arguments string) (cmd *exec.Cmd, awaitLine func(string)) {
		cmd = h.etcdctl(h.Endpoints(), arguments)
		lines := bufio.NewScanner(must(cmd.StdoutPipe()))
		h.expect(arguments, cmd.Start(), nil)
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		return cmd, func(want string) {
			for lines.Scan() {
				if lines.Text() == want {
					return
				}
			}
			t.Fatalf("%s never printed %q", arguments, want)
		}
	}
	_, watched := follow("watch --rev=1 --prefix chief")
	first, firstSays := follow("elect chief first")
	firstSays("first")
	_, nextSays := follow("elect chief next")
	watched("next")
	h.expect("interrupt", first.Process.Signal(syscall.SIGINT), nil)
	watched("DELETE")
	nextSays("next")
}
