package raftnode

import (
	"slices"
	"time"
)

// heardAt returns when bytes last came from another member. Bytes that lie unread count as coming now.
func (ins *inlets) heardAt(id uint64) time.Time {
	switch in := ins.node.inlet(id); {
	case in.backlogged():
		return time.Now()
	case in == nil:
		return time.Time{}
	default:
		return in.pulse.last()
	}
}

// majorityHeardAt returns the time since which most of the voters have been heard. This one counts.
func (ins *inlets) majorityHeardAt(voters []uint64) time.Time {
	if len(voters) == 0 {
		return time.Time{}
	}
	times := make([]time.Time, len(voters))
	for i, id := range voters {
		if times[i] = time.Now(); id != ins.node.id {
			times[i] = ins.heardAt(id)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}
