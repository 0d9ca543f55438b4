package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// ErrNoMemoryLimit means that this process may not make memory cgroups.
var ErrNoMemoryLimit = errors.New("--memory needs a cgroup in which this user may make others with the memory controller; name one with --cgroup, or pass --memory 0 to run without a limit")

// memoryLimits is one memory cgroup for each replica.
type memoryLimits struct{ dirs []string }

// limitMemory makes the cgroups inside a parent, which has either version of the interface.
func limitMemory(parent, name string, replicas int, limit Bytes) (*memoryLimits, error) {
	if parent == "" {
		return nil, ErrNoMemoryLimit
	}
	l := &memoryLimits{}
	for i := range replicas {
		dir := filepath.Join(parent, fmt.Sprintf("%s-%d", name, i+1))
		err := os.Mkdir(dir, 0o755)
		if err == nil {
			l.dirs = append(l.dirs, dir)
			err = setLimit(dir, limit)
		}
		if err != nil {
			l.remove()
			return nil, fmt.Errorf("%w: %w", ErrNoMemoryLimit, err)
		}
	}
	return l, nil
}

func setLimit(dir string, limit Bytes) error {
	for _, name := range []string{"memory.max", "memory.limit_in_bytes"} {
		path := filepath.Join(dir, name)
		if _, err := os.Stat(path); err == nil {
			return os.WriteFile(path, strconv.AppendInt(nil, int64(limit), 10), 0)
		}
	}
	return fmt.Errorf("%s has no memory controller", filepath.Dir(dir))
}

// confine has each replica enter its cgroup before it starts, so that it finds its
// limit there and is charged for all of its page cache.
func (l *memoryLimits) confine(layout *cluster.Options) {
	layout.Command = slices.Concat([]string{"sh", "-c", `echo $$ >"$BENCH_CGROUP/cgroup.procs" && exec "$@"`, "sh"}, layout.Command)
	layout.NodeEnv = func(index int) []string { return []string{"BENCH_CGROUP=" + l.dirs[index]} }
}

func (l *memoryLimits) remove() {
	for _, dir := range l.dirs {
		_ = os.Remove(dir) // an empty cgroup that stays does no harm
	}
}
