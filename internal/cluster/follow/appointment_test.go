package follow

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health/healthtest"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAVoterThatIsNotCurrentGivesAppointments(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	commitPuts(disk, 2, 9, 2)
	ask := startServer(t, disk, 2, Position{Path: []uint64{1}})
	_, reply := ask(request{After: 9, History: epoch.Entry(9, 2, 0), Newest: compat.Newest})
	if reply.Accepted || reply.Appointment < placeGap {
		t.Errorf("accepted: %v, with an appointment in %v; want it declined with one", reply.Accepted, reply.Appointment)
	}
}

func TestAReplicaUnderAStaleUpstreamKeepsItsAppointment(t *testing.T) {
	var asked atomic.Int64
	voter := answering(t, 1, func(string) answer {
		asked.Add(1)
		return answer{Appointment: lastAppointment}
	})
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	f := New(Options{
		Seeds: []string{voter}, Store: disk.Store, Network: networkOf(t, 1),
		Health: healthtest.Judge(nil), Metrics: prometheus.NewRegistry(),
	})
	f.Below = &Server{}
	s := &session{Follower: f, feed: &feed{}, beats: make(chan beat)}
	s.quiet.Store(true) // which leaves its calls alone, since the upstream is only these beats
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		// Each beat is taken only after the search that the last one began.
		// A search that got no answer in time is repeated.
		for asked.Load() == 0 {
			s.beats <- beat{}
		}
		for range 20 * staleBeats {
			s.beats <- beat{}
		}
	}()
	s.review(ctx)
	if asked.Load() >= 10 {
		t.Errorf("it asked the voter %d times before its appointment", asked.Load())
	}
}
