package backend

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// A view always has a read transaction open, so bbolt could never get the
// lock to remap a growing file. Files are mapped once, far past the quota.
const (
	minMapSize = 64 << 30
	maxMapSize = 4 << 40

	// mapShares divide a limited address space: one each for the live file, a
	// staged or retiring one, a defragmented copy, and the rest of the process.
	mapShares = 4
	// mapUnit is what bbolt rounds a map's size up to.
	mapUnit = 1 << 30
)

func (h *Handle) mapSize() int64 {
	return min(max(min(h.opts.Quota, maxMapSize/8)*8, minMapSize), max(mapShare(), mapUnit))
}

// mapShare returns the largest map that one file may have under ulimit -v.
func mapShare() int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil {
		return math.MaxInt64
	}
	return int64(limit.Cur / mapShares / mapUnit * mapUnit)
}

// CheckAddressSpace fails if ulimit -v would let a replica with this quota start,
// and later keep it from swapping its file. Free pages can make a file twice its quota.
func CheckAddressSpace(quota int64) error {
	units := max((2*min(quota, maxMapSize/2)+mapUnit-1)/mapUnit, 1)
	if mapShare() < units*mapUnit {
		return fmt.Errorf("a quota of %d MiB needs %d GiB of address space: raise ulimit -v (LimitAS in a systemd unit), or lower --quota-backend-bytes",
			quota>>20, units*mapShares)
	}
	return nil
}
