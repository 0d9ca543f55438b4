package cores

import "time"

// Each batch between replicas costs the same wake-ups, packets and syncs, however little it holds. So when the
// processors are busy, all clients' requests are gathered for longer, up to widestPace.
//
// That costs a fleet a little latency, since it asks at the same rate whatever happens. But clients that wait for each
// reply would lose most of their throughput. No single connection shows which kind a load is: a proxy for thousands of
// machines is as eager as a benchmark. So the replica tries. Now and then it does the opposite of what it has
// chosen, for one ratePeriod, and it keeps the wide pace only if as many requests arrive with it as without.
const (
	widestPace = 4 * time.Millisecond
	// The pace widens from roomyShare of the processors in use, and is widest from tightShare.
	// Below about half there are processors to spare, and a wait would buy nothing.
	roomyShare = 0.55
	tightShare = 0.7
	// Below leastWideRate requests a second, even the widest pace would gather too few.
	leastWideRate = 1000
	// A trial comes after trialEvery periods, or after retrialAfter while the choice is in doubt.
	trialEvery   = 32
	retrialAfter = 4
	// The wide pace holds clients back if heldBack times as many requests arrive without it.
	heldBack = 1.15
)

// A stall or a burst can spoil one trial, so it takes two to overturn a settled choice.
const leastTrust, mostTrust = -1, 2

// A widePacer chooses the pace that a shortage of processors calls for.
type widePacer struct {
	// trust rises with each trial that finds the wide pace harmless, and falls with each other.
	// The pace is wide while it is positive.
	trust int
	// age counts the periods since the last trial began. It is zero if there has been none lately.
	age int
	// before and during are the rates of the period before the last trial, and of the trial.
	before, during float64
}

// next takes the requests a second in the period that has ended, and returns the pace for the next one.
func (p *widePacer) next(rate, busy float64) time.Duration {
	wide := time.Duration(ramp(busy, roomyShare, tightShare) * float64(widestPace))
	switch {
	case p.age == 1:
		p.during = rate
	case p.age == 2:
		p.judge(rate)
	case p.age > 0 && p.age < p.trialGap():
	case wide > 0 && rate >= leastWideRate:
		p.age, p.before = 0, rate
	default:
		*p = widePacer{} // the next load may be of the other kind
		return 0
	}
	p.age++
	chosen, trying := p.trust > 0, p.age == 1
	if chosen == trying {
		return 0
	}
	return wide
}

func (p *widePacer) trialGap() int {
	if p.trust == leastTrust || p.trust == mostTrust {
		return trialEvery
	}
	return retrialAfter
}

// judge compares the trial with the periods on both sides of it, so that a rising or falling load proves nothing.
func (p *widePacer) judge(after float64) {
	paced, unpaced := p.during, min(p.before, after)
	if p.trust > 0 {
		paced, unpaced = max(p.before, after), p.during
	}
	if unpaced < heldBack*paced {
		p.trust = min(p.trust+1, mostTrust)
	} else {
		p.trust = max(p.trust-1, leastTrust)
	}
}

// ramp rises from 0 to 1 as x goes from low to high.
func ramp(x, low, high float64) float64 { return min(max(x-low, 0)/(high-low), 1) }
