package fork

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// A replica is an examiner on a real disk, whose entries the test commits.
type replica struct {
	*Examiner
	t    *testing.T
	term uint64
}

// newReplica has the founding, and the epoch 72 with one write.
func newReplica(t *testing.T, name string) *replica {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	e := NewExaminer(Options{Name: name, Store: disk.Store, Logger: slog.New(slog.DiscardHandler)})
	return (&replica{Examiner: e, t: t}).elect(2, 72).put(1)
}

// log commits a command without applying it.
func (r *replica) log(command state.Command) *raftpb.Entry {
	index, term := r.Store.LastIndex()+1, r.term
	entry := &raftpb.Entry{Index: &index, Term: &term, Data: command}
	r.Store.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: &term, Commit: &index})
	return entry
}

func (r *replica) commit(command state.Command) *replica { return r.apply(r.log(command)) }

func (r *replica) apply(entry *raftpb.Entry) *replica {
	applied := make(chan struct{})
	r.Store.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
	<-applied
	return r
}

// elect opens an epoch, at a time that is its ID.
func (r *replica) elect(term, id uint64) *replica {
	r.term = term
	return r.commit(state.OpenEpoch(id, int64(id)))
}

func (r *replica) put(value uint64) *replica { return r.commit(storetest.Put(value)) }

func (r *replica) choice(id uint64) state.Command {
	var names []epoch.Name
	for _, m := range r.Store.Marks() {
		names = append(names, m.Name)
	}
	return state.Choose(id, names, revisionPast(r.Side()))
}

func (r *replica) choose(id uint64) {
	r.commit(r.choice(id))
	storetest.Must(r.t, r.Store.ReviewMarks())
}

// sent returns a side as a peer gets it.
func (r *replica) sent(side Side) (got Side) {
	body, err := json.Marshal(side)
	storetest.Must(r.t, errors.Join(err, json.Unmarshal(body, &got)))
	return got
}

// meet does what Examine does.
func meet(a, b *replica) {
	answer := b.sent(b.Meet(a.sent(a.Side())))
	if own := a.Meet(answer); own.Conflict && !answer.Conflict {
		b.Meet(a.sent(own))
	}
}

const serves, stopped, givesWay = "serves", "is stopped", "gives way"

func (r *replica) expect(want string) {
	r.t.Helper()
	got := serves
	if r.givingWay.Load() != nil {
		got = givesWay
	} else if len(r.Store.Identity().Marks) > 0 && errors.Is(r.Reason(), ErrConflict) {
		got = stopped
	}
	storetest.Equal(r.t, r.Name, got, want)
}

func TestResumeIsAdvisedOnlyOnceItWouldFindTheMarks(t *testing.T) {
	a, b := newReplica(t, "a").elect(3, 73).put(2), newReplica(t, "b").elect(4, 74).put(3)
	syncing, synced := make(chan struct{}), make(chan struct{})
	var slowDisk sync.WaitGroup
	slowDisk.Go(func() {
		_ = a.Store.UpdateIdentity(func(*datadir.Identity) { // the marks are saved after this
			close(syncing)
			<-synced
		})
	})
	<-syncing
	slowDisk.Go(func() { a.Meet(b.Side()) })
	<-a.Store.Marked()
	early := a.Reason()
	close(synced)
	slowDisk.Wait()

	storetest.Equal(t, "the reason before the marks are saved", early, errMarkUnsaved)
	a.expect(stopped)
}

