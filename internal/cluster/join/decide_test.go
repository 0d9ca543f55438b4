package join

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

const (
	ours, theirs, drawnStore state.StoreID = 0x111, 0x222, 0x333
	oldCluster, otherCluster uint64        = 10, 20
)

func urlOf(name string) string { return "http://" + name + ":2380" }

func listOf(names ...string) map[string][]string {
	list := map[string][]string{}
	for _, name := range names {
		list[name] = []string{urlOf(name)}
	}
	return list
}

// A trait changes a replica from an empty disk under etcd's usual settings, which has listened and heard nobody.
type trait func(*situation)

func both(traits ...trait) trait {
	return func(s *situation) {
		for _, change := range traits {
			change(s)
		}
	}
}

func empty(*situation)       {}
func existing(s *situation)  { s.Existing = true }
func listening(s *situation) { s.listening = true }
func inRegion(s *situation)  { s.Region = "west" }
func contested(s *situation) { s.disk.Contested = true }
func objected(s *situation)  { s.survivor = "r" }
func invited(s *situation)   { s.invited = notYetf("invited") }
func hasMet(s *situation)    { s.disk.Members = asMembers(s.Founders) }
func unlisted(s *situation)  { s.Founders, s.Unlisted = listOf(s.Name), true }
func doubted(s *situation)   { s.hasDoubted, s.former.Cluster = true, oldCluster }
func hasReader(s *situation) { s.file.readReplicas = []state.ReadReplica{{Name: "r", URL: urlOf("r")}} }

func states(id state.StoreID) trait { return func(s *situation) { s.stated = id } }
func token(text string) trait       { return func(s *situation) { s.Token = text } }
func lists(names ...string) trait   { return func(s *situation) { s.Founders = listOf(names...) } }

func initialized(id state.StoreID) trait {
	return func(s *situation) { s.stated, s.disk.Seed = id, &datadir.Seed{Store: id, Init: true} }
}

func withFile(store state.StoreID, cluster uint64) trait {
	return func(s *situation) {
		s.file = fileSummary{cluster: cluster, store: store, revision: 5, members: asMembers(listOf("a", "b", "c"))}
	}
}

func member(store state.StoreID, cluster uint64) trait {
	return both(withFile(store, cluster), func(s *situation) { s.disk.Cluster, s.resumed = cluster, true })
}

func restored(store state.StoreID, index uint64) trait {
	return both(withFile(store, oldCluster), func(s *situation) {
		s.disk.Seed = &datadir.Seed{Contents: datadir.Contents{Term: 2, Index: index}, Raise: true}
	})
}

// acceptedIn has one leader's entries up to index 3, and then those of the epoch with this ID.
func acceptedIn(id, index uint64) trait {
	return both(restored(ours, index), func(s *situation) {
		s.disk.Seed.Accepted = true
		s.disk.Accepted = epoch.History{Epochs: []epoch.Epoch{{First: 1, Term: 1, ID: 1}, {First: 4, Term: 2, ID: id}}, Committed: index, Last: index}
	})
}

func accepted(index uint64) trait { return acceptedIn(7, index) }

func acceptedEmpty(s *situation) { s.disk.Seed = &datadir.Seed{Accepted: true} }

func told(word datadir.Absentees) trait { return func(s *situation) { s.disk.Seed.Absentees = word } }

func claimed(id, index uint64, revision int64) trait {
	return func(s *situation) {
		var reader situation
		acceptedIn(id, index)(&reader)
		claim := Claim{Replica: "r", Store: ours, Cluster: oldCluster, Revision: revision, History: reader.disk.Accepted}
		claim.Last.Index, claim.Last.Term = index, 2
		s.claims = map[string]Claim{urlOf("r"): claim}
	}
}

// among returns the situation of a, the first of three founders. A nil peer is silent.
func among(a, b, c trait) situation {
	var all []situation
	for i, change := range []trait{a, b, c} {
		if name := string(rune('a' + i)); change != nil {
			s := situation{Settings: Settings{Name: name, PeerURLs: []string{urlOf(name)}, Founders: listOf("a", "b", "c"), Token: usualToken}}
			s.disk.Member, s.now, s.newCluster, s.newStore = uint64(1+i), today, 30, drawnStore
			change(&s)
			all = append(all, s)
		}
	}
	for _, other := range all[1:] {
		nodeStatus := other.nodeStatus()
		if nodeStatus.inCluster() {
			nodeStatus.Members = other.file.members
		}
		all[0].answers = append(all[0].answers, answer{NodeStatus: nodeStatus, url: urlOf(other.Name)})
	}
	return all[0]
}

