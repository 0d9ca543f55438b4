package watch

import (
	"sync"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/wait"
)

const (
	// The applier never waits for the hub. Past either limit its batches are
	// dropped, and the hub reads the same events from the file.
	maxBatches    = 1024
	maxBatchBytes = 32 << 20
	// maxTasks makes clients' requests wait for the hub.
	maxTasks = 1024
)

// A batch is what one publication of the applier changed.
type batch struct {
	view        *backend.View // retained
	events      []state.Event
	from        int64 // the first revision that the events cover, or zero
	omitted     bool  // the events are only in the view
	authChanged bool
	recheck     []auth.Subject
}

// work is what the hub has been given since it last looked, in the order to do it.
type work struct {
	jumped  bool // the file moved on, and batches do not say how
	batches []batch
	bytes   int
	tasks   []func()
}

// An inbox carries work from other goroutines to the hub's.
type inbox struct {
	wake wait.Signal
	// requests has an element for each client's request that the hub has yet to take up.
	requests chan struct{}

	mu     sync.Mutex
	work   work
	closed bool
	// Batches alone are not taken before heldUntil.
	heldUntil time.Time
}

func newInbox() *inbox {
	return &inbox{wake: wait.NewSignal(), requests: make(chan struct{}, maxTasks)}
}

// put changes the waiting work, unless the hub has stopped.
func (in *inbox) put(change func(*work)) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return false
	}
	change(&in.work)
	in.wake.Raise()
	return true
}

func (in *inbox) post(task func()) bool {
	return in.put(func(w *work) { w.tasks = append(w.tasks, task) })
}

func (in *inbox) postWhenRoom(task func()) {
	in.requests <- struct{}{}
	if !in.post(func() { <-in.requests; task() }) {
		<-in.requests
	}
}

// putBack returns tasks to the front.
func (in *inbox) putBack(tasks []func()) {
	in.put(func(w *work) { w.tasks = append(tasks, w.tasks...) })
}

func (in *inbox) take() work {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.work.tasks) == 0 && !in.work.jumped && !in.closed && time.Now().Before(in.heldUntil) {
		return work{}
	}
	taken := in.work
	in.work = work{}
	return taken
}

// peek returns the waiting batches, if none has been dropped. The caller releases their views.
func (in *inbox) peek() []batch {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.work.jumped {
		return nil
	}
	for _, b := range in.work.batches {
		b.view.Retain()
	}
	return in.work.batches
}

// hold lets batches gather for a time, unless other work comes.
func (in *inbox) hold(d time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.heldUntil = time.Now().Add(d)
	time.AfterFunc(d, in.wake.Raise)
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}

func (w *work) add(b batch) {
	for _, event := range b.events {
		w.bytes += len(event.Kv.Key) + len(event.Kv.Value)
	}
	b.view.Retain()
	w.batches = append(w.batches, b)
	if len(w.batches) > maxBatches || w.bytes > maxBatchBytes && len(w.batches) > 1 {
		w.jump()
	}
}

func (w *work) jump() {
	for _, b := range w.batches {
		b.view.Release()
	}
	w.jumped, w.batches, w.bytes = true, nil, 0
}
