package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type socket struct {
	place   Place
	calls   int
	arrived time.Time // the oldest of them
	flooder bool
}

func (s *socket) Place() *Place { return &s.place }

// A crowd plays random arrivals at one reader, with the costs of a slow core.
type crowd struct {
	sockets, flooders int
	rate, floodRate   float64 // calls a second

	longest                time.Duration
	answered, refused      int
	refusedAmongTheFlooded int
}

func (c *crowd) play(length time.Duration) {
	const visit, refusal, answer = 20 * time.Microsecond, 2 * time.Microsecond, 15 * time.Microsecond
	var line ReadyQueue[*socket]
	random, all := rand.New(rand.NewPCG(1, 2)), make([]socket, c.sockets+c.flooders)
	now := time.Unix(1, 0)
	for end, next := now.Add(length), now; now.Before(end); {
		var ready []*socket
		for ; !next.After(now); next = next.Add(time.Duration(float64(time.Second) / (c.rate + c.floodRate))) {
			s := &all[random.IntN(c.sockets)]
			if random.Float64()*(c.rate+c.floodRate) < c.floodRate {
				s = &all[c.sockets+random.IntN(c.flooders)]
				s.flooder = true
			}
			if s.calls++; s.calls == 1 {
				s.arrived = next
			}
			ready = append(ready, s)
		}
		line.Look(now, ready)
		pass, terms := line.Take(nil, 2)
		if len(pass) == 0 {
			line.Idle()
			now = next
			continue
		}
		calls := 0
		for _, s := range pass {
			kept := s.calls
			if terms.Late {
				kept = min(kept, terms.Spared)
			}
			if c.answered, c.refused = c.answered+kept, c.refused+s.calls-kept; !s.flooder {
				c.refusedAmongTheFlooded += s.calls - kept
			}
			c.longest = max(c.longest, now.Sub(s.arrived))
			now = now.Add(visit + time.Duration(kept)*answer + time.Duration(s.calls-kept)*refusal)
			calls, s.calls = calls+s.calls, 0
		}
		line.Done(pass, calls)
	}
}

func TestALineRefusesJustEnoughToKeepItsLimit(t *testing.T) {
	for _, c := range []struct {
		crowd
		leastAnswered float64 // a second
		refuses       bool
	}{
		{crowd{sockets: 8000, rate: 25000}, 24000, false},
		{crowd{sockets: 8000, rate: 90000}, 15000, true},
		{crowd{sockets: 1000, rate: 200000}, 30000, true},
	} {
		const length = 4 * time.Second
		c.play(length)
		if c.longest > SocketLimit*5/4 || float64(c.answered)/length.Seconds() < c.leastAnswered || c.refused > 0 != c.refuses {
			t.Errorf("%+v", c)
		}
	}
}

func TestACrowdThatNoRefusalCanKeepUpWithStillGetsAnswers(t *testing.T) {
	c := crowd{sockets: 40000, rate: 100000}
	if c.play(4 * time.Second); c.answered < c.refused/(2*answeringPass) {
		t.Errorf("%+v", c)
	}
}

func TestAFewFloodingSocketsGetNoOtherRefused(t *testing.T) {
	c := crowd{sockets: 1000, rate: 1000, flooders: 50, floodRate: 150000}
	if c.play(4 * time.Second); c.refused == 0 || c.refusedAmongTheFlooded > 0 || c.longest > SocketLimit*5/4 {
		t.Errorf("%+v", c)
	}
}

func sockets(n int) (all []*socket) {
	for range n {
		all = append(all, new(socket))
	}
	return all
}

func TestAPauseOfTheProcessRefusesNothing(t *testing.T) {
	var line ReadyQueue[*socket]
	now := time.Unix(1, 0)
	line.Look(now, sockets(500))
	for step := time.Minute; line.Len() > 0; step = time.Millisecond {
		pass, terms := line.Take(nil, 50)
		if line.Done(pass, len(pass)); terms.Late {
			t.Fatalf("%d sockets from the end, a pass has the terms %+v", line.Len(), terms)
		}
		now = now.Add(step)
		line.Look(now, nil)
	}
}

func TestASocketIsInOnePassAtATimeAndMissesNoInput(t *testing.T) {
	var line ReadyQueue[*socket]
	now, all := time.Unix(1, 0), sockets(10)
	take := func(size int, want ...*socket) []*socket {
		t.Helper()
		pass, _ := line.Take(nil, size)
		if !slices.Equal(pass, want) {
			t.Fatalf("took %p, want %p", pass, want)
		}
		return pass
	}
	line.Look(now, all)
	line.Look(now, all[:2])
	line.Hurry(all[7])
	first := take(expressShare, all[7], all[0], all[1], all[2])
	line.Hurry(all[1])
	line.Look(now, all[:2]) // during their visits
	line.PutBack(take(2, all[3], all[4]))
	line.Done(take(2, all[3], all[4]), 0)
	line.Done(first, 0)
	take(20, all[1], all[5], all[6], all[8], all[9], all[0])
	if line.Len() != 0 {
		t.Errorf("%d sockets are left", line.Len())
	}
}

func TestClientsThatHaveLeftWaitForOthersButNotForEver(t *testing.T) {
	var line ReadyQueue[*socket]
	now, left := time.Unix(1, 0), sockets(10)
	for _, s := range left {
		line.Postpone(s)
	}
	line.Look(now, left)
	line.Look(now, sockets(1000))
	var places []int
	for i := 0; line.Len() > 0; i++ {
		if pass, _ := line.Take(nil, 1); slices.Contains(left, pass[0]) {
			places = append(places, i)
		}
	}
	if len(places) != len(left) || places[9]-places[0] != 9*leavingPass {
		t.Errorf("they were taken in the passes %v", places)
	}
}

func TestAStallThatTheQueueCanMakeUpRefusesNothing(t *testing.T) {
	const stall, visit = 150 * time.Millisecond, 10 * time.Microsecond
	for name, before := range map[string]func(line *ReadyQueue[*socket], now time.Time){
		"passes that wait for company": func(line *ReadyQueue[*socket], now time.Time) {
			line.Look(now, sockets(10))
			pass, _ := line.Take(nil, 50)
			line.Done(pass, len(pass))
		},
		"passes that end early, after another reader has found nothing": func(line *ReadyQueue[*socket], now time.Time) {
			line.Look(now, sockets(2))
			pass, _ := line.Take(nil, 50)
			line.Idle()
			line.PutBack(pass[1:])
			line.Done(pass[:1], 1)
			pass, _ = line.Take(nil, 50)
			line.Done(pass, len(pass))
			line.Idle()
		},
	} {
		var line ReadyQueue[*socket]
		now := time.Unix(1, 0)
		for range 1000 {
			now = now.Add(time.Millisecond)
			before(&line, now)
		}
		line.Look(now, nil)
		now = now.Add(stall)
		for line.Look(now, sockets(1500)); line.Len() > 0; line.Look(now, nil) {
			pass, terms := line.Take(nil, 50)
			if line.Done(pass, len(pass)); terms.Late {
				t.Errorf("%s: %d sockets from the end, a pass has the terms %+v", name, line.Len(), terms)
				break
			}
			now = now.Add(time.Duration(len(pass)) * visit)
		}
	}
}
