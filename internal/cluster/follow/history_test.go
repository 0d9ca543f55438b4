package follow

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/fork"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func commitPuts(d storetest.Disk, first, last, term uint64) {
	for i := first; i <= last; i++ {
		commit(d, i, term, storetest.Put(i))
	}
}

func commit(d storetest.Disk, index, term uint64, command state.Command) {
	entry, applied := &raftpb.Entry{Index: &index, Term: &term, Data: command}, make(chan struct{})
	d.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: &term, Commit: &index})
	d.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
	<-applied
}

const shared, forked, undecided = "shared", "forked", "undecided"

func verdictOn(d storetest.Disk, leaderTerm uint64, theirs epoch.History) string {
	switch {
	case epoch.Compare(d.History(), theirs) == epoch.Forked:
		return forked
	case expects(d.Store, leaderTerm, theirs):
		return shared
	}
	return undecided
}

func TestAnUpstreamVouchesOnlyForWhatItsTermsCanShow(t *testing.T) {
	d := storetest.Found(t, store.Retention{Every: 10, Keep: 2}, state.Member{ID: 1, Name: "a", PeerURLs: []string{"http://a"}})
	commitPuts(d, 2, 9, 2)
	commitPuts(d, 10, 30, 4)
	check := func(when string) {
		for name, c := range map[string]struct {
			leaderTerm, index, term uint64
			want                    string
		}{
			"no file":                             {4, 0, 0, shared},
			"the end of an old term":              {4, 9, 2, shared},
			"the start of the next":               {4, 10, 4, shared},
			"past the end of an old term":         {4, 10, 2, forked},
			"a term that is not in the log":       {4, 5, 3, forked},
			"level, after an election":            {5, 30, 4, shared},
			"ahead in the leader's term":          {4, 40, 4, shared},
			"ahead in a new leader's term":        {5, 40, 5, shared},
			"ahead in a term that has ended here": {4, 40, 2, forked},
			"ahead in a later term":               {4, 40, 5, undecided},
			"ahead, after an election":            {5, 40, 4, undecided},
		} {
			storetest.Equal(t, name+", "+when, verdictOn(d, c.leaderTerm, epoch.Entry(c.index, c.term, 0)), c.want)
		}
	}
	check("with the whole log")
	storetest.Equal(t, "another leader in the same term", verdictOn(d, 4, epoch.Entry(40, 4, 99)), forked)
	storetest.Equal(t, "an epoch that it has yet to see", verdictOn(d, 5, epoch.Entry(40, 5, 99)), undecided)
	storetest.Must(t, d.Log.Sync())
	storetest.Must(t, d.Backend.Flush(t.Context()))
	d.Trim(30, store.NoHold)
	storetest.Equal(t, "first index", d.FirstIndex(), 29)
	check("after trimming")
}

// reverted returns a leader that has lost the entries after 9, and the history of a read replica that has them up to 20.
// Only entry 10 will differ.
func reverted(t *testing.T) (storetest.Disk, *Server, epoch.History) {
	d, reader := storetest.Found(t, store.Retention{Every: 10, Keep: 2}, state.Member{ID: 1}), storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	commitPuts(d, 2, 9, 2)
	commitPuts(reader, 2, 9, 2)
	commit(reader, 10, 2, storetest.Put(0))
	commitPuts(reader, 11, 20, 2)
	told, err := epoch.Decode(reader.History().Append(nil))
	storetest.Must(t, err)
	routes := route.NewTable()
	routes.Set(route.Route{Leader: 1, Term: 2, Leading: true})
	return d, &Server{ServerOptions: ServerOptions{Store: d.Store, Routes: routes}}, told
}

// Promises: fork-3.
func TestALeaderThatWasRevertedWithItsMemoryFeedsNoReplicaOfItsLostWrites(t *testing.T) {
	d, leader, reader := reverted(t)
	lagging := d.History()
	storetest.Equal(t, "a fork while the replica is ahead", leader.forksFrom(reader), true)
	storetest.Equal(t, "a fork from a later leader's replica", leader.forksFrom(epoch.Entry(20, 3, 0)), false)
	commitPuts(d, 10, 30, 2)
	storetest.Equal(t, "a fork once the leader has passed it", leader.forksFrom(reader), true)
	storetest.Equal(t, "the end of a feed that began before", leader.recompare(&downstream{ahead: reader}), errForked)
	storetest.Equal(t, "a fork from a replica that only lags", leader.forksFrom(lagging), false)
}