// Promises: join-1.
func TestWhatAStartDoes(t *testing.T) {
	stated, ourMember, stranger := states(ours), member(ours, oldCluster), member(theirs, otherCluster)
	choseA := both(ourMember, func(s *situation) { s.disk.Founding = &datadir.Founding{Members: []state.Member{{ID: 1}}} })
	laterTerm := func(s *situation) { s.disk.Seed.Contents.Term, s.disk.Accepted = 5, epoch.Entry(9, 5, 0) }
	renamed := func(s *situation) { s.Name, s.file.members = "x", asMembers(listOf("x", "y", "z")) }
	for _, row := range []struct {
		name    string
		a, b, c trait
		want    step
		why     string
	}{
		{"a member", ourMember, nil, nil, stepRun, ""},
		{"a member that could found alone", both(ourMember, lists("a")), nil, nil, stepRefuse, "second cluster"},
		{"the same, with a store ID", both(ourMember, lists("a"), stated), nil, nil, stepRun, ""},
		{"a contested member that still listens", both(ourMember, contested, listening), nil, nil, stepWait, ""},
		{"a contested member that is called again",
			both(ourMember, contested, objected), nil, nil, stepWait, "bootstrapped empty"},
		{"a contested member that is not", both(ourMember, contested), nil, nil, stepRun, ""},

		{"new: all empty", empty, empty, empty, stepFound, ""},
		{"new: alone", unlisted, nil, nil, stepFound, ""},
		{"new: just started", listening, empty, empty, stepWait, "listening"},
		{"new: a peer has just started", empty, empty, listening, stepWait, "only just started"},
		{"new: a peer is silent", empty, empty, nil, stepWait, "has not answered"},
		{"new: tokens differ", empty, empty, token("t"), stepWait, "flags differ"},
		{"new: a peer says existing", empty, empty, existing, stepWait, "existing"},
		{"new: a peer has a store ID", empty, empty, stated, stepWait, "--store-id"},
		{"new: invited", invited, empty, empty, stepWait, "invited"},
		{"new: invited before a restart", hasMet, empty, empty, stepWait, "has called it"},
		{"new: a read replica objects", empty, objected, empty, stepWait, "has the data"},
		{"new: a peer has founded", empty, choseA, nil, stepFound, ""},
		{"new: a peer survives", empty, empty, ourMember, stepApply, ""},
		{"new: another token's cluster answers", token("t"), nil, both(stranger, token("u")), stepWait, "do not describe"},
		{"new: two clusters fit", empty, ourMember, stranger, stepWait, "fits both"},
		{"new: one of them had its disk", doubted, ourMember, stranger, stepApply, ""},
		{"existing: all empty", existing, existing, existing, stepWait, "may not bootstrap"},
		{"every disk is in doubt", doubted, doubted, empty, stepStrand, "swapline accept"},
		{"one voter may still have its disk", doubted, doubted, nil, stepWait, "may not bootstrap"},

		{"store ID: all empty", stated, stated, stated, stepWait, "swapline init"},
		{"store ID: alone", both(stated, unlisted), nil, nil, stepWait, "swapline init"},
		{"store ID: beside founders without one", stated, empty, empty, stepWait, "swapline init"},
		{"store ID: its store answers", stated, nil, ourMember, stepApply, ""},
		{"a region: it has a place", both(stated, inRegion), nil, ourMember, stepApply, ""},
		{"a region: it has none", both(stated, inRegion), nil, both(ourMember, renamed), stepFollow, ""},
		{"store ID: under other names and tokens", both(stated, token("t")), nil, both(ourMember, renamed, token("u")), stepApply, ""},
		{"store ID: another has its peers' places", stated, stranger, stranger, stepWait, "is not of the store"},
		{"store ID: one with no ID has them", stated, member(0, otherCluster), nil, stepWait, "is not of the store"},
		{"store ID: both answer", stated, stranger, ourMember, stepApply, ""},

		{"init", initialized(ours), stated, stated, stepFound, ""},
		{"init: on a peer", stated, stated, initialized(ours), stepFound, ""},
		{"init: alone, under existing", both(initialized(ours), unlisted, existing), nil, nil, stepFound, ""},
		{"init: without the setting", both(initialized(ours), states(0)), stated, stated, stepRefuse, "--store-id " + ours.String()},
		{"init: a peer lacks the setting", initialized(ours), stated, empty, stepWait, "lacks its --store-id"},
		{"init: this one lacks it", empty, stated, initialized(ours), stepWait, "lacks its --store-id"},
		{"init: twice, with two IDs", initialized(ours), initialized(theirs), stated, stepWait, "lacks its --store-id"},
		{"init: a peer is silent", initialized(ours), stated, nil, stepWait, "has not answered"},
		{"init: again, beside its store", initialized(ours), stated, ourMember, stepApply, ""},
		{"init: again, after meeting its store", both(initialized(ours), hasMet), stated, stated, stepWait,
			"does not bootstrap it again"},

		{"restore", restored(ours, 9), restored(ours, 9), restored(ours, 9), stepFound, ""},
		{"restore: two backups", restored(ours, 9), restored(ours, 9), restored(ours, 8), stepWait, "one backup"},
		{"restore: two stores", restored(ours, 9), restored(ours, 9), restored(theirs, 9), stepWait, "one --store-id"},
		{"restore: beside an empty disk with the ID", restored(ours, 9), restored(ours, 9), stated, stepWait, "restore or accept"},
		{"restore: beside the old cluster", restored(ours, 9), restored(ours, 9), ourMember, stepWait, "still runs"},
		{"restore: with a store ID and no list", both(restored(ours, 9), stated, unlisted), nil, nil, stepWait, "list every voter"},

		{"accept: the newest", accepted(9), accepted(9), acceptedEmpty, stepFound, ""},
		{"accept: an older one", accepted(8), accepted(9), acceptedEmpty, stepYield, "newer data"},
		{"accept: until that has yielded", accepted(9), accepted(8), acceptedEmpty, stepWait, "waiting for"},
		{"accept: too old to compare", accepted(8), both(accepted(9), laterTerm), acceptedEmpty, stepWait, "cannot show"},
		{"accept: all empty", acceptedEmpty, acceptedEmpty, acceptedEmpty, stepWait, "restore a backup"},
		{"accept: forked in one term", accepted(8), acceptedIn(6, 9), acceptedEmpty, stepWait, "may each have writes"},
		{"accept: a list from when it was alone", both(accepted(9), lists("a")), nil, nil, stepWait, `["b" "c"]`},
		{"accept: one of two given up", both(accepted(9), lists("a"), told(datadir.Absentees{GiveUp: []string{"b"}})), nil, nil, stepWait, `["c"]`},
		{"accept: both given up", both(accepted(9), lists("a"), told(datadir.Absentees{GiveUp: []string{"b", "c"}})), nil, nil, stepFound, ""},
		{"accept: a silent read replica", both(accepted(9), hasReader), acceptedEmpty, acceptedEmpty, stepWait, "has not heard"},
		{"accept: given up", both(accepted(9), hasReader, told(datadir.Absentees{GiveUp: []string{"r"}})), acceptedEmpty, acceptedEmpty, stepFound, ""},
		{"accept: all given up", both(accepted(9), hasReader, told(datadir.Absentees{GiveUpReadReplicas: true})), acceptedEmpty, acceptedEmpty, stepFound, ""},
		{"accept: a peer waits for one", accepted(9), acceptedEmpty, both(acceptedEmpty, told(datadir.Absentees{WaitFor: []string{urlOf("r")}})), stepWait, "has not heard"},
		{"accept: it is behind", both(accepted(9), hasReader, claimed(7, 8, 4)), acceptedEmpty, acceptedEmpty, stepFound, ""},
		{"accept: it is ahead", both(accepted(9), hasReader, claimed(7, 10, 6)), acceptedEmpty, acceptedEmpty, stepWait, "has entries that"},
		{"accept: it has forked", both(accepted(9), hasReader, claimed(6, 8, 4)), acceptedEmpty, acceptedEmpty, stepWait, "a rollback has parted"},
	} {
		got := decide(among(row.a, row.b, row.c))
		if got.step != row.want || !strings.Contains(fmt.Sprint(got.why), row.why) {
			t.Errorf("%s: got %s (%v), want %s (%s)", row.name, got.step, got.why, row.want, row.why)
		}
		if got.step == stepApply && (got.cluster != oldCluster || slices.ContainsFunc(got.members, func(a answer) bool { return a.Store != ours })) {
			t.Errorf("%s: it applies to cluster %d", row.name, got.cluster)
		}
	}
}

func TestWhichIDAFoundedStoreHas(t *testing.T) {
	for name, row := range map[string]struct {
		each trait
		want state.StoreID
	}{
		"new":                            {empty, drawnStore},
		"init":                           {initialized(ours), ours},
		"a backup with an ID":            {restored(ours, 9), ours},
		"a backup with none":             {restored(0, 9), drawnStore},
		"a backup with none, and a flag": {both(restored(0, 9), states(ours)), ours},
	} {
		got := decide(among(row.each, row.each, row.each)).founding
		if got == nil || got.Store != row.want || got.NewStore != (row.want == drawnStore) {
			t.Errorf("%s: the founding is %+v, want store %v", name, got, row.want)
		}
	}
}

// An earlier restore started an hour ahead of the clock, and only a read replica knows.
func TestRestoreStartsAboveAReadReplicaThatIsAheadOfTheClock(t *testing.T) {
	seen, backup := today.Add(time.Hour).UnixMicro(), both(restored(ours, 9), hasReader)
	if got := decide(among(both(backup, claimed(7, 10, seen)), backup, backup)); got.founding == nil || got.founding.Revision <= seen {
		t.Errorf("it decided %+v, after revision %d was seen", got, seen)
	}
}
