package counterfile

// The third release keeps no counter. If it runs on a volume that is then reverted, the counter is level with a
// disk that has forgotten promises. So that release must be made to leave a trace off the volume.
//
// Its first step is to look for etcd's files under "member". Here that is a link to a second link, the tripwire, which
// is off the volume and leads nowhere. The release finds nothing and runs as ever, but the kernel notes that the tripwire was read.
// A tripwire that is missing, or cannot be set, counts as tripped.

import (
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/cluster/proof"
	"github.com/swapline/swapline/internal/node/datadir"
)

// Guard implements proof.Counter. It costs nothing unless its arguments have changed.
func (c *Counter) Guard(key proof.Key, needed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := (guard{key, needed}); now != c.guard {
		c.guard = now
		c.renewGuard()
	}
}

// guard is what Guard was last given.
type guard struct {
	key    proof.Key
	needed bool
}

// Guarded implements proof.Counter.
func (c *Counter) Guarded(key proof.Key) bool {
	wire := datadir.Tripwire(c.dataDir)
	return slices.Contains(c.tripwires(key), wire) && checkOwn(filepath.Dir(wire)) == nil && armed(wire)
}

// tripwires returns where a key's tripwire may be. The settings of the third release name no second device, so it may not see one.
func (c *Counter) tripwires(key proof.Key) (paths []string) {
	for _, dir := range c.defaultDirs {
		if isRuntime := dir == c.runtimeDir; isRuntime || !sameVolume(dir, c.dataDir) {
			paths = append(paths, filepath.Join(dir, fileName(key, datadir.TripwireSuffix)))
		}
	}
	return paths
}

func (c *Counter) renewGuard() {
	if c.dataDir == "" || c.guard.needed && c.Guarded(c.guard.key) {
		return
	}
	link, wires := filepath.Join(c.dataDir, datadir.EtcdName), c.tripwires(c.guard.key)
	if old := datadir.Tripwire(c.dataDir); old != "" {
		if _ = os.Remove(link); slices.Contains(wires, old) { // neither does harm if it stays
			_ = os.Remove(old)
		}
	}
	for _, wire := range wires {
		if !c.guard.needed || lay(link, wire) {
			return
		}
	}
}

// lay makes a tripwire, and tries it out, since a file system need not note reads.
func lay(link, wire string) bool {
	if claim(filepath.Dir(wire)) != nil {
		return false
	}
	_ = os.Symlink("nowhere", wire) // it may be there, and arm fails if it is not
	if arm(wire) {
		if _, _ = os.Stat(wire); !armed(wire) && arm(wire) && os.Symlink(wire, link) == nil {
			return true
		}
	}
	_ = os.Remove(wire)
	return false
}

// arm sets a tripwire's time of access to zero, and reports whether it could.
func arm(wire string) bool {
	times := []unix.Timespec{{}, {Nsec: unix.UTIME_NOW}}
	return unix.UtimesNanoAt(unix.AT_FDCWD, wire, times, unix.AT_SYMLINK_NOFOLLOW) == nil && armed(wire)
}

func armed(wire string) bool {
	var stat unix.Stat_t
	return unix.Lstat(wire, &stat) == nil && stat.Atim == unix.Timespec{}
}
