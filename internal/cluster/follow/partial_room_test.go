package follow

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/cluster/sift"
	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/cores"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func voterRoom(fanOut, whole int) int {
	return role{cores: cores.Most(), voter: true}.partialRoom(fanOut, whole)
}

// The whole tree below a small replica waits for it.
func TestPartialReplicasCountAgainstAFullUpstreamsRoom(t *testing.T) {
	const crowd = voterPartialPerCore
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	s := &Server{ServerOptions: ServerOptions{Store: disk.Store, FanOut: 1}}
	s.Sifter, s.below = sift.New(disk.Store, prometheus.NewRegistry()), []*downstream{{id: crowd + 1}}
	req := request{Newest: compat.Newest, TakesFile: true, Part: &part{Prefixes: state.Prefixes{"a"}, Afresh: true}}
	askAll := func() int {
		for id := range uint64(crowd) {
			s.considerPartial(id+1, req, answer{Sifts: true, Beat: beat{Position: Position{Current: true}}})
		}
		return len(s.partial)
	}
	storetest.Equal(t, "partial replicas at an upstream that has no room", askAll(), 0)
	s.below = nil
	storetest.Equal(t, "partial replicas at one that feeds no whole replica", askAll(), crowd)
}

func TestPartialReplicasHaveThePlacesThatWholeOnesLeave(t *testing.T) {
	small, large := role{cores: 1}, role{cores: 8, voter: true}
	for _, c := range []struct {
		role
		fanOut, whole, want int
	}{
		{role: small, whole: 0, want: 12},
		{role: small, whole: 1, want: 8},
		{role: small, whole: 3, want: 0},
		{role: role{cores: 1, voter: true}, whole: 4, want: 48},
		{role: role{cores: 2, voter: true}, whole: 4, want: 112},
		{role: large, whole: 8, want: 256},
		{role: large, fanOut: 2, whole: 1, want: 256},
		{role: large, fanOut: 2, whole: 2, want: 0},
	} {
		if got := c.partialRoom(c.fanOut, c.whole); got != c.want {
			t.Errorf("%+v has room for %d", c, got)
		}
	}
}

func TestTheLastPartialReplicasGiveWayToAWholeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fanOut = 1 << 10 // so that any number of cores leaves some room, and not the most
		disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
		s := &Server{ServerOptions: ServerOptions{Store: disk.Store, FanOut: fanOut}}
		for id := range uint64(voterRoom(fanOut, 0)) {
			s.partial = append(s.partial, &downstream{id: id + 1, partial: true})
		}
		first, last := s.partial[0], s.partial[len(s.partial)-1]
		for voterRoom(fanOut, len(s.below)) == len(s.partial) {
			s.below = append(s.below, &downstream{})
		}
		toldToLeave := func(d *downstream) bool {
			var b beat
			storetest.Must(t, s.giveNotice(d, &b))
			return b.Leaving
		}
		storetest.Equal(t, "the last is told to leave", toldToLeave(last), true)
		time.Sleep(noticeTime + beatInterval)
		storetest.Equal(t, "the first is told to leave", toldToLeave(first), false)
		if err := s.giveNotice(last, &beat{}); !errors.Is(err, errDisplaced) {
			t.Errorf("after its notice, the last one's feed goes on with %v", err)
		}
		s.below = nil
		storetest.Equal(t, "it is told to leave once there is room again", toldToLeave(last), false)
	})
}

// upstreamOfPartial returns a server with one whole downstream, and a function that has a partial replica ask it.
func upstreamOfPartial(t *testing.T, fanOut int, below *downstream) (*Server, func(id uint64) answer) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	s := &Server{ServerOptions: ServerOptions{Store: disk.Store, FanOut: fanOut}, below: []*downstream{below}}
	s.Sifter = sift.New(disk.Store, prometheus.NewRegistry())
	have := state.Milestone{}
	have.Index = disk.Applier.Applied()
	req := request{Newest: compat.Newest, After: have.Index, Unfed: true, Part: &part{Have: have}}
	return s, func(id uint64) answer {
		_, reply := s.considerPartial(id, req, answer{Sifts: true, Beat: beat{Position: Position{Current: true}}})
		return reply
	}
}

// On a busy upstream the feeds that a replica has left take long to end, and each new one begins with a leap.
func TestAPartialReplicaThatKeepsAskingAFullUpstreamHasAtMostTwoFeeds(t *testing.T) {
	s, ask := upstreamOfPartial(t, 2, &downstream{})
	room := uint64(voterRoom(2, 1))
	for id := range room {
		storetest.Equal(t, "accepted while there is room", ask(id+1).Accepted, true)
	}
	if reply := ask(room + 1); reply.Accepted || reply.Appointment == 0 {
		t.Errorf("one more is accepted: %v, with an appointment in %v", reply.Accepted, reply.Appointment)
	}
	for range 5 {
		ask(1)
	}
	storetest.Equal(t, "feeds", uint64(len(s.partial)), room+1)
}

func TestAReadReplicaTakesNoPartialOneWhileItSendsAFile(t *testing.T) {
	receiver := &downstream{fetching: true, moved: time.Now().Add(time.Hour)} // so that it never counts as idle
	s, ask := upstreamOfPartial(t, 2, receiver)
	storetest.Equal(t, "a voter accepts", ask(1).Accepted, true)
	storetest.Must(t, s.Store.UpdateIdentity(func(id *datadir.Identity) { id.ReadReplica = true }))
	storetest.Equal(t, "a read replica accepts", ask(2).Accepted, false)
	receiver.fetching = false
	storetest.Equal(t, "it accepts once the file has arrived", ask(2).Accepted, true)
}
