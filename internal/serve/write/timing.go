package write

import (
	"context"
	"time"

	"github.com/swapline/swapline/internal/serve/fair"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// baseLimit, plus two election timeouts, is when a write's outcome becomes unknown.
	baseLimit = 5 * time.Second
	// windowTimeout leaves a write that gets into the window over half of that time to commit.
	windowTimeout = fair.Deadline
	// jobsLimit is how far jobs can put either off. It is enough to delete every key of a full store.
	jobsLimit = 10 * time.Minute
	// replyTimeout is how long the results of a forwarded batch wait for one whose reply is being read.
	replyTimeout = 20 * time.Millisecond
	// A reply that has taken queuedTime has stood in a line.
	queuedTime = time.Second
	// readingTime is how long a batch reads small replies itself.
	readingTime = 5 * time.Millisecond
	// freshTime is the age up to which nobody is thought to have given up on a batch.
	freshTime = 20 * time.Millisecond
	// fatePoll is how often a batch that has no reply looks at the ledger. Once its scope
	// is over it asks a peer every askPause, and gives each askLimit and a round trip.
	fatePoll = 10 * time.Millisecond
	askPause = 30 * time.Millisecond
	askLimit = 200 * time.Millisecond
	// A full window of small writes keeps the applier for a commit's time, so that it never idles, and for
	// standingTime more, which a read may have to wait. Both together are at most longestWindow,
	// which only slow disks reach. It is under the time for which a read waits.
	standingTime  = 25 * time.Millisecond
	longestWindow = 400 * time.Millisecond
	// flushPoll is how often writes that wait for the flusher look again.
	flushPoll = 2 * time.Millisecond
	// quotaPoll is how often writes that wait for the quota do.
	quotaPoll = 5 * time.Millisecond
	// stepTime is about how long a round of steps should keep the applier. On a slow machine, one step does.
	stepTime = 10 * time.Millisecond
	// shortJob is how long a job goes on before it rests between rounds.
	shortJob = 50 * time.Millisecond
	// stepPause follows a round of steps that failed.
	stepPause = 20 * time.Millisecond
	// longestYield is how long a round waits for keep-alives that queue. So a job ends, though they always do.
	longestYield = 500 * time.Millisecond
)

// briskRenewal is the time between two keep-alives of a large fleet.
const briskRenewal = 10 * time.Microsecond

// Limit returns how long a command may take before its outcome counts as unknown.
func Limit(electionTimeout time.Duration) time.Duration { return baseLimit + 2*electionTimeout }

func (p *Path) limit() time.Duration { return Limit(p.opts.Forwarder.ElectionTimeout) }

// withLimit returns a context that ends once a batch has waited for limit. Time
// counts anew after a job, which is the batch's own or keeps it waiting.
func withLimit(parent context.Context, opened time.Time, limit time.Duration, lastJob func() time.Time) (_ context.Context, stop func()) {
	ctx, cancel := context.WithDeadline(parent, opened.Add(limit+jobsLimit))
	timer := time.AfterFunc(time.Until(opened.Add(limit)), func() {
		defer cancel()
		for {
			if left := time.Until(lastJob().Add(limit)); left <= 0 || !wait.Sleep(ctx, left) {
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// Keep-alives get one more window for each slowCommit that a commit takes.
const slowCommit = 300 * time.Millisecond
