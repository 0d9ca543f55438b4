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
	return wire == tripwire(key) && checkOwn(filepath.Dir(wire)) == nil && armed(wire)
}

// tripwireParent is not the counter's place, since a read leaves no trace through a read-only mount, as /run is under the
// third release's systemd unit. A container has one of its own, but that is empty after each restart.
const tripwireParent = "/dev/shm"

func tripwire(key proof.Key) string {
	return filepath.Join(ownDir(tripwireParent), fileName(key, datadir.TripwireSuffix))
}

func (c *Counter) renewGuard() {
	if c.dataDir == "" || c.guard.needed && c.Guarded(c.guard.key) {
		return
	}
	link, wire := filepath.Join(c.dataDir, datadir.EtcdName), tripwire(c.guard.key)
	if old := datadir.Tripwire(c.dataDir); old != "" {
		if _ = os.Remove(link); old == wire { // neither does harm if it stays
			_ = os.Remove(old)
		}
	}
	if c.guard.needed {
		lay(link, wire)
	}
}

// lay makes a tripwire, and tries it out, since a file system need not note reads.
func lay(link, wire string) {
	if claim(filepath.Dir(wire)) != nil {
		return
	}
	sweep(filepath.Dir(wire), wire)
	_ = os.Symlink("nowhere", wire) // it may be there, and arm fails if it is not
	if arm(wire) {
		if _, _ = os.Stat(wire); !armed(wire) && arm(wire) && os.Symlink(wire, link) == nil {
			return
		}
	}
	_ = os.Remove(wire)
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