// The replica has the entries up to 9 when it gets the read index 11. The next three are still in its socket.
func TestNoLostEntryIsTakenAfterTheReadIndexOfARevertedLeader(t *testing.T) {
	leader := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	commitPuts(leader, 2, 12, 2)
	for tenth, want := range map[uint64]error{10: nil, 0: errForked} {
		d := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
		commitPuts(d, 2, 9, 2)
		s := &session{Follower: New(Options{Store: d.Store, Metrics: prometheus.NewRegistry()})}
		storetest.Equal(t, "the read index holds", s.Promise(1, leader.History().DigestedAt(11)), true)
		var unread []*raftpb.Entry
		for i, value := range []uint64{tenth, 11, 12} {
			unread = append(unread, &raftpb.Entry{Index: new(uint64(10 + i)), Term: new(uint64(2)), Data: storetest.Put(value)})
		}
		storetest.Equal(t, "taking them", s.take(t.Context(), unread), want)
		storetest.Equal(t, "they are logged", d.LastIndex() == 12, want == nil)
	}
}

// Promises: fork-3.
func TestARevertWithMemoryShowsAfterTheLogIsTrimmed(t *testing.T) {
	d, leader, reader := reverted(t)
	commitPuts(d, 10, 30, 2)
	storetest.Must(t, d.Log.Sync())
	storetest.Must(t, d.Backend.Flush(t.Context()))
	d.Trim(30, store.NoHold)
	storetest.Equal(t, "a fork", leader.forksFrom(reader), true)
}

// A bug or a bad memory cell has given the partial replica's last upstream one more revision.
func TestAnotherStateOfTheSameEntriesIsNoConflict(t *testing.T) {
	d, server, _ := reverted(t)
	view := d.Backend.Pin()
	defer view.Release()
	have, err := state.MilestoneOf(view)
	storetest.Must(t, err)
	have.Revision++
	var conflict bool
	server.Meet = func(other fork.Side) fork.Side {
		conflict = other.Conflict
		return fork.Side{Conflict: conflict}
	}
	for _, sum := range []epoch.Digest{have.Sum, have.Sum + 1} {
		claimed := have
		claimed.Sum = sum
		req := request{History: d.History().Undigested(), Standing: new(fork.Standing), Part: &part{Have: claimed}}
		var reply answer
		server.compare(peer.Identity{Cluster: storetest.Cluster}, req, &reply)
		storetest.Equal(t, "it is declined", reply.Forked, true)
		storetest.Equal(t, "a conflict", conflict, sum != have.Sum)
		storetest.Equal(t, "only the states differ", reply.SameEntries, !conflict)
	}
}

// The quarantined disk has committed entries up to 20. An upstream that has fewer may yet be sent others.
//
// Promises: fork-8.
func TestAnUpstreamThatLagsBehindAQuarantinedDiskPassesNothingOn(t *testing.T) {
	founder := state.Member{ID: 1}
	sideOf := func(d storetest.Disk) fork.Side { return fork.NewExaminer(fork.Options{Store: d.Store}).Side() }
	quarantined, d := storetest.Found(t, store.Retention{}, founder), storetest.Found(t, store.Retention{}, founder)
	commitPuts(quarantined, 2, 20, 2)
	commitPuts(d, 2, 9, 2)
	upstream := &Server{ServerOptions: ServerOptions{Store: d.Store, Routes: route.NewTable()}}
	upstream.Meet = fork.NewExaminer(fork.Options{Store: d.Store}).Meet
	vouches := func(former fork.Side) bool {
		blank := &fork.Standing{Cluster: storetest.Cluster, Blank: true}
		req := request{Standing: blank, SetAside: []fork.Side{former}}
		var reply answer
		reply.Beat.Current = true
		upstream.compare(peer.Identity{Cluster: storetest.Cluster}, req, &reply)
		return reply.Beat.Current
	}

	former := sideOf(quarantined)
	storetest.Equal(t, "it vouches while it lags", vouches(former), false)
	stranger := former
	stranger.Cluster++
	storetest.Equal(t, "it vouches beside a disk from before a restore", vouches(stranger), true)
	commitPuts(d, 10, 20, 2)
	storetest.Equal(t, "it vouches once it has the same entries", vouches(former), true)
}
