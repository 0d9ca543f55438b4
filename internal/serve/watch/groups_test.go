package watch

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// The model again, with like watchers on clients of different speeds, so that they keep leaving and joining their
// groups. Values are of very different sizes, memory comes and goes, and loans run beside everything else.
func TestGroupsFollowTheModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixture(t, 5*time.Millisecond)
			m := groupModel{model: newModel(f, f, seed), others: f.hub.opts.Memory.NewAccount(), loans: make(chan struct{}, 1)}
			m.valueBytes = func() int {
				return m.rng.IntN([]int{50, 50, 50, 50, 2 << 10, 2 << 10, 40 << 10, 400 << 10}[m.rng.IntN(8)])
			}
			for _, window := range []int{1, 8, 64, 1024} {
				m.clients = append(m.clients, &checkedClient{client: f.connectWithWindow(caller{}, window), model: m.model})
			}
			m.loans <- struct{}{}
			for range 600 {
				m.step()
			}
			if m.short {
				m.toggleShortage()
			}
			<-m.loans
			m.swap()
			m.passEveryStart()
			for _, c := range m.clients {
				c.readToTheEnd()
			}
			for _, c := range m.clients {
				c.out.end(errStopped)
				c.Close()
			}
			waittest.Until(t, "the memory to be given back", func() bool { f.settle(); return f.hub.opts.Memory.Used() == 0 })
		})
	}
}

type groupModel struct {
	*model
	others *memory.Account
	short  bool
	loans  chan struct{} // has an element while none is under way
}

func (m *groupModel) step() {
	c := m.clients[m.rng.IntN(len(m.clients))]
	switch n := m.rng.IntN(100); {
	case n < 50:
		m.write()
	case n < 54:
		m.createAlike()
	case n < 57 && c.mayAsk():
		c.cancel(m.rng.Int64N(10))
	case n == 57:
		m.compact()
	case n < 61:
		m.lag()
	case n < 63:
		m.swap()
	case n < 64:
		m.toggleShortage()
	case n < 72:
		m.beginLoan()
	case n < 76 && c.mayAsk():
		c.askProgress()
	default:
		c.readSome(m.rng.IntN(60))
	}
}

func (m *groupModel) createAlike() {
	alike := &pb.WatchCreateRequest{Key: []byte(m.key()), PrevKv: m.rng.IntN(2) == 0}
	alike.RangeEnd = [][]byte{nil, {0}, {alike.Key[0] + 1}, {alike.Key[0] + 3}}[m.rng.IntN(4)]
	for range 1 + m.rng.IntN(6) {
		request := proto.CloneOf(alike)
		request.Fragment, request.ProgressNotify = m.rng.IntN(2) == 0, m.rng.IntN(8) == 0
		if m.rng.IntN(3) > 0 {
			request.StartRevision = max(1, m.truth.Revision()+10-m.rng.Int64N(80))
		}
		if c := m.clients[m.rng.IntN(len(m.clients))]; c.mayAsk() {
			c.start(request)
		}
	}
}

// mayAsk reports whether a request would be taken without the client's reading first.
func (c *checkedClient) mayAsk() bool { return c.out.asked.Load() < ownRequests }

func (m *groupModel) toggleShortage() {
	if m.short = !m.short; m.short {
		m.others.Add(memory.ClientBytes)
	} else {
		m.others.Add(-memory.ClientBytes)
	}
}

// beginLoan ignores a failure, as Tend does: a large revision is refused while memory is short.
func (m *groupModel) beginLoan() {
	select {
	case <-m.loans:
		go func() { _ = m.borrow(); m.loans <- struct{}{} }()
	default:
	}
}