// Promises: fork-5, fork-6.
func TestEveryKindOfForkStopsBothUntilEitherIsChosen(t *testing.T) {
	for name, part := range map[string]func(a, b *replica){
		"two later leaders":       func(a, b *replica) { a.elect(3, 73).put(2); b.elect(4, 74).put(3) },
		"two leaders in one term": func(a, b *replica) { a.elect(3, 73); b.elect(3, 74) },
		"an epoch was cut short":  func(a, b *replica) { a.put(2); b.elect(3, 73).put(3) },
		"within an epoch":         func(a, b *replica) { a.put(2); b.put(3).put(4) },
		// The first has overruled a failed leader's last entry, which a revert has brought back in the second.
		"a revived end of a log": func(a, b *replica) { a.elect(3, 73).put(2); b.put(3).elect(4, 74).put(4) },
	} {
		for chosen := range 2 {
			t.Run(fmt.Sprint(name, " ", chosen), func(t *testing.T) {
				pair := []*replica{newReplica(t, "a"), newReplica(t, "b")}
				part(pair[0], pair[1])
				meet(pair[0], pair[1])
				pair[0].expect(stopped)
				pair[1].expect(stopped)
				pair[chosen].choose(99)
				meet(pair[0], pair[1])
				pair[chosen].expect(serves)
				pair[1-chosen].expect(givesWay)
			})
		}
	}
}

// forked returns two replicas that have met and stopped.
func forked(t *testing.T) (a, b *replica) {
	a, b = newReplica(t, "a").elect(3, 73).put(2), newReplica(t, "b").elect(4, 74).put(3)
	meet(a, b)
	return a, b
}

// Promises: fork-8.
func TestMarksPassToAReplicaThatFitsAndEndWithTheChoice(t *testing.T) {
	a, _ := forked(t)
	laggard := newReplica(t, "the laggard")
	meet(laggard, a)
	laggard.expect(stopped)
	meet(a, laggard)
	want := `that of "b", which had reached revision 3`
	storetest.Equal(t, "what a choice gives up", datadir.DescribeForeign(a.Store.Marks()), want)
	a.choose(99)
	meet(laggard, a)
	a.expect(serves)
	laggard.expect(stopped)
}

// Promises: fork-7.
func TestAChoiceCoversNoLaterWrite(t *testing.T) {
	for name, c := range map[string]struct {
		goOn func(*replica)
		want string
	}{
		"later leaders that took none": {func(b *replica) { b.elect(5, 75).elect(6, 76) }, givesWay},
		"a later leader's":             {func(b *replica) { b.elect(5, 75).put(4) }, stopped},
		"after a choice of its own":    {func(b *replica) { b.choose(98) }, stopped},
		"after one not yet applied":    {func(b *replica) { b.log(b.choice(98)) }, stopped},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := forked(t)
			a.choose(99)
			c.goOn(b)
			b.Meet(a.sent(a.Side()))
			b.expect(c.want)
		})
	}
}

// The chosen history's leader is then reverted with its memory, so the second fork is in an epoch that was named.
//
// Promises: fork-7.
func TestAChoiceCoversNoLaterForkOfTheChosenHistory(t *testing.T) {
	a, _ := forked(t)
	twin, choice := newReplica(t, "twin").elect(3, 73).put(2), a.choice(99)
	a.commit(choice).put(5)
	twin.commit(choice).put(6)
	meet(a, twin)
	a.expect(stopped)
	twin.expect(stopped)
}

// Promises: fork-8.
func TestAPeerThatWasAheadIsTestedAgainOnceTheLogMoves(t *testing.T) {
	for id, want := range map[uint64]string{73: serves, 74: stopped} {
		a, gone := newReplica(t, "a"), newReplica(t, "gone").elect(3, 73).put(2)
		meet(gone, a)
		a.testAgain()
		a.expect(serves)
		a.elect(3, id).put(2)
		a.testAgain()
		a.expect(want)
		storetest.Equal(t, "histories still remembered", len(a.ahead), 0)
	}
}

