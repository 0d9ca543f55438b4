// Package memory fits the large queues to the memory that the process is given.
package memory

import "runtime/debug"

const (
	// ample is the limit under which budgets shrink. At full size they add up to
	// about half of it, and the collector needs the other half.
	ample = 1 << 30
	// least keeps every budget well above the largest request.
	least = ample / 8
)

// Budget returns bytes, or a share of it if Go's memory limit is low. The
// server sets that limit from its cgroup, unless GOMEMLIMIT does.
func Budget(bytes int64) int64 {
	limit := debug.SetMemoryLimit(-1) // a negative limit only reads
	return bytes * min(max(limit, least), ample) / ample
}
