//go:build external

package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// switchesOfTheRestore returns the flags about revisions and leases with which a page of the manual makes a copy to read.
func (s *stage) switchesOfTheRestore(page string) []string {
	text, err := os.ReadFile("../../../docs/operate/" + page)
	s.must(err)
	command := regexp.MustCompile(`(?s)swapline snapshot restore .*?swapline serve --data-dir inspect`).Find(text)
	return regexp.MustCompile(`--\w+-(revision|leases)`).FindAllString(string(command), -1)
}

func TestACopyThatTheManualServesKeepsItsLeasedKeys(t *testing.T) {
	for _, page := range []string{"backup.md", "runbooks/kept-files.md"} {
		t.Run(page, func(t *testing.T) {
			const lease, ttl = 7, 3
			s := start(t, 1)
			live := s.Node(0)
			s.grant(live, lease, ttl)
			s.keepAlive(lease, live)
			s.put(live, "config", "good")
			backup := s.saveBackup(live)
			s.put(live, "config", "bad")

			copied := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 1}), t: t}
			n := copied.Node(0)
			copied.restore(n, backup, append(s.switchesOfTheRestore(page), "--store-id=00000000000000aa")...)
			copied.run(n)
			copied.whole(n)
			mirror := exec.CommandContext(t.Context(), "etcdctl", "--endpoints", n.ClientURL, "make-mirror", live.ClientURL)
			s.must(mirror.Start())
			t.Cleanup(func() { _ = mirror.Wait() }) // it never exits by itself
			has := func(at *node, key, want string) func() error {
				return func() error {
					if got, err := s.tryGet(at, key, false); err != nil || got != want {
						return fmt.Errorf("it has %s=%q (%w)", key, got, err)
					}
					return nil
				}
			}
			s.eventually("the keys are back", has(live, "config", "good"))
			time.Sleep((ttl + 4) * time.Second)
			s.expect(leaseKey(lease), "held", live, n)

			s.succeeds(copied.command(n, "leases", "release"))
			s.eventually("the lease ends", has(n, leaseKey(lease), ""))
		})
	}
}

func TestAnExportSaysThatItLeavesQuotasBehind(t *testing.T) {
	s := start(t, 1)
	for _, command := range []string{"quota set k/ --keys 5", "rate set k/ --writes 5"} {
		s.succeeds(s.command(s.Node(0), strings.Fields(command)...))
	}
	output, err := exec.Command(clustertest.Binary(t), "snapshot", "export", s.saveBackup(s.Node(0)), filepath.Join(t.TempDir(), "etcd.db")).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "quotas, caps and rate limits (2)") {
		t.Errorf("%v: %s", err, output)
	}
}