// Promises: fork-11.
func TestAStrangerStopsNobody(t *testing.T) {
	_, stranger := forked(t)
	a := newReplica(t, "a").elect(3, 73)
	for _, c := range []struct {
		dials, names uint64
		setAside     bool
	}{{5, 5, false}, {0, 5, true}, {0, 0, true}, {0, storetest.Cluster, false}, {storetest.Cluster, 5, false}} {
		side := stranger.Side()
		side.Cluster, side.SetAside, side.Conflict = c.names, c.setAside, true
		body, _ := json.Marshal(side)
		_, err := a.serveExchange(context.Background(), peer.Identity{Cluster: c.dials}, body)
		storetest.Equal(t, fmt.Sprint("the answer to ", c), err, peer.ErrOtherCluster)
	}
	_, err := a.serveExchange(context.Background(), peer.Identity{Cluster: storetest.Cluster}, []byte("{"))
	storetest.Equal(t, "a malformed side is refused", err != nil, true)
	a.expect(serves)
}

// Promises: fork-10.
func TestALossOfRelease5CoversNoHistoryFromAfterIt(t *testing.T) {
	for opened, want := range map[uint64]string{74: givesWay, 76: stopped} {
		a, b := newReplica(t, "a").elect(3, 73).put(2), newReplica(t, "b").elect(4, opened).put(3)
		a.inheritLoss(datadir.Loss{Accepted: 2, Past: 75_000})
		meet(a, b)
		b.expect(want)
	}
}

// The leader takes the request just after its election. Its first entry is committed, and marked, before the choice is.
//
// Promises: fork-6.
func TestAChoiceClosesTheMarkOfAnEpochThatWasNotCommittedYet(t *testing.T) {
	a, b := forked(t)
	index, term := a.Store.LastIndex()+1, uint64(5)
	opening := &raftpb.Entry{Index: &index, Term: &term, Data: state.OpenEpoch(75, 75)}
	a.Store.Append([]*raftpb.Entry{opening}, nil)
	choice := state.Choose(99, append(a.Side().ownNames(), b.Side().name()), 0)
	a.Store.Append(nil, &raftpb.HardState{Term: &term, Commit: &index})
	a.apply(opening)
	a.term = term
	meet(a, b)
	a.commit(choice)
	storetest.Must(t, a.Store.ReviewMarks())
	a.expect(serves)
}

// The laggard fits both sides, and has heard the other side's account first.
//
// Promises: fork-6.
func TestOnlyTheOtherHistoryIsListedWhoeverPassesTheMarksOn(t *testing.T) {
	for name, part := range map[string]func(r *replica, side uint64){
		"two later leaders": func(r *replica, side uint64) { r.elect(3+side, 73+side).put(2) },
		"within an epoch":   func(r *replica, side uint64) { r.put(2 + side).put(4) },
	} {
		a, fellow, b, laggard := newReplica(t, "a"), newReplica(t, "fellow"), newReplica(t, "b"), newReplica(t, "laggard")
		part(a, 0)
		part(fellow, 0)
		part(b, 1)
		meet(a, b)
		meet(laggard, b)
		meet(laggard, a)
		meet(fellow, a)
		for _, r := range []*replica{a, fellow} {
			listed := datadir.DescribeForeign(r.Store.Marks())
			onlyB := strings.Contains(listed, `"b"`) && !strings.Contains(listed, `"a"`)
			storetest.Equal(t, fmt.Sprint(name, ": ", r.Name, " lists ", listed), onlyB, true)
		}
	}
}

// The third history is longer than this replica's, and known only through another.
//
// Promises: fork-6.
func TestAHistoryThatIsKnownAtSecondHandIsListed(t *testing.T) {
	for _, messengerFits := range []bool{false, true} {
		a, b := forked(t)
		c, messenger := newReplica(t, "c").elect(5, 75).put(4).put(5), b
		meet(b, c)
		if messengerFits {
			messenger = newReplica(t, "laggard")
			meet(messenger, c)
		}
		meet(a, messenger)
		storetest.Equal(t, "it is listed", strings.Contains(datadir.DescribeForeign(a.Store.Marks()), `"c"`), true)
	}
}
