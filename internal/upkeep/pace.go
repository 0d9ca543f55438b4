package upkeep

import "time"

// auditPace returns the default time between two audits of a store with this many bytes in use.
// A replica that differs answers wrongly until an audit, so those come as often as hashing stays cheap.
func auditPace(inUse int64) time.Duration {
	const perMiB, shortest, longest = time.Second, time.Minute, 10 * time.Minute
	return min(max(time.Duration(inUse>>20)*perMiB, shortest), longest)
}
