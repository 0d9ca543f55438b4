package rules

import "sync/atomic"

// An Allowance lets one call in extraCost be sent an extra time, after a burst.
type Allowance struct {
	Burst int32
	spent atomic.Int32
}

// Earn counts a call.
func (a *Allowance) Earn() {
	if a.spent.Load() > 0 {
		a.spent.Add(-1)
	}
}

// Spend asks for an extra send.
func (a *Allowance) Spend() (allowed bool) {
	if a.spent.Load() > (a.Burst-1)*extraCost {
		return false
	}
	a.spent.Add(extraCost)
	return true
}
