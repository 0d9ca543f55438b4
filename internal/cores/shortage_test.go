package cores

import (
	"testing"
	"time"
)

// pacedShare returns the share of the periods that are paced, under a load whose rate may depend on the pace.
func pacedShare(p *widePacer, busy float64, rate func(period int, pace time.Duration) float64) float64 {
	const periods = 10 * trialEvery
	var pace time.Duration
	paced := 0
	for period := range periods {
		pace = p.next(rate(period, pace), busy)
		if pace > 0 {
			paced++
		}
	}
	return float64(paced) / periods
}

func fleet(int, time.Duration) float64 { return 20000 }

func waitingClients(_ int, pace time.Duration) float64 {
	return 64 / (time.Millisecond + pace).Seconds()
}

func TestOnlyALoadThatLosesNoThroughputGetsTheWidePace(t *testing.T) {
	for name, c := range map[string]struct {
		busy        float64
		rate        func(int, time.Duration) float64
		least, most float64
	}{
		"a fleet on busy processors":  {0.8, fleet, 0.95, 1},
		"a fleet with room":           {0.3, fleet, 0, 0},
		"a trickle beside other work": {1, func(int, time.Duration) float64 { return 300 }, 0, 0},
		"clients that wait":           {1, waitingClients, 0, 0.04},
		"waves": {0.8, func(period int, _ time.Duration) float64 {
			return float64(20000 * (1 + period/trialEvery%2))
		}, 0.95, 1},
	} {
		if got := pacedShare(new(widePacer), c.busy, c.rate); got < c.least || got > c.most {
			t.Errorf("%s: %.2f of the time is paced", name, got)
		}
	}
}

func TestOneSpoiltTrialLeavesThePaceWide(t *testing.T) {
	var p widePacer
	pacedShare(&p, 1, fleet)
	trials := 0
	got := pacedShare(&p, 1, func(period int, pace time.Duration) float64 {
		if pace > 0 || period == 0 {
			return 20000
		}
		trials++
		return float64(20000 + 40000*(trials%2))
	})
	if got < 0.9 {
		t.Errorf("%.2f of the time is paced, with a burst in every other trial", got)
	}
}

func TestTheWidePaceFollowsAChangeOfLoad(t *testing.T) {
	var p widePacer
	pacedShare(&p, 1, fleet)
	if got := pacedShare(&p, 1, waitingClients); got > 0.15 {
		t.Errorf("clients that wait are paced for %.2f of the time after a fleet", got)
	}
	if got := pacedShare(&p, 1, fleet); got < 0.85 {
		t.Errorf("a fleet is paced for %.2f of the time after clients that wait", got)
	}
}

func TestBusyIsTheHigherOfTheProcessesShareAndTheMachines(t *testing.T) {
	start := usage{at: time.Now(), taken: 100, idle: 100}
	for name, c := range map[string]struct {
		process     time.Duration
		taken, idle float64
		want        float64
	}{
		"a quota on an idle machine": {3 * time.Second, 103, 161, 0.75},
		"busy neighbours":            {time.Second, 103, 101, 0.75},
		"no figures of the machine":  {time.Second, 0, 0, 0.25},
	} {
		end := usage{at: start.at.Add(time.Second), process: c.process, taken: c.taken, idle: c.idle}
		if got := end.busySince(start, 4); got != c.want {
			t.Errorf("%s: %v is busy", name, got)
		}
	}
}
