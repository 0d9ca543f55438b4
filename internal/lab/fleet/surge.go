package fleet

import (
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// A wave of writes lasts waveLength, and one begins every wavePeriod, the first at firstWave.
	waveLength = 3 * time.Second
	wavePeriod = 10 * time.Second
	firstWave  = 5 * time.Second
	// WaveShare is the part of the time that waves take.
	WaveShare = float64(waveLength) / float64(wavePeriod)
	// together is the time over which the doomed leases end.
	together = time.Second
	// lapsePoll spaces the counts of the lapsing leases' keys.
	lapsePoll = 100 * time.Millisecond
)

// surge is what a returning replica meets: a wave starts, and some agents reconnect, and list again or resume.
func (s *shard) surge() {
	s.waveAt = time.Now()
	crowd, random := s.drawCrowd()
	for _, i := range crowd {
		a, due := s.agents[i], s.waveAt.Add(seconds(random.Float64()*s.plan.RelistOver.Seconds()))
		s.inFlight++
		s.loop.After(time.Until(due), func() {
			s.inFlight--
			s.record.Observe(record.Lag, due, time.Now(), nil)
			if a.drop(due, (*link).leave) && !s.plan.Resume {
				for _, w := range a.watchers {
					w.heard = nil
				}
			}
		})
	}
}

// drawCrowd returns the places of the agents that reconnect in a surge, which are the same at each call.
func (s *shard) drawCrowd() ([]int, *rand.Rand) {
	random := rand.New(rand.NewPCG(s.Seed, ^uint64(s.index)))
	return random.Perm(len(s.agents))[:int(s.plan.Relist*float64(len(s.agents))+0.5)], random
}

// prepareSurge does some of the crowd's work beforehand, in the time that the warm-up leaves.
func (s *shard) prepareSurge() {
	crowd, _ := s.drawCrowd()
	for _, i := range crowd {
		a := s.agents[i]
		s.loop.Defer(func() { a.dialer().Prepare(a.home) })
	}
}

// prepareMoves does the same for the clients that will leave a failed replica by themselves.
func (s *shard) prepareMoves() {
	for _, a := range s.agents {
		if l := a.link; l != nil && s.Roaming {
			s.loop.Defer(func() { client.PrepareToLeave(l.Conn, s.plan.Doomed) })
		}
	}
}

func (s *shard) sendWaveWrite(due time.Time) {
	switch since := due.Sub(s.waveAt); {
	case since < 0 || since%wavePeriod >= waveLength:
	case s.warmKeys() < len(s.keys):
		s.sendColdWrite(due)
	default:
		s.sendWrite(due)
	}
}

// planLapse gives the doomed leases their last keep-alives so that they end together, from the given time on.
func (s *shard) planLapse(at time.Time) {
	if earliest := time.Now().Add(s.LeaseTTL); at.Before(earliest) {
		at = earliest
	}
	for i, l := range s.doomed {
		s.loop.After(time.Until(at)-s.LeaseTTL+together*time.Duration(i)/time.Duration(len(s.doomed)), func() {
			l.dropped, l.renewDue = true, time.Now()
			l.renew(l.renewDue)
		})
	}
	s.inFlight++
	s.loop.After(time.Until(at)-s.LeaseTTL, func() { s.followLapse(at) })
}

// followLapse counts the doomed leases' keys until they are gone. None may go before its time.
func (s *shard) followLapse(at time.Time) {
	reply := &pb.RangeResponse{}
	s.agents[rand.IntN(len(s.agents))].insist(pb.KV_Range_FullMethodName, s.countLeased(true), reply, func() {
		switch now, gone := time.Now(), len(s.doomed)-int(reply.Count); {
		case gone > 0 && now.Before(at):
			s.inFlight--
			s.record.LeasesLost += max(gone-s.countNeglected(true), 0)
		case reply.Count == 0:
			s.finish(record.Lapse, at.Add(together), nil)
		case now.Sub(at) > s.patience():
			s.finish(record.Lapse, at.Add(together), fmt.Errorf("their keys are still there after %v", s.patience()))
		default:
			s.loop.After(max(lapsePoll, at.Sub(now)/2), func() { s.followLapse(at) })
		}
	})
}
