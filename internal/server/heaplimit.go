package server

import (
	"math"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// heapShare is the part of a container's memory at which Go starts to collect harder. The rest is for the page
// cache, which every read of the file needs. Of addresses, the rest is for threads' stacks and a scattered heap.
const heapShare = 0.5

// limitHeap sets Go's memory limit from whatever binds the process, unless GOMEMLIMIT has.
// Every budget follows from it.
func (s Server) limitHeap() {
	if _, err := memlimit.Set(memlimit.WithRatio(heapShare)); err != nil {
		s.Logger.Debug("cannot read this process's memory limit", "error", err)
	}
	left, err := addressesLeft()
	if err != nil {
		s.Logger.Debug("cannot read this process's limit on addresses", "error", err)
	} else if left < math.MaxInt64 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(heapShare*float64(left)))) // a negative limit only reads
	}
}

// addressesLeft returns how many more bytes the process may map, or math.MaxInt64 if it has no limit.
func addressesLeft() (int64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0, err
	}
	left := uint64(math.MaxInt64)
	for resource, mapped := range map[int]uint64{unix.RLIMIT_AS: status.VmSize, unix.RLIMIT_DATA: status.VmData} {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil {
			return 0, err
		}
		left = min(left, limit.Cur-min(mapped, limit.Cur))
	}
	return int64(left), nil
}
