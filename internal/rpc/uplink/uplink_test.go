package uplink

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestABacklogFillsAnyLinkAndKeepsItsQueueShort(t *testing.T) {
	for _, link := range []struct {
		rate            float64
		roundTrip, most time.Duration
	}{
		{rate: 1e6, most: 300 * time.Millisecond},
		{rate: 50e6, most: 15 * time.Millisecond},
		{rate: 200e6, most: 15 * time.Millisecond},
		{rate: 1250e6, most: 15 * time.Millisecond},
		{rate: 200e6, roundTrip: 80 * time.Millisecond, most: 150 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			longest, share := play(newWire(link.rate), 3, crowd{count: 100, roundTrip: link.roundTrip})
			if longest > link.most || share < 0.9 {
				t.Errorf("%+v: the queue reached %v, and the backlog got %.2f of the rate", link, longest, share)
			}
		})
	}
}

func TestTheWindowFollowsALinkThatSlowsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(400e6)
		play(w, 1, crowd{count: 20})
		w.rate = 100e6
		play(w, 15, crowd{count: 20})
		if longest, share := play(w, 1, crowd{count: 20}); longest > 15*time.Millisecond || share < 0.9 {
			t.Errorf("the queue reached %v, and the backlog got %.2f of the rate", longest, share)
		}
	})
}

// Promises: lease-4.
func TestAVerySlowLinkHasAShortQueueOnceItIsKnown(t *testing.T) {
	small := &wire{link: ForSmallWrites(), rate: 1.25e6, writeBytes: 2 << 10}
	for w, most := range map[*wire]time.Duration{newWire(1.25e6): 60 * time.Millisecond, small: 250 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			play(w, 3, crowd{count: 100})
			if longest, share := play(w, 3, crowd{count: 100}); longest > most || share < 0.9 {
				t.Errorf("writes of %d: the queue reached %v, and they got %.2f of the rate", w.writeBytes, longest, share)
			}
		})
	}
}

func TestOtherTrafficGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(200e6)
		go func() {
			for range 2000 {
				w.send(150e3)
				time.Sleep(time.Millisecond)
			}
		}()
		if longest, share := play(w, 2, crowd{count: 100}); longest > 15*time.Millisecond || share < 0.2 {
			t.Errorf("beside three quarters of the rate, the queue reached %v, and the backlog got %.2f", longest, share)
		}
	})
}

// Promises: lease-4.
func TestTheQueueShrinksAgainAfterTheLinkHasPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(125e6)
		time.AfterFunc(500*time.Millisecond, func() { w.send(2500e3) }) // 20 ms of somebody else's
		if longest, share := play(w, 2, crowd{count: 500}); longest > 60*time.Millisecond || share < 0.9 {
			t.Errorf("the queue reached %v, and the backlog got %.2f of the rate", longest, share)
		}
	})
}

// A replica's few writes then come back together, and it hears nothing while the others' pass.
//
// Promises: lease-4.
func TestReplicasThatShareALinkDoNotOutbidEachOther(t *testing.T) {
	for _, neighbours := range []int{2, mostNeighbours} {
		synctest.Test(t, func(t *testing.T) {
			w, crowds := newWire(25e6), []crowd{{count: 100}}
			for i := range neighbours {
				w.neighbours[i], crowds = ForLargeWrites(), append(crowds, crowd{count: 100, neighbour: i + 1})
			}
			time.AfterFunc(time.Second, func() { w.send(750e3) }) // 30 ms of somebody else's
			if longest, share := play(w, 4, crowds...); longest > 80*time.Millisecond || share < 0.1 {
				t.Errorf("beside %d, the queue reached %v, and one got %.2f of the rate", neighbours, longest, share)
			}
		})
	}
}

func TestClientsThatAreSlowOrGoneHoldUpNoOthers(t *testing.T) {
	for name, others := range map[string]crowd{
		"no room":   {count: 500, stuck: true},
		"dark":      {count: 500, lateBy: time.Hour},
		"slow acks": {count: 20, lateBy: 40 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, share := play(newWire(400e6), 4, others, crowd{count: 20}); share < 0.7 {
				t.Errorf("%s: the quick clients got %.2f of the rate", name, share)
			}
		})
	}
}

