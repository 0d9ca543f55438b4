package testbed

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Plain directories stand for cgroups here, since making real ones needs privilege.
func TestReplicaEntersItsOwnLimitedCgroupBeforeItRuns(t *testing.T) {
	for _, name := range []string{"memory.max", "memory.limit_in_bytes"} {
		limits := &memoryLimits{dirs: []string{t.TempDir(), t.TempDir()}}
		limit := filepath.Join(limits.dirs[1], name)
		if err := os.WriteFile(limit, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		err := setLimit(limits.dirs[1], 1234)
		if text, _ := os.ReadFile(limit); err != nil || string(text) != "1234" {
			t.Errorf("%s holds %q: %v", name, text, err)
		}

		layout := cluster.Options{Command: []string{"sh", "-c", `test "$(cat "$0/cgroup.procs")" = $$`, limits.dirs[1]}}
		limits.confine(&layout)
		replica := exec.CommandContext(t.Context(), layout.Command[0], layout.Command[1:]...)
		replica.Env = append(os.Environ(), layout.NodeEnv(1)...)
		if out, err := replica.CombinedOutput(); err != nil {
			t.Errorf("the replica is not in its cgroup: %v, %s", err, out)
		}
	}
}
