package bench

// A load generator that is short of processors dials and resumes its watches late, and the servers then have an
// easier run than was planned. No latency shows that, so it is a gate of its own.

import (
	"time"

	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// latestCrowd is how late the load generator may be with 99% of its dials and resumed watches.
	// That stretches a crowd of 3 s by a sixth at most.
	latestCrowd = 500 * time.Millisecond
	// latestTimer is the same for any one timer. They also repeat keep-alives and lists, and end overdue calls.
	latestTimer = 4 * time.Second
)

// voidGates lists the ways in which the load generator did less than was planned. Each of these gates has failed.
func voidGates(r *Result) (list []Gate) {
	void := func(name, detail string) { list = append(list, Gate{name, false, detail + ", so the run is void"}) }
	if neglected := r.Record.LeasesNeglected; neglected > 0 {
		void("the load generator renews every lease", Count(neglected)+" left for a whole TTL")
	}
	measured := record.Window{From: r.Timeline.Steady.From, To: r.Timeline.End}
	if late := r.Record.Sum(measured, record.CrowdLag).Quantile(0.99); late > latestCrowd {
		void("the load generator dials and resumes watches on time", Short(late)+" late at p99")
	}
	if late := r.Record.Sum(measured, record.TimerLag).Max; late > latestTimer {
		void("the load generator runs its timers", "up to "+Short(late)+" late")
	}
	return list
}