// Promises: watch-10.
func TestACrowdBehindASlowLinkOfItsOwnHoldsUpNoOtherClient(t *testing.T) {
	for _, farRate := range []float64{1.25e6, 12.5e6} {
		synctest.Test(t, func(t *testing.T) {
			slow := crowd{count: 50, far: &wire{rate: farRate}}
			if _, share := play(newWire(50e6), 2, slow, crowd{count: 1}); share < 0.5 {
				t.Errorf("beside a crowd at %.0f bytes a second, the quick client got %.2f of the rate", farRate, share)
			}
		})
	}
}

// Promises: watch-10.
func TestACrowdBehindASlowLinkOfItsOwnHoldsUpNoDistantClient(t *testing.T) {
	const ms = time.Millisecond
	for _, at := range []struct{ slow, free time.Duration }{
		{0, 3 * ms}, {0, 5 * ms}, {0, 20 * ms}, {0, 80 * ms}, {20 * ms, 0}, {20 * ms, 20 * ms}, {20 * ms, 40 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			slow, free := crowd{count: 100, roundTrip: at.slow, far: &wire{rate: 25e6}}, crowd{count: 1, roundTrip: at.free}
			if _, share := play(newWire(100e6), 3, slow, free); share < 0.5 {
				t.Errorf("%+v: the free client got %.3f of the rate, of which three quarters were left", at, share)
			}
		})
	}
}

func TestAFreeClientPassesASlowCrowdThoughItsRoundTripsAreOverTheShortest(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= targetDelay; roundTrip += targetDelay / 10 {
		synctest.Test(t, func(t *testing.T) {
			slow := crowd{count: 100, far: &wire{rate: 25e6}}
			free := crowd{count: 1, roundTrip: roundTrip, lateBy: 3 * time.Millisecond}
			if _, share := play(newWire(100e6), 2, slow, free); share < 0.25 {
				t.Errorf("at %v, the free client got %.3f of the rate", roundTrip, share)
			}
		})
	}
}

func TestAFreeClientPassesASlowCrowdThoughItsRoundTripsAreFarOverTheShortest(t *testing.T) {
	var fault error
	synctest.Test(t, func(t *testing.T) {
		slow := crowd{count: 100, far: &wire{rate: 25e6}}
		free := crowd{count: 1, roundTrip: 2 * time.Millisecond, lateBy: 2 * targetDelay}
		if _, share := play(newWire(100e6), 2, slow, free); share < 0.1 {
			fault = fmt.Errorf("the free client got %.3f of the rate", share)
		}
	})
	knownbug.Fails(t, fault)
}

func TestCrowdsAtManyDistancesKeepOneShortQueueAndStarveNobody(t *testing.T) {
	for _, count := range []int{1, 30} {
		var crowds []crowd
		for _, ms := range []time.Duration{0, 5, 10, 20, 40, 80} {
			crowds = append(crowds, crowd{count: count, roundTrip: ms * time.Millisecond})
		}
		for range 2 { // the last is the furthest, and then the nearest
			synctest.Test(t, func(t *testing.T) {
				if longest, share := play(newWire(100e6), 3, crowds...); longest > 30*time.Millisecond || share < 0.02 {
					t.Errorf("the queue reached %v, and %+v got %.3f of the rate", longest, crowds[len(crowds)-1], share)
				}
			})
			slices.Reverse(crowds)
		}
	}
}

func TestWritesThatPassedDuringAPauseDoNotGrowTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire(100e6)
		for burst := range 3 {
			if longest, _ := play(w, 1, crowd{count: 20}); longest > 2*targetDelay {
				t.Errorf("in burst %d the queue reached %v", burst, longest)
			}
		}
	})
}

func TestACrowdOfSmallWritesKeepsTheQueueShortHoweverItIsAcknowledged(t *testing.T) {
	for _, lateBy := range []time.Duration{0, delayedAck} {
		synctest.Test(t, func(t *testing.T) {
			w := &wire{link: ForSmallWrites(), rate: 50e6, writeBytes: 8 << 10}
			if longest, share := play(w, 2, crowd{count: 500, lateBy: lateBy}); longest > 100*time.Millisecond || share < 0.9 {
				t.Errorf("%v late: the queue reached %v, and the crowd got %.2f of the rate", lateBy, longest, share)
			}
		})
	}
}
