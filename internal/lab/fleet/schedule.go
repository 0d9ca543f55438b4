package fleet

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// burst is how much one source sends before the loop reads replies again.
	burst = 128
	// zipfExponent is YCSB's: of a million keys, the hottest 1% get two thirds
	// of the requests.
	zipfExponent = 0.99
	// scatter is a prime larger than any key count. Multiplying by it spreads
	// the hot keys over the key space.
	scatter = 2654435761
)

// source is one kind of request, sent on schedule whatever the servers do.
type source struct {
	due  time.Time
	gap  func() time.Duration
	send func(due time.Time)
}

// start sets the shard's share of the traffic going.
func (s *shard) start(plan Plan) {
	// A time that came through a pipe has no monotonic reading; give it one.
	now := time.Now()
	at := now.Add(plan.At.Sub(now))
	s.plan, s.record.Start, s.atVictim = plan, at, s.machinesAt(plan.Victim)
	share := float64(len(s.machines)) / float64(s.Data.Machines)
	s.addPoisson(at, share*plan.Reads, s.sendRead)
	s.addPoisson(at, share*plan.Writes, s.sendWrite)
	s.addPoisson(at, share*plan.LeaseChurn, s.sendShortLease)
	s.addInTurns(at, plan.Scans, s.sendScan)
	s.addInTurns(at, plan.Broadcasts, s.sendBroadcast)
	s.loop.After(at.Sub(now), func() {
		s.cpuAtStart = processCPU()
		for range int(math.Round(share * float64(plan.Readers))) {
			s.keepReading()
		}
		s.startStreams()
	})
}

func (s *shard) addPoisson(at time.Time, rate float64, send func(time.Time)) {
	if rate > 0 {
		gap := func() time.Duration { return seconds(s.random.ExpFloat64() / rate) }
		s.sources = append(s.sources, &source{at.Add(gap()), gap, send})
	}
}

// addInTurns spaces rare requests evenly, with the shards taking turns.
func (s *shard) addInTurns(at time.Time, fleetRate float64, send func(time.Time)) {
	if fleetRate > 0 {
		gap := func() time.Duration { return seconds(float64(s.count) / fleetRate) }
		s.sources = append(s.sources, &source{at.Add(seconds(float64(s.index) / fleetRate)), gap, send})
	}
}

// sendDue sends what is due, oldest first so that a seed always gives the
// same requests, and says how long it is until more is.
func (s *shard) sendDue(now time.Time) time.Duration {
	for range burst {
		next := s.renewals
		for _, source := range s.sources {
			if source.due.Before(next.due) {
				next = source
			}
		}
		if next.due.After(now) {
			return next.due.Sub(now)
		}
		s.record.Observe(record.Lag, next.due, now, nil)
		next.send(next.due)
		next.due = next.due.Add(next.gap())
	}
	return 0
}

// pickKey draws one of the shard's keys. It draws a Zipf rank among all the
// fleet's keys, so the skew hardly depends on the number of shards.
func (s *shard) pickKey() int {
	const power = 1 - zipfExponent
	rank := int(math.Pow(1+s.random.Float64()*(math.Pow(float64(s.Data.Keys()+1), power)-1), 1/power)) - 1
	local := (rank/s.count + 1 + s.index) * scatter % len(s.keys)
	if s.plan.Even {
		local = s.random.IntN(len(s.keys))
	}
	return s.keyID(local)
}

// keyID is the number in the dataset of the shard's key with that index.
func (s *shard) keyID(local int) int {
	each := s.Data.KeysPerMachine
	return s.machines[local/each].number*each + local%each
}

func (s *shard) pickMachine() *machine { return s.machines[s.random.IntN(len(s.machines))] }

// processCPU is the processor time that this process has used.
func processCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Linux always has this clock
	return time.Duration(used.Nano())
}

func seconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }
