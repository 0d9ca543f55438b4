package fleet

import (
	"math"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// burst is how many keep-alives, and other requests, are sent before the loop reads replies again.
	burst = 128
	// largePrime is larger than any key count. Multiplying by it scatters
	// neighbours.
	largePrime = 2654435761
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
	s.plan, s.record.Start, s.reader.atVictim = plan, at, s.agentsAt(plan.Victim)
	share := float64(len(s.agents)) / float64(s.Connections)
	s.waveAt = at.Add(firstWave)
	s.prepareSurge()
	s.prepareMoves()
	s.addPoisson(at, share*plan.Reads, s.reader.sendRead)
	s.addPoisson(at, share*(plan.Writes-plan.SmallWrites), s.sendWrite)
	s.addPoisson(at, share*plan.SmallWrites, s.sendSmallWrite)
	s.addPoisson(at, share*plan.WaveWrites, s.sendWaveWrite)
	s.addPoisson(at, share*plan.LeaseChurn, s.sendShortLease)
	if s.Page > 0 {
		s.addInTurns(at, plan.Scans, s.reader.sendPagedScan)
	} else {
		s.addInTurns(at, plan.Scans, s.scanner.sendScan)
	}
	if len(s.doomed) > 0 {
		s.planLapse(at.Add(plan.LapseAt))
	}
	s.addInTurns(at, plan.Broadcasts, s.sendBroadcast)
	s.loop.After(at.Sub(now), func() {
		s.cpuAtStart = cluster.ProcessCPU()
		for range int(math.Round(share * float64(plan.Readers))) {
			s.reader.keepReading()
		}
		s.scanner.startStreams()
	})
}

func (s *shard) addPoisson(at time.Time, rate float64, send func(time.Time)) {
	if rate > 0 {
		gap := func() time.Duration { return seconds(s.random.ExpFloat64() / (rate * s.scale)) }
		s.sources = append(s.sources, &source{due: at.Add(gap()), gap: gap, send: send})
	}
}

// addInTurns spaces rare requests evenly, with the shards taking turns.
func (s *shard) addInTurns(at time.Time, fleetRate float64, send func(time.Time)) {
	if fleetRate > 0 {
		gap := func() time.Duration { return seconds(float64(s.count) / fleetRate) }
		s.sources = append(s.sources, &source{due: at.Add(seconds(float64(s.index) / fleetRate)), gap: gap, send: send})
	}
}

// sendDue sends what is due, and says how long it is until more is. Keep-alives do not wait behind a backlog of traffic.
func (s *shard) sendDue(now time.Time) time.Duration {
	s.checkIntake()
	return min(s.sendFrom(s.renewals, now), s.sendFrom(s.sources, now))
}

// sendFrom sends the oldest first, so that a seed always gives the same requests.
func (s *shard) sendFrom(sources []*source, now time.Time) time.Duration {
	if len(sources) == 0 {
		return time.Second
	}
	for sent := 0; ; sent++ {
		next := sources[0]
		for _, source := range sources {
			if source.due.Before(next.due) {
				next = source
			}
		}
		if next.due.After(now) || sent == burst {
			return next.due.Sub(now)
		}
		s.record.Observe(record.Lag, next.due, now, nil)
		next.send(next.due)
		next.due = next.due.Add(next.gap())
	}
}

// pickKey draws one of the shard's keys.
func (s *shard) pickKey() int { return s.keyID(s.pickBetween(0, len(s.keys))) }

// pickBetween draws an index among the shard's keys, from first and below end. It draws a Zipf rank
// among all the fleet's keys, so the skew hardly depends on the number of shards.
func (s *shard) pickBetween(first, end int) int {
	count, power := end-first, 1-s.plan.Skew
	rank := int(math.Pow(1+s.random.Float64()*(math.Pow(float64(count*s.count+1), power)-1), 1/power)) - 1
	return first + s.scatter(rank/s.count+s.index, count)
}

// scatter shuffles the numbers below count, in a way that the seed decides.
func (s *shard) scatter(number, count int) int {
	return int((uint64(number) + s.Seed*largePrime) % uint64(count) * largePrime % uint64(count))
}

func (s *shard) pickAgent() *agent { return s.agents[s.random.IntN(len(s.agents))] }

// pickAgentFor draws one of the agents that may use a key of the shard's.
func (s *shard) pickAgentFor(id int) *agent {
	team := s.teamFor(id)
	return team[s.random.IntN(len(team))]
}

func (s *shard) noteCores() {
	s.record.GeneratorCores = float64(cluster.ProcessCPU()-s.cpuAtStart) / float64(time.Since(s.record.Start))
}

func seconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }
