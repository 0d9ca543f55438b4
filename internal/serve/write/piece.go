package write

import (
	"github.com/swapline/swapline/internal/state"
)

// A lane is the commands that wait for the same things. None shares a wait or a reply with another lane's.
type lane uint8

const (
	// renewals are keep-alives, logins, reports of tokens and markers. They wait only for each other.
	renewals lane = iota
	// passing commands, such as grants, share their room with the next lane, but pass a job.
	passing
	// ordinary commands wait for a job.
	ordinary
	// lanes is how many there are.
	lanes
)

func laneOf(command state.Command) lane {
	switch {
	case command.Renews(), command.Closes():
		return renewals
	case command.WaitsForJob():
		return ordinary
	}
	return passing
}

// A cost is work for the applier, in the bytes that it could write in that time. Each part has a window of its own.
type cost struct{ renewals, writes int64 }

func (c cost) plus(d cost) cost { return cost{c.renewals + d.renewals, c.writes + d.writes} }

func (c cost) competesWith(d cost) bool {
	return c.renewals > 0 && d.renewals > 0 || c.writes > 0 && d.writes > 0
}

// A piece is commands that enter the window together.
type piece struct {
	cost
	count                  int
	waitsForJob, beginsJob bool
}

// lane is that of all its commands, if it has to wait.
func (p piece) lane() lane {
	switch {
	case p.waitsForJob:
		return ordinary
	case p.renewals > 0:
		return renewals
	}
	return passing
}

// nextPiece returns the first of the writes that cost at most MaxBatchCost together, or one that is to begin a job.
func nextPiece(writes []write, workOf func(state.Command) int64) (p piece) {
	for _, w := range writes {
		work := workOf(w.command)
		isJob := (work > state.LongWork || w.drawn) && w.command.MayBeJob()
		bytes := min(max(int64(w.size)+windowOverhead, work*MaxBatchCost/state.LongWork), MaxBatchCost)
		if p.count > 0 && (isJob || p.renewals+p.writes+bytes > MaxBatchCost) {
			break
		}
		if w.lane == renewals {
			p.renewals += bytes
		} else {
			p.writes += bytes
		}
		p.count, p.waitsForJob, p.beginsJob = p.count+1, p.waitsForJob || w.lane == ordinary, isJob
		if isJob {
			break
		}
	}
	return p
}
