package write

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// A valve is a throttle that lets all writes through, or none.
type valve struct {
	shut   atomic.Bool
	writes atomic.Int64
}

func (v *valve) BeginWrite(time.Time) bool { return !v.shut.Load() && v.writes.Add(1) > 0 }
func (v *valve) EndWrite()                 { v.writes.Add(-1) }

// A caller gets its answer on a channel, once that is delivered.
type caller struct {
	gone      atomic.Bool
	err       error
	delivered chan error
}

func (c *caller) Gone() bool                        { return c.gone.Load() }
func (*caller) Context() context.Context            { return context.Background() }
func (c *caller) Answer(_ proto.Message, err error) { c.err = err }
func (c *caller) Deliver()                          { c.delivered <- c.err }

func start(p *Path) *caller {
	c := &caller{delivered: make(chan error, 1)}
	p.Start(batch.Prompt, p.opts.Memory.NewAccount(), "", storetest.Put(1), c)
	return c
}

func shutValve(p *Path) *valve {
	v := new(valve)
	v.shut.Store(true)
	p.opts.Throttle = v
	p.queue = p.newQueue()
	return v
}

func throttled(t *testing.T, propose func(state.Command) state.Result) (*Path, *valve) {
	p := unshown((&hop{propose: propose}).path(t))
	v := shutValve(p)
	t.Cleanup(func() {
		storetest.Equal(t, "writes counted, and bytes held, afterwards", [3]int64{v.writes.Load(), p.unanswered.Load(), p.opts.Memory.Used()}, [3]int64{})
	})
	return p, v
}

func TestAThrottledWriteOutlastsAShortLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, v := throttled(t, succeed)
		time.AfterFunc(800*time.Millisecond, func() { v.shut.Store(false) })
		c, began := start(p), time.Now()
		storetest.Must(t, p.Commit(t.Context(), revocation(1)).Err)
		storetest.Equal(t, "the wait of a write that adds nothing", time.Since(began), 0)
		storetest.Must(t, p.Commit(t.Context(), storetest.Put(2)).Err)
		storetest.Must(t, <-c.delivered)
	})
}

func TestAThrottledWriteIsRefusedSoonerOnceTheLimitHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := throttled(t, func(state.Command) state.Result {
			t.Error("a write was proposed")
			return state.Result{}
		})
		var clients sync.WaitGroup
		waits := make([]time.Duration, 50)
		for i := range waits {
			clients.Go(func() {
				began := time.Now()
				storetest.Equal(t, "the answer", <-start(p).delivered, rpctypes.ErrGRPCRequestTooManyRequests)
				waits[i] = time.Since(began).Round(50 * time.Millisecond)
			})
			time.Sleep(100 * time.Millisecond)
		}
		clients.Wait()
		storetest.Equal(t, "the first and last waits", [2]time.Duration{waits[0], waits[49]}, [2]time.Duration{time.Second, 200 * time.Millisecond})
	})
}

func TestAWriteWhoseCallerLeftWhileItWaitedIsNotProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, v := throttled(t, func(state.Command) state.Result {
			t.Error("it was proposed")
			return state.Result{}
		})
		v.shut.Store(false)
		p.beginJob()
		c := start(p)
		c.gone.Store(true)
		storetest.Equal(t, "its answer", <-c.delivered, route.ErrUnknown)
	})
}

func TestWritesThatPileUpForAnyReasonLeaveCallsForReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unshown((&hop{propose: func(state.Command) state.Result {
			time.Sleep(time.Second)
			return state.Result{}
		}}).path(t))
		p.unanswered.Store(mostUnanswered - 1)
		last := start(p)
		storetest.Equal(t, "one more write", <-start(p).delivered, rpctypes.ErrGRPCRequestTooManyRequests)
		storetest.Must(t, p.Commit(t.Context(), grant).Err)
		storetest.Must(t, <-last.delivered)
	})
}
