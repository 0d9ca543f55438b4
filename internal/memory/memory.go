// Package memory fits what a replica holds to the memory that the process is given.
//
// Clients decide how large requests and replies are, and how slowly they are read. Separate limits for each kind would
// add up to more than the machine has. So all that a replica holds for clients is charged to one [Pool], and work that
// finds no room there waits or is refused.
package memory

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// ample is the limit under which budgets shrink. At full size they add up to
	// about half of it, and the collector needs the other half.
	ample = 1 << 30
	// least keeps every budget well above the largest request.
	least = ample / 8
)

// Limit returns Go's memory limit as it was at the first call. By then the server
// has set it from its cgroup, unless GOMEMLIMIT did. Pacing the collector moves it later.
var Limit = sync.OnceValue(func() int64 { return debug.SetMemoryLimit(-1) }) // a negative limit only reads

// Budget returns bytes, or a share of it if Limit is low. A small machine counts as a container of its size.
func Budget(bytes int64) int64 { return budgetWithin(min(Limit(), installed()/2), bytes) }

// Spare returns how much of bytes may go to what only makes a replica quicker under a heavy load.
// That is all of them with 8 GiB for the process, and none with 1 GiB.
func Spare(bytes int64) int64 { return spareWithin(min(Limit(), installed()), bytes) }

// CanCache reports whether the kernel could keep files of that size in memory.
func CanCache(bytes int64) bool { return bytes < Cacheable() }

// Cacheable returns how many bytes of files the kernel could keep in memory.
// A cgroup leaves them about as much as Limit.
func Cacheable() int64 { return min(Limit(), installed()/4*3) }

// installed is the machine's memory, or zero if that is not known.
var installed = sync.OnceValue(func() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	return int64(info.Totalram) * int64(info.Unit)
})

func spareWithin(limit, bytes int64) int64 {
	const roomy = 8 * ample
	return int64(float64(bytes) * float64(min(max(limit, ample), roomy)-ample) / (roomy - ample))
}

func budgetWithin(limit, bytes int64) int64 { return bytes * min(max(limit, least), ample) / ample }
