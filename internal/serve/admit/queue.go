package admit

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/workers"
)

// startedTogether is how many of a queue's tasks are runnable at a time. That is
// about a millisecond of work.
const startedTogether = 16

// A Queue keeps a crowd of tasks out of Go's run queue. That has no priorities, so
// work that takes several turns on a processor would wait for the whole crowd at
// each. A Queue starts a few tasks, lets everything else that is ready run, and then
// starts more, from each client in turn. While a processor is idle, that is no wait.
type Queue struct {
	pool     *workers.Pool
	giveWay  func() (lasting bool)
	starting atomic.Int32 // tasks that have been started, and have yet to run

	mu          sync.Mutex
	clients     map[net.Addr]*backlog
	order       []*backlog // the client to serve next is first
	dispatching bool
}

// A Task is the work of a call, or of one message on a stream.
type Task interface {
	// Run must call the queue's Began first.
	workers.Task
	// Refuse is called in place of Run. It must not block.
	Refuse()
}

// An Arrival is a task, and what the queue knows about it.
type Arrival struct {
	Task  Task
	Class Class
	// Client is compared by identity, so each connection is one.
	Client net.Addr
	// At is when the call arrived, as far as that is known.
	At time.Time
}

// A backlog is one client's tasks, oldest first. It is never empty.
type backlog []Arrival

// NewQueue returns a queue whose tasks run in the pool.
func NewQueue(pool *workers.Pool) *Queue { return &Queue{pool: pool, giveWay: cores.GiveWay} }

// Crowded reports whether a task of a class that queues would have to wait.
func (q *Queue) Crowded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.crowded()
}

func (q *Queue) crowded() bool { return q.dispatching || q.starting.Load() >= startedTogether }

// Join has a task run or refused, as the rule for its class says. It never blocks.
func (q *Queue) Join(a Arrival) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !rules[a.Class].queues || !q.crowded() {
		q.start(a.Task)
		return
	}
	if !q.dispatching {
		q.dispatching, q.clients = true, map[net.Addr]*backlog{}
		q.pool.Start((*dispatcher)(q))
	}
	b := q.clients[a.Client]
	if b == nil {
		b = new(backlog)
		q.clients[a.Client], q.order = b, append(q.order, b)
	}
	*b = append(*b, a)
}

func (q *Queue) start(t Task) {
	q.starting.Add(1)
	q.pool.Start(t)
}

// Began tells the queue that one of its tasks has a processor.
func (q *Queue) Began() { q.starting.Add(-1) }

// dispatcher is the task of starting those that wait.
type dispatcher Queue

func (d *dispatcher) Run() {
	q := (*Queue)(d)
	for {
		began, due := time.Now(), startedTogether
		lasting := q.giveWay()
		if lasting {
			due += int(min(time.Since(began), SlowDelay) / waitPerTask)
		}
		for started := 0; started < due; {
			next, ok := q.next()
			switch {
			case !ok:
				return
			case next.Class.Refuses(Wait{Age: time.Since(next.At), Lasting: lasting}):
				next.Task.Refuse()
			default:
				q.start(next.Task)
				started++
			}
		}
	}
}

func (q *Queue) next() (first Arrival, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.order) == 0 {
		q.clients, q.order, q.dispatching = nil, nil, false
		return first, false
	}
	b := q.order[0]
	q.order[0], q.order = nil, q.order[1:]
	first, (*b)[0], *b = (*b)[0], Arrival{}, (*b)[1:]
	if len(*b) > 0 {
		q.order = append(q.order, b)
	} else {
		delete(q.clients, first.Client)
	}
	return first, true
}
