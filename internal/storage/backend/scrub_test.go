package backend

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// bytesFromDisk returns how much this process has had the disk read.
func bytesFromDisk() (n int64) {
	counts, _ := os.ReadFile("/proc/self/io")
	_, count, _ := bytes.Cut(counts, []byte("\nread_bytes:"))
	_, _ = fmt.Sscan(string(count), &n)
	return n
}

// The kernel's copy of a file stays right whatever becomes of the disk's.
//
// Promises: disk-9.
func TestScrubReadsTheDiskThoughTheFileIsInMemory(t *testing.T) {
	r, d := coldReplica(t)
	before := bytesFromDisk()
	contents, err := os.ReadFile(r.view.Load().base.file.path)
	if check(t, err); bytesFromDisk() == before {
		t.Skipf("reads of %s from the disk are not counted", d.Name())
	}
	r.limits.scrubEvery = time.Millisecond
	r.restart()
	before = bytesFromDisk()
	waittest.Until(t, "three passes over the disk", func() bool { return bytesFromDisk() > before+3*int64(len(contents)) })
}

// Only a start reads the roots, and a quiet store never writes them again.
func TestScrubFindsThatBothRootsAreLost(t *testing.T) {
	r := healthyReplica(t, func(l *limits) { l.scrubEvery = time.Millisecond })
	r.harm(fileHarms["both roots zeroed"])
	r.expectDamageReported()
}
