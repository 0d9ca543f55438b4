package cores

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// busyPeriod is the least time between two looks at the processors. The kernel counts in ticks of 10 ms.
const busyPeriod = 100 * time.Millisecond

// A busyMeter measures the share of the processors that is in use. That is the higher of two shares:
// what this process uses of those that it was given, which shows a container's quota, and what
// everybody uses of those that it may run on, which shows neighbours and a hypervisor.
type busyMeter struct {
	share   atomic.Pointer[float64]
	looking atomic.Bool
	last    usage // belongs to whoever has set looking
}

// usage is the time that processors have spent, since any start.
type usage struct {
	at          time.Time
	process     time.Duration
	taken, idle float64
}

// recent returns the last share that was measured, and has the next one measured if that is due. It never blocks.
func (m *busyMeter) recent(now time.Time) float64 {
	if m.looking.CompareAndSwap(false, true) {
		if now.Sub(m.last.at) < busyPeriod {
			m.looking.Store(false)
		} else {
			go m.look()
		}
	}
	if share := m.share.Load(); share != nil {
		return *share
	}
	return 0
}

func (m *busyMeter) look() {
	defer m.looking.Store(false)
	now := readUsage()
	share := now.busySince(m.last, Most())
	// The pace lowers the share, so the two would swing if each look counted alone.
	if before := m.share.Load(); before != nil {
		share = (share + *before) / 2
	}
	m.share.Store(&share)
	m.last = now
}

func (u usage) busySince(before usage, processors int) float64 {
	own := float64(u.process-before.process) / float64(u.at.Sub(before.at)) / float64(processors)
	taken, idle := u.taken-before.taken, u.idle-before.idle
	if taken <= 0 || idle < 0 { // the process has been moved, or the machine's figures cannot be read
		return own
	}
	return max(own, taken/(taken+idle))
}

func readUsage() usage {
	u := usage{at: time.Now(), process: ProcessTime()}
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return u
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return u
	}
	machine, err := proc.Stat()
	if err != nil {
		return u
	}
	for number, spent := range machine.CPU {
		if allowed.IsSet(int(number)) {
			// Work at a low priority gives way to this process, so its time is as good as idle.
			u.taken += spent.User + spent.System + spent.IRQ + spent.SoftIRQ + spent.Steal
			u.idle += spent.Idle + spent.Iowait + spent.Nice
		}
	}
	return u
}

// ProcessTime returns the processors' time that this process has used.
func ProcessTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Linux always has this clock
	return time.Duration(used.Nano())
}
