package counterfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/cluster/proof"
)

// A medium has what a power cut would leave of a counter.
type medium struct {
	mu      sync.Mutex
	value   uint64
	synced  map[string]bool
	failing bool
}

func (d *medium) sync(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failing {
		return syscall.EIO
	}
	d.synced[path] = true
	if r, err := readRecordIn(filepath.Dir(path), key); err == nil && strings.HasSuffix(path, suffix) {
		d.value = r.value
	}
	return nil
}

func (d *medium) setFailing(failing bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failing = failing
}

func (d *medium) expect(t *testing.T, when string, value uint64) {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.value != value {
		t.Errorf("%s, a power cut would leave %d, want %d", when, d.value, value)
	}
}

// withLastingCounter runs a test on the root disk, and on a directory that the operator gave.
func withLastingCounter(t *testing.T, test func(t *testing.T, c *Counter, parent string, d *medium)) {
	for name, given := range map[string]bool{"root disk": false, "given directory": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				parent, dir := t.TempDir(), ""
				if given {
					dir = parent
				}
				c := open(t, machine{runtimeDir: t.TempDir(), lasting: []string{parent}}, dir)
				d := &medium{synced: map[string]bool{}}
				c.syncs.sync = d.sync
				test(t, c, parent, d)
			})
		})
	}
}

// Promises: reboot-1.
func TestTheEndOfABurstIsDurableWithinASecondAndAtAStop(t *testing.T) {
	withLastingCounter(t, func(t *testing.T, c *Counter, parent string, d *medium) {
		stop := tend(t, c)
		for value := range uint64(8) {
			must(t, c.Write(key, value))
			time.Sleep(30 * time.Millisecond)
		}
		time.Sleep(time.Second)
		d.expect(t, "a second after a burst", 7)
		must(t, c.Write(key, 8))
		time.Sleep(30 * time.Millisecond)
		must(t, c.Write(key, 9))
		stop()
		d.expect(t, "after a stop", 9)
		if !d.synced[ownDir(parent)] || !d.synced[parent] {
			t.Errorf("the new file's directories are not among those synced: %v", d.synced)
		}
	})
}

// Promises: reboot-1.
func TestAFailedSaveOrSyncIsMadeUpForWithNoFurtherWrite(t *testing.T) {
	withLastingCounter(t, func(t *testing.T, c *Counter, parent string, d *medium) {
		defer tend(t, c)()
		path := counterPath(ownDir(parent), key)
		must(t, os.Mkdir(path, 0o700)) // so no file can be made there
		must(t, c.Write(key, 7))
		time.Sleep(3 * time.Second)
		must(t, os.Remove(path))
		time.Sleep(2 * time.Second)
		d.expect(t, "after a failed save", 7)

		d.setFailing(true)
		must(t, c.Write(key, 8))
		time.Sleep(3 * time.Second)
		d.setFailing(false)
		time.Sleep(2 * time.Second)
		d.expect(t, "after a failed sync", 8)
	})
}

// Promises: reboot-1.
func TestACounterThatCannotBeReadDoesNotPassForNone(t *testing.T) {
	withLastingCounter(t, func(t *testing.T, c *Counter, parent string, _ *medium) {
		must(t, os.Mkdir(counterPath(ownDir(parent), key), 0o700))
		if got := c.Read(key); !errors.Is(got.Err, syscall.EISDIR) {
			t.Errorf("read %+v", got)
		}
	})
}

// A goroutine that waits for a mapped page of a device that hangs stops the next collection, and so the process.
//
// Promises: lease-4.
func TestNoCounterIsMapped(t *testing.T) {
	runtimeDir, given := t.TempDir(), t.TempDir()
	c := open(t, machine{runtimeDir: runtimeDir}, given)
	must(t, c.Write(key, 7))
	expect(t, c, proof.Reading{Value: 7, Exact: true})
	mapped, err := os.ReadFile("/proc/self/maps")
	must(t, err)
	for _, dir := range []string{runtimeDir, given} {
		if strings.Contains(string(mapped), dir) {
			t.Errorf("a file in %s is mapped", dir)
		}
	}
}

// An empty directory would otherwise pass for a first start, though its volume may only be unmounted.
func TestAVolumeNoteThatCannotBeReadDoesNotPassForNone(t *testing.T) {
	m, data := machine{runtimeDir: t.TempDir()}, t.TempDir()
	c := open(t, m, "")
	c.NoteVolume("a", data, true)
	path := filepath.Join(c.places[0].dir, c.volume.fileName)
	must(t, os.Mkdir(path, 0o700))
	c.NoteVolume("a", data, true)
	if got := c.FormerVolume(); got != path {
		t.Errorf("the former volume's note is %q", got)
	}
}
