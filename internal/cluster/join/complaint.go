package join

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"
)

const acceptAdvice = "stop every member, run `swapline accept --data-dir DIR` on each, and start them again"

// notYet says why a replica cannot go on now. It is worth trying again.
type notYet struct {
	reason string
	// public stands in for a reason that only the log may show, since a status needs no login.
	public string
	// majorityLost is set if this replica's own cluster may have lost most of its disks.
	majorityLost bool
}

func (n notYet) Error() string { return n.reason }

func (n notYet) forStatus() string { return cmp.Or(n.public, n.reason) }

func notYetf(format string, details ...any) notYet {
	return notYet{reason: fmt.Sprintf(format, details...)}
}

// complaints logs why a replica is waiting, now and then.
type complaints struct {
	logger  *slog.Logger
	message string
	due     time.Time
}

func newComplaints(logger *slog.Logger, message string) *complaints {
	return &complaints{logger, message, time.Now().Add(firstComplaint)}
}

func (c *complaints) make(obstacle notYet) {
	if time.Now().Before(c.due) {
		return
	}
	c.due = time.Now().Add(complaintInterval)
	logger := c.logger.With("reason", obstacle.reason)
	if obstacle.majorityLost {
		logger = logger.With("ifMostDisksAreLost", acceptAdvice)
	}
	logger.Warn(c.message)
}
