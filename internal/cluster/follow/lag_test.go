package follow

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/health/healthtest"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestOnlyBeatsThatKeepQueuingAreLate(t *testing.T) {
	const slow = 2 * lateAfter
	for name, c := range map[string]struct {
		trips []time.Duration
		late  bool
	}{
		"a long way":           {[]time.Duration{slow, slow, slow}, false},
		"one held up":          {[]time.Duration{0, 0, slow}, false},
		"two held up":          {[]time.Duration{0, slow, slow}, true},
		"the queue has gone":   {[]time.Duration{0, slow, slow, 0}, false},
		"the first was slower": {[]time.Duration{slow, 0, slow, slow}, true},
	} {
		var m lagMeter
		late, start := false, time.Now()
		for i, trip := range c.trips {
			sent := time.Duration(i+1) * time.Second
			late = m.late(beatTimes{sent, start.Add(sent + trip)})
		}
		storetest.Equal(t, name, late, c.late)
	}
}

func TestNeitherDriftNorAnEarlierVersionLooksLikeLag(t *testing.T) {
	var drifting, untimed lagMeter
	start := time.Now()
	for sent := beatInterval; sent < time.Hour; sent += beatInterval {
		read := start.Add(sent + sent/(2*driftParts))
		if drifting.late(beatTimes{sent, read}) || untimed.late(beatTimes{0, read}) {
			t.Fatalf("late after %v", sent)
		}
	}
}

// lateSession returns a session that feeds another, has caught up, and whose next beat is late.
func lateSession(t *testing.T) (s *session, upstream net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	storetest.Must(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	storetest.Must(t, err)
	upstream, err = listener.Accept()
	storetest.Must(t, err)
	t.Cleanup(func() { _, _ = near.Close(), upstream.Close() })

	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	f := New(Options{Store: disk.Store, Routes: route.NewTable(), Health: healthtest.Judge(func() uint64 { return 0 }), Metrics: prometheus.NewRegistry()})
	f.Below = &Server{ServerOptions: ServerOptions{Store: f.Store, Routes: f.Routes, Position: f.Position, Health: f.Health}, below: []*downstream{{id: 8}}}
	return &session{
		Follower: f, feed: &feed{conn: &peer.Conn{Conn: near}}, beats: make(chan beat, 1), caughtUp: true,
		lag: lagMeter{quickest: beatTimes{time.Second, time.Now().Add(-time.Minute)}, wasLate: true},
	}, upstream
}

func leaveUnread(t *testing.T, s *session, upstream net.Conn) {
	_, err := upstream.Write([]byte("unread"))
	storetest.Must(t, err)
	for !s.conn.HasUnread() {
		time.Sleep(time.Millisecond)
	}
}

var currentBeat = beat{Sent: 2 * time.Second, Position: Position{Path: []uint64{7}, Current: true}}

func TestASlowReplicaSendsOthersAwayAndTakesOnlyTheDesperate(t *testing.T) {
	s, upstream := lateSession(t)
	leaveUnread(t, s, upstream)
	storetest.Must(t, s.hear(currentBeat))
	storetest.Equal(t, "current", s.Position().Current, false)
	storetest.Equal(t, "strained", s.Position().Strained, true)
	storetest.Equal(t, "the upstream is timely", (<-s.beats).timely(), true)

	s.lag = lagMeter{}
	storetest.Must(t, s.hear(currentBeat))
	for _, desperate := range []bool{false, true} {
		_, reply := s.Below.consider(peer.Identity{Member: 9}, request{After: s.received.Load(), Desperate: desperate})
		storetest.Equal(t, "accepted once it has caught up", reply.Accepted, desperate)
	}
}

func TestABacklogIsNoStrain(t *testing.T) {
	s, upstream := lateSession(t)
	leaveUnread(t, s, upstream)
	s.caughtUp = false
	storetest.Must(t, s.hear(currentBeat))
	storetest.Equal(t, "strained", s.Position().Strained, false)
}

func TestAnUpstreamIsBlamedForLateBeatsOnlyAfterTheBacklog(t *testing.T) {
	for _, caughtUp := range []bool{false, true} {
		s, _ := lateSession(t)
		s.caughtUp = caughtUp
		storetest.Must(t, s.hear(currentBeat))
		storetest.Equal(t, "strained", s.Position().Strained, false)
		storetest.Equal(t, "the upstream is timely", (<-s.beats).timely(), !caughtUp)
	}
}
