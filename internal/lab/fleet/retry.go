package fleet

import "time"

// never is a gap that outlasts any run.
const never = 100_000 * time.Hour

// A retryLine holds refused reads that all pause for as long. It is one of the traffic's sources, so a shard
// that is behind sends old and new reads in the order in which they were due. On timers,
// the reads of a failed replica would get only the time that new ones leave over, and wait for seconds.
type retryLine struct {
	source
	pause time.Duration
	reads []*read
}

func (s *reader) newRetryLine(pause time.Duration) *retryLine {
	l := &retryLine{pause: pause}
	l.due = time.Now().Add(never)
	l.send = func(time.Time) {
		r := l.reads[0]
		l.reads[0], l.reads = nil, l.reads[1:]
		s.attempt(r)
	}
	l.gap = func() time.Duration {
		if len(l.reads) == 0 {
			return never
		}
		return l.reads[0].retryAt.Sub(l.due)
	}
	return l
}

func (l *retryLine) add(r *read) {
	r.retryAt = time.Now().Add(l.pause)
	if !r.since.IsZero() {
		r.since = r.retryAt
	}
	if len(l.reads) == 0 {
		l.due = r.retryAt
	}
	l.reads = append(l.reads, r)
}
