//go:build external

package backup

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// These are the steps of docs/operate/moving-from-etcd.md.
func TestFreezingEtcdAndConfirmingItsLastState(t *testing.T) {
	binary, dir := clustertest.Binary(t), t.TempDir()
	etcd := clustertest.Start(t, cluster.Options{Size: 1, Command: []string{"etcd"}, Flags: []string{"--max-request-bytes=3000000"}}).Node(0)
	etcdctl := func(arguments ...string) string {
		return run(t, "etcdctl", append([]string{"--endpoints", etcd.ClientURL}, arguments...)...)
	}
	save := func(name string) string {
		etcdctl("snapshot", "save", filepath.Join(dir, name))
		return filepath.Join(dir, name)
	}
	post := func(path, body string) {
		response, err := http.Post(etcd.ClientURL+path, "application/json", strings.NewReader(body))
		check(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatal(path, response.Status)
		}
	}
	expect := func(passes bool, want string, arguments ...string) {
		t.Helper()
		if output, err := exec.Command(binary, arguments...).CombinedOutput(); (err == nil) != passes || !strings.Contains(string(output), want) {
			t.Errorf("%q: %v; want %q in:\n%s", arguments, err, want, output)
		}
	}
	beforeKey := save("before-key")
	post("/v3/kv/put", `{"key":"YQ==","value":"`+strings.Repeat("AAAA", 600_000)+`"}`)
	beforeUser := save("before-user")
	etcdctl("user", "add", "u:p")
	beforeLease := save("before-lease")
	post("/v3/lease/grant", `{"ID":7,"TTL":2}`)
	post("/v3/maintenance/alarm", `{"action":"ACTIVATE","alarm":"CORRUPT"}`)
	last := save("last")
	for _, write := range []string{"put b 1", "del a", "lease revoke 7"} {
		if output, err := exec.Command("etcdctl", strings.Fields("--endpoints "+etcd.ClientURL+" "+write)...).CombinedOutput(); err == nil {
			t.Errorf("a frozen etcd took %q: %s", write, output)
		}
	}
	expect(false, "a server is using it", "snapshot", "status", last, "--last-state-of", etcd.DataDir)
	expect(true, "not written again", "serve", "--check", "--snapshot", last, "--data-dir", dir+"/new",
		"--listen-client-urls", etcd.ClientURL, "--listen-peer-urls", etcd.PeerURL)
	_ = etcd.Terminate(t.Context()) // etcd ends by the signal

	for _, stale := range []string{beforeKey, beforeUser, beforeLease} {
		expect(false, "is not etcd's last state", "snapshot", "restore", stale, "--keep-revision", "--data-dir", dir+"/new", "--last-state-of", etcd.DataDir)
	}
	expect(false, "restore", "serve", "--data-dir", dir+"/new", "--listen-client-urls", etcd.ClientURL, "--listen-peer-urls", etcd.PeerURL)
	expect(true, "a request of 1800007 bytes", "snapshot", "status", last)
	expect(true, "It has the last state", "snapshot", "restore", last, "--keep-revision", "--data-dir", dir+"/new", "--last-state-of", etcd.DataDir)
	expect(true, "Restored revision 2", "snapshot", "restore", etcd.DataDir+"/member/snap/db", "--skip-hash-check", "--keep-revision", "--data-dir", dir+"/copy", "--last-state-of", etcd.DataDir)
}
