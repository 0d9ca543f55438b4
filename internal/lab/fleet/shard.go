package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// joinsInFlight is how many of a shard's agents start up at a time.
	joinsInFlight = 128
	// defaultPatience stands in for a zero Config.Patience.
	defaultPatience = 30 * time.Second
	// retryPause spaces an agent's attempts at what it cannot do without.
	retryPause = 100 * time.Millisecond
	// checkInterval paces a wait for the loop to reach some state.
	checkInterval = 20 * time.Millisecond
)

// shard is the agents, groups and leases whose number is index modulo count. It alone
// writes its groups, so it knows what every read of them may return. All its fields
// belong to the loop.
type shard struct {
	Config
	keyspace
	roster
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	loop    *client.Loop
	dialer  client.Dialer

	reader   reader
	scanner  scanner
	mirrors  []mirror // with Config.Mirrors; those of its groups come first, in order
	leases   []lease
	doomed   []*lease
	started  int // agents that have begun to join
	joined   int
	pages    int // of lists, so far
	leased   int
	obstacle error // the latest reason why one could not join
	hopeless error // why none ever will

	plan        Plan
	scale       float64 // of its rates, for the moment
	cpuAtStart  time.Duration
	sources     []*source
	renewals    []*source  // which go on before and after the traffic
	waveAt      time.Time  // when a wave began, or the first will
	smallWrites int        // so far
	random      *rand.Rand // decides the workload, and nothing that depends on replies
	inFlight    int
	churned     int         // short leases so far
	ending      atomic.Bool // the traffic is over, so slow readers hurry
	failure     Failure

	intake     intake
	lastWrites map[span][]sighting // of watched spans that others write to, once the traffic has ended
	record     *record.Record
}

func newShard(config Config, index, count int) (*shard, error) {
	loop, err := client.NewLoop()
	if err != nil {
		return nil, err
	}
	s := &shard{
		Config: config, keyspace: keyspace{data: config.Data, index: index, count: count}, loop: loop,
		dialer: client.Dialer{Loop: loop, Target: config.Target, Stock: config.Stock, Pings: config.Pings, Loopback: net.IPv4(127, 0, 0, byte(2+index%250))},
		random: rand.New(rand.NewPCG(config.Seed, uint64(index))),
		record: record.New(), scale: 1,
	}
	s.dialer.Roaming, s.dialer.WhenFree = config.Roaming, s.dialWhenFree
	s.dialer.OnExtra = s.noteExtra
	s.reader.shard, s.scanner.shard = s, s
	s.reader.atOnce, s.reader.afterPause = s.reader.newRetryLine(0), s.reader.newRetryLine(clientBackoff)
	s.sources = s.reader.retrySources()
	s.makeAgents()
	s.keys = make([]keyState, s.portion(config.Data.Groups)*config.Data.KeysPerGroup)
	s.assignWatchers()
	if s.makeLeases(); len(s.leases) > 0 {
		s.renewals = []*source{s.renewalSource()}
	}
	if s.Mirrors {
		s.renewals = append(s.renewals, s.refreshSource())
	}
	loop.OnLap = func(replies bool, began, ended time.Time) {
		kind := record.StreamLap
		if replies {
			kind = record.Lap
		}
		s.record.Observe(kind, began, ended, nil)
	}
	loop.OnTimers = func(due, now time.Time) { s.record.Observe(record.TimerLag, due, now, nil) }
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.workers.Go(func() { loop.Run(s.ctx, s.sendDue) })
	return s, nil
}

func (s *shard) close() {
	s.cancel()
	s.workers.Wait()
}

// do runs a function on the loop and waits for it.
func (s *shard) do(run func()) {
	done := make(chan struct{})
	if s.loop.Post(func() { run(); close(done) }) {
		<-done
	}
}

// whenFree leaves work to the time that the traffic does not need, and records its wait.
func (s *shard) whenFree(run func()) {
	due := time.Now()
	s.loop.Defer(func() {
		s.record.Observe(record.Backlog, due, time.Now(), nil)
		run()
	})
}

// dialWhenFree is whenFree for the dials that a lean copy makes by itself.
func (s *shard) dialWhenFree(dial func()) {
	due := time.Now()
	s.whenFree(func() {
		s.noteCrowdLag(due)
		dial()
	})
}

// noteCrowdLag is called as a dial or a watch begins that was due then.
func (s *shard) noteCrowdLag(due time.Time) { s.record.Observe(record.CrowdLag, due, time.Now(), nil) }

// after runs a function on the loop once the pause is over, and tells it when that was.
func (s *shard) after(pause time.Duration, run func(due time.Time)) {
	due := time.Now().Add(pause)
	s.loop.After(pause, func() { run(due) })
}

func (s *shard) noteExtra(extra client.Extra) {
	kind, now := record.Hedge, time.Now()
	if extra == client.ExtraDial {
		kind = record.Dial
		s.record.Dials++
	}
	s.record.Observe(kind, now, now, nil)
}

// await waits for a count on the loop to reach zero, for as long as it keeps
// falling, and returns what is left.
func (s *shard) await(remaining func() int) int {
	left, fell := 0, time.Now()
	for least := -1; s.ctx.Err() == nil && time.Since(fell) < s.patience(); time.Sleep(checkInterval) {
		if s.do(func() { left = remaining() }); left == 0 {
			break
		}
		if least < 0 || left < least {
			least, fell = left, time.Now()
		}
	}
	return left
}

func (s *shard) patience() time.Duration { return cmp.Or(s.Patience, defaultPatience) }

// join starts every agent, and waits until all have their watches, and then their leases.
func (s *shard) join() error {
	err := s.joinStage(joinsInFlight, func(int) { s.joinNext() }, func() int { return len(s.everyone) - s.joined })
	if err != nil {
		return err
	}
	return s.joinStage(grantsInFlight, s.takeLeases, func() int { return len(s.leases) - s.leased })
}

// joinStage starts some chains of work, and waits until none remains.
func (s *shard) joinStage(chains int, start func(chain int), remaining func() int) error {
	s.do(func() {
		for chain := range chains {
			start(chain)
		}
	})
	var obstacle, hopeless error
	left := s.await(func() int {
		if obstacle, hopeless = s.obstacle, s.hopeless; hopeless != nil || remaining() == 0 {
			return 0
		}
		// A list of millions of keys outlasts the patience, so its pages count as progress too.
		mostPages := s.Observers * (s.Data.Keys()/bulkPage + s.Data.Groups)
		return remaining() + max(mostPages-s.pages, 0)
	})
	if left > 0 {
		return errors.Join(ErrStalled, obstacle)
	}
	return cmp.Or(hopeless, s.ctx.Err())
}

func (s *shard) joinNext() {
	if s.started < len(s.everyone) {
		a := s.everyone[s.started]
		s.started++
		a.connect(time.Now(), retryPause)
	}
}

// reconnect drops every connection at once and waits until all are back.
func (s *shard) reconnect() error {
	s.do(func() {
		for _, a := range s.everyone {
			a.drop(time.Now(), (*link).Close)
		}
	})
	if left := s.await(s.disconnected); left > 0 {
		return fmt.Errorf("%d clients did not reconnect", left)
	}
	return nil
}

// right records a wrong answer, and reports whether there was none.
func (s *shard) right(problem error) bool {
	if problem != nil {
		s.record.WrongAnswer(problem)
	}
	return problem == nil
}

func (s *shard) finish(kind record.Kind, due time.Time, err error) {
	s.inFlight--
	s.record.Observe(kind, due, time.Now(), err)
}
