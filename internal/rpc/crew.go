package rpc

// A long pass is shared among goroutines. On a full machine any one of them can wait milliseconds for a processor,
// and with a fixed part each, all the pass's reads would wait for that one. So they take a few sockets at a time
// from one list, and the pass does not wait for a goroutine that has yet to begin.

import (
	"runtime"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/workers"
)

// A pass gets one share for each leastShare sockets, or for each shareTime that
// busy ones are likely to take, and at most one for each processorsPerShare processors.
const (
	leastShare         = 64
	processorsPerShare = 2
	maxShares          = 8
	// mostHandful is how many sockets a share takes at a time, if there are many.
	mostHandful = 16
)

// A crew gives connections their turns. One goroutine at a time may call serve.
type crew struct {
	workers   *workers.Pool
	shares    []share       // the first is the caller's
	visitTime time.Duration // a moving average, for one socket

	mu      sync.Mutex
	left    []*conn // of this pass
	handful int
	terms   pass
	found   pass // the sum of what the shares have found
	took    time.Duration
	working sync.WaitGroup // the shares that have taken sockets
}

// A share is one goroutine's place in the crew.
type share struct {
	crew   *crew
	parser parser
	// called is set from the start of its task until that has run out of sockets. It is guarded by crew.mu.
	called bool
}

func newCrew(pool *workers.Pool, processors int) *crew {
	w := &crew{workers: pool, shares: make([]share, min(max(processors/processorsPerShare, 1), maxShares))}
	for i := range w.shares {
		w.shares[i].crew = w
	}
	return w
}

// serve gives each connection a turn on these terms, and returns what the turns have found.
func (w *crew) serve(conns []*conn, terms pass) (found pass) {
	if len(conns) == 0 {
		return pass{}
	}
	wanted := max(len(conns)/leastShare, int(time.Duration(len(conns))*w.visitTime/shareTime), 1)
	wanted = min(wanted, len(conns), len(w.shares))

	w.mu.Lock()
	w.left, w.terms, w.found, w.took = conns, terms, pass{}, 0
	w.handful = min(max(len(conns)/wanted/2, 1), mostHandful)
	if wanted == 1 {
		w.handful = len(conns)
	}
	for i := 1; i < wanted; i++ {
		if s := &w.shares[i]; !s.called { // or it is still on its way, and joins this pass
			s.called = true
			w.workers.Start(s)
		}
	}
	w.mu.Unlock()

	w.shares[0].Run()
	w.working.Wait()
	w.visitTime += (min(w.took/time.Duration(len(conns)), shareTime) - w.visitTime) / 8
	return w.found
}

// Run implements workers.Task.
func (s *share) Run() {
	w := s.crew
	w.mu.Lock()
	defer w.mu.Unlock()
	defer func() { s.called = false }()
	if len(w.left) == 0 {
		return
	}
	w.working.Add(1)
	defer w.working.Done()
	s.parser.pass = w.terms
	began := time.Now()
	for stretch := began; len(w.left) > 0; {
		taken := w.left[:min(w.handful, len(w.left))]
		w.left = w.left[len(taken):]
		w.mu.Unlock()
		s.visit(taken, &stretch)
		w.mu.Lock()
	}
	w.found.add(&s.parser.pass)
	w.took += time.Since(began)
}

// visit gives way whenever the stretch that began then has lasted long enough.
func (s *share) visit(conns []*conn, stretch *time.Time) {
	if s.parser.framer == nil {
		s.parser.init()
	}
	memory.PrefetchToChange(conns[0])
	for i, c := range conns {
		if time.Since(*stretch) > longestStretch {
			runtime.Gosched()
			*stretch = time.Now()
		}
		if i+1 < len(conns) {
			memory.PrefetchToChange(conns[i+1])
		}
		c.takeTurn(&s.parser)
	}
}
