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

// A cost is work for the applier, in the bytes that it could write in that time. Each of two parts has a window of its own.
type cost struct {
	renewals, writes int64
	// overlay is the memory that the writes will take until they are flushed.
	overlay int64
}

func (c cost) plus(d cost) cost {
	return cost{c.renewals + d.renewals, c.writes + d.writes, c.overlay + d.overlay}
}

func (c cost) competesWith(d cost) bool {
	return c.renewals > 0 && d.renewals > 0 || c.writes > 0 && d.writes > 0
}

// A piece is commands that enter the window together.
type piece struct {
	cost
	count                  int
	waitsForJob, beginsJob bool
	// entryCost is what a small write cost when the piece was priced.
	entryCost int64
	// paced is the bytes that count against [Options.WriteLimit].
	paced int64
}

// discount lowers the price of a piece that waits, if small writes have become cheaper. The applier's speed is
// first measured on lone writes, which are the dearest, and a whole burst is priced before any of it is applied.
func (p *piece) discount(entryCost int64) {
	if entryCost < p.entryCost {
		p.writes = max(p.writes*entryCost/p.entryCost, p.overlay)
		p.entryCost = entryCost
	}
}

// fullOfSmallWrites reports whether the piece has reached its limit by the number of its writes, and not by their size.
func (p piece) fullOfSmallWrites() bool {
	return p.writes+p.entryCost > MaxBatchCost && p.overlay < p.writes/2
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

// entryCost returns what a small write costs just now.
func (p *Path) entryCost() int64 {
	entry, commit := p.opts.Speed()
	if entry == 0 {
		return windowOverhead
	}
	window := min(commit+standingTime, longestWindow)
	return min(int64(min(entry, window))*windowBytes/int64(window), mostEntryCost)
}

func costOf(w *write, work, entryCost int64) cost {
	bytes := int64(w.size) + overlayOverhead
	if work > smallWork {
		bytes = max(bytes, work*MaxBatchCost/state.LongWork)
	}
	if w.lane == renewals {
		return cost{renewals: min(max(bytes, int64(w.size)+windowOverhead), MaxBatchCost)}
	}
	return cost{writes: min(max(bytes, entryCost), MaxBatchCost), overlay: min(bytes, MaxBatchCost)}
}

// nextPiece returns the first of the writes that cost at most MaxBatchCost together, or one that is to begin a job.
func nextPiece(writes []write, workOf func(state.Command) int64, entryCost int64) (p piece) {
	p.entryCost = entryCost
	for i := range writes {
		w := &writes[i]
		work := workOf(w.command)
		isJob := (work > state.LongWork || w.drawn) && w.command.MayBeJob()
		with := p.plus(costOf(w, work, entryCost))
		if p.count > 0 && (isJob || with.renewals+with.writes > MaxBatchCost) {
			break
		}
		p.cost, p.count, p.waitsForJob, p.beginsJob = with, p.count+1, p.waitsForJob || w.lane == ordinary, isJob
		p.paced += pacedBytes(w)
		if isJob {
			break
		}
	}
	return p
}
