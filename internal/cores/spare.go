package cores

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Requests can queue beside idle cores, since a crowd that asks again on each reply fills
// any queue. Bulk work that rested then would help nobody.
const (
	// leastSpare is how many cores must be going unused. It is over what a quota of one or two can seem to leave.
	leastSpare = 2.5
	// sparePeriod spans two periods of a quota, and twenty of the kernel's ticks.
	sparePeriod = 200 * time.Millisecond
	// tick is the unit of /proc/stat.
	tick = 10 * time.Millisecond
)

// spare is set while requests queue although cores are idle.
var spare atomic.Bool

// A spareMeter finds whether the process could use more cores than it does.
type spareMeter struct {
	at         time.Time // zero if there is no earlier reading
	used, idle time.Duration
}

// review sets spare. It costs nothing unless requests queue.
func (m *spareMeter) review() {
	if !queuedWithin(calmFor) || float64(Most()) <= leastSpare {
		*m = spareMeter{}
		spare.Store(false)
	} else if time.Since(m.at) >= sparePeriod {
		spare.Store(m.note(spareMeter{time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), readIdleTime()}, Most()))
	}
}

// note takes a reading, and reports whether enough cores were idle since the last, and within the process's quota.
func (m *spareMeter) note(now spareMeter, most int) bool {
	before := *m
	if *m = now; before.at.IsZero() || before.idle == 0 {
		return false
	}
	length := float64(now.at.Sub(before.at))
	return min(float64(now.idle-before.idle)/length, float64(most)-float64(now.used-before.used)/length) >= leastSpare
}

// readIdleTime returns the idle time so far of the cores that the process may run on, or zero if that is hidden.
func readIdleTime() time.Duration {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	return idleTime(string(stat), &allowed)
}

func idleTime(stat string, allowed *unix.CPUSet) (idle time.Duration) {
	const idleField, diskWaitField = 4, 5
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		core, err := strconv.ParseUint(strings.TrimPrefix(fields[0], "cpu"), 10, 16)
		if err != nil || len(fields) <= diskWaitField || !allowed.IsSet(int(core)) {
			continue // the first line is the sum
		}
		for _, field := range fields[idleField : diskWaitField+1] {
			ticks, _ := strconv.ParseInt(field, 10, 64) // anything else counts as busy
			idle += time.Duration(ticks) * tick
		}
	}
	return idle
}
