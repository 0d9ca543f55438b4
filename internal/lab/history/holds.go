package history

import "time"

// Hold asks that no lease expire for so long, in place of any earlier hold. With zero it is a release.
type Hold struct{ For time.Duration }

// checkHolds requires that no lease which outlived a hold's start is seen to expire before its end.
func (c *checker) checkHolds(leases lives) {
	var holds []*Record
	for _, r := range c.Records {
		if r.Hold != nil && r.Outcome != Refused {
			holds = append(holds, r)
		}
	}
	for _, h := range holds {
		if h.Outcome != OK || h.Hold.For == 0 {
			continue
		}
		c.Counts[Holds]++
		end := never
		for _, other := range holds {
			if other.Outcome != OK || other.Return >= h.Call { // it may have been applied after h, or is h
				end = min(end, max(other.Call, h.Call)+other.Hold.For)
			}
		}
		for id, l := range leases {
			outlived := l.safeUntil > h.Return || l.alive != nil && l.alive.Call > h.Return
			if outlived && l.gone < end && l.gone < l.revoked {
				c.fail(HoldsLast, h, "leases were held until %v, and lease %d was gone at %v", end, id, l.gone)
			}
		}
	}
}
