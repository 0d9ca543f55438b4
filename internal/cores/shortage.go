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
	roomyShare = 0.4
	tightShare = 0.65
	// Below leastWideRate requests a second, even the widest pace would gather too few.
	leastWideRate = 1000
	// A trial comes after trialEvery periods.
	trialEvery = 32
	// The wide pace holds clients back if heldBack times as many requests arrive without it.
	heldBack = 1.15
)

// A widePacer chooses the pace that a shortage of processors calls for.
type widePacer struct {
	// harmless is the verdict of the last trial.
	harmless bool
	// untilTrial counts the periods until the next one may begin.
	untilTrial int
	// before and during are the rates of the period before the last trial, and of the trial.
	before, during float64
}

// next takes the requests a second in the period that has ended, and returns the pace for the next one.
func (p *widePacer) next(rate, busy float64) time.Duration {
	wide := time.Duration(ramp(busy, roomyShare, tightShare) * float64(widestPace))
	p.untilTrial = max(p.untilTrial-1, 0)
	trying := false
	switch p.untilTrial {
	case trialEvery - 1:
		p.during = rate
	case trialEvery - 2:
		p.judge(rate)
	case 0:
		trying = wide > 0 && rate >= leastWideRate
		if trying {
			p.untilTrial, p.before = trialEvery, rate
		} else {
			p.harmless = false // the next load may be of the other kind
		}
	}
	if p.harmless == trying {
		return 0
	}
	return wide
}

// judge compares the trial with the periods on both sides of it, so that a rising or falling load proves nothing.
func (p *widePacer) judge(after float64) {
	if p.harmless {
		p.harmless = p.during < heldBack*max(p.before, after)
	} else {
		p.harmless = min(p.before, after) < heldBack*p.during
	}
}

// ramp rises from 0 to 1 as x goes from low to high.
func ramp(x, low, high float64) float64 { return min(max(x-low, 0)/(high-low), 1) }
