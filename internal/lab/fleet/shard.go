package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// joinsInFlight is how many of a shard's machines start up at a time.
	joinsInFlight = 128
	// defaultPatience stands in for a zero Config.Patience.
	defaultPatience = 30 * time.Second
	// retryPause spaces a machine's attempts at what it cannot do without.
	retryPause = 100 * time.Millisecond
	// checkInterval paces a wait for the loop to reach some state.
	checkInterval = 20 * time.Millisecond
)

// shard is the machines whose number is index modulo count. It alone writes
// their keys, so it knows what every read of them may return. All its fields
// belong to the loop.
type shard struct {
	Config
	index, count int
	ctx          context.Context
	cancel       context.CancelFunc
	workers      sync.WaitGroup
	loop         *client.Loop
	dialer       client.Dialer

	machines []*machine
	keys     []keyState // KeysPerMachine for each machine
	started  int        // machines that have begun to join
	joined   int
	obstacle error // the latest reason why a machine could not join

	plan       Plan
	cpuAtStart time.Duration
	sources    []*source
	renewals   *source
	random     *rand.Rand // decides the workload, and nothing that depends on replies
	inFlight   int
	scans      int
	churned    int // short leases so far
	atVictim   []*machine
	ending     atomic.Bool // the traffic is over, so slow readers hurry
	avoided    string      // the endpoint that gets no requests

	newest        int64 // the highest revision known to be committed
	lastBroadcast int64 // the revision of the last write to the shared key, once the traffic has ended
	record        *record.Record
}

func newShard(config Config, index, count int) (*shard, error) {
	loop, err := client.NewLoop()
	if err != nil {
		return nil, err
	}
	s := &shard{
		Config: config, index: index, count: count, loop: loop,
		dialer: client.Dialer{Loop: loop, Target: config.Target, Stock: config.Stock, Loopback: net.IPv4(127, 0, 0, byte(2+index%250))},
		random: rand.New(rand.NewPCG(config.Seed, uint64(index))),
		record: record.New(),
	}
	endpoints := config.Target.Endpoints
	for number := index; number < config.Data.Machines; number += count {
		home := endpoints[(len(s.machines)+index)%len(endpoints)]
		m := &machine{shard: s, number: number, home: home}
		if config.Broadcast && number < cmp.Or(config.Audience, config.Data.Machines) {
			m.keyWatches = []*keyWatch{{key: broadcastID}}
		}
		s.machines = append(s.machines, m)
	}
	s.keys = make([]keyState, len(s.machines)*config.Data.KeysPerMachine)
	s.renewals = s.renewalSource()
	loop.OnLap = func(began, ended time.Time) { s.record.Observe(record.Lap, began, ended, nil) }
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

// await waits for a count on the loop to reach zero, for as long as it keeps
// falling, and returns what is left.
func (s *shard) await(remaining func() int) int {
	left, fell := 0, time.Now()
	for least := -1; s.ctx.Err() == nil && time.Since(fell) < cmp.Or(s.Patience, defaultPatience); time.Sleep(checkInterval) {
		if s.do(func() { left = remaining() }); left == 0 {
			break
		}
		if least < 0 || left < least {
			least, fell = left, time.Now()
		}
	}
	return left
}

// join starts every machine, and waits until each has a lease and a watch.
func (s *shard) join() error {
	s.do(func() {
		for range joinsInFlight {
			s.joinNext()
		}
	})
	var obstacle error
	left := s.await(func() int {
		if obstacle = s.obstacle; errors.Is(obstacle, errNoData) {
			return 0
		}
		return len(s.machines) - s.joined
	})
	if left > 0 || errors.Is(obstacle, errNoData) {
		return errors.Join(errors.New("the fleet could not start"), obstacle)
	}
	return s.ctx.Err()
}

func (s *shard) joinNext() {
	if s.started < len(s.machines) {
		m := s.machines[s.started]
		s.started++
		m.connect(retryPause)
	}
}

// reconnect drops every connection at once and waits until all are back.
func (s *shard) reconnect() error {
	s.do(func() {
		now := time.Now()
		for _, m := range s.machines {
			m.drop(now)
		}
	})
	if left := s.await(s.disconnected); left > 0 {
		return fmt.Errorf("%d machines did not reconnect", left)
	}
	return nil
}

func (s *shard) disconnected() (count int) {
	for _, m := range s.machines {
		if !m.lostAt.IsZero() {
			count++
		}
	}
	return count
}

// machinesAt lists the machines whose home is the endpoint.
func (s *shard) machinesAt(endpoint string) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.home != endpoint })
}

// portion is this shard's part of a count that the whole fleet shares.
func (s *shard) portion(count int) int { return (count + s.count - 1 - s.index) / s.count }

// route picks the connection for a machine's request: its own if that will
// do, or else another machine's, as a client with every endpoint would. It
// returns nil if none will do.
func (s *shard) route(m *machine, refusedBy string) *link {
	const tries = 64
	for try := range tries {
		l := m.link
		if l != nil && l.endpoint != s.avoided && (l.endpoint != refusedBy || try > tries/2) {
			return l
		}
		m = s.machines[rand.IntN(len(s.machines))]
	}
	return nil
}
