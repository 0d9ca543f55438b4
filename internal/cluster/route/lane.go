package route

import (
	"slices"
	"sync"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// A Lane keeps track of one kind of query. Each kind has its own connection, which can fail alone.
type Lane struct {
	patience func() time.Duration
	// Overdue is raised when a query has waited long enough to try a relay.
	Overdue wait.Signal

	mu sync.Mutex
	// waiting has the starts of the queries that have no answer yet, oldest first.
	waiting  []time.Time
	answered time.Time
	took     time.Duration
}

// NewLane returns a Lane. patience says how long one way to the leader has before the next is tried too.
func NewLane(patience func() time.Duration) *Lane {
	return &Lane{patience: patience, Overdue: wait.NewSignal()}
}

// Progress says how a lane's queries are faring.
type Progress struct {
	// Waited is the age of the oldest that has no answer yet.
	Waited time.Duration
	// Usual is how long the last answer took, if that is recent, and Silence is the time since it came.
	Usual, Silence time.Duration
}

// Progress returns the lane's, as of now.
func (l *Lane) Progress() (p Progress) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 {
		p.Waited = time.Since(l.waiting[0])
	}
	if p.Silence = time.Since(l.answered); p.Silence < answerMemory {
		p.Usual = l.took
	}
	return p
}

func (l *Lane) enter() (began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	began = time.Now()
	l.waiting = append(l.waiting, began)
	return began
}

func (l *Lane) leave(began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.waiting, began)
	l.waiting = slices.Delete(l.waiting, i, i+1)
}

func (l *Lane) noteAnswer(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answered, l.took = time.Now(), took
}

// onlySlow reports whether answers keep coming, and take about as long as a query that began then has waited.
func (l *Lane) onlySlow(began time.Time) bool {
	p := l.Progress()
	return p.Silence < l.patience()/2 && time.Since(began) < p.Usual*9/8
}
