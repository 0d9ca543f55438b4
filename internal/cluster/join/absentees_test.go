package join

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// Promises: restore-3.
func TestWhomAnAcceptedDiskWaitsFor(t *testing.T) {
	const founds, shared = "<nil>", "gives up nobody"
	another := func(name string) trait {
		return func(s *situation) {
			s.file.readReplicas = append(s.file.readReplicas, state.ReadReplica{Name: name, URL: urlOf("other")})
		}
	}
	otherClaimed := func(id, index uint64) trait {
		return func(s *situation) {
			var other situation
			claimed(id, index, 7)(&other)
			maps.Copy(s.claims, map[string]Claim{urlOf("other"): other.claims[urlOf("r")]})
		}
	}
	without := func(words ...string) trait { return told(datadir.Absentees{GiveUp: append(words, "b", "c")}) }
	behind, ahead := claimed(7, 8, 4), claimed(7, 10, 6)
	for name, row := range map[string]struct {
		disk trait
		want string
	}{
		"one is ahead, and one silent":             {both(another("s"), ahead, without()), "has not heard"},
		"one is ahead, and a member left out":      {ahead, `["b" "c"]`},
		"one is ahead, and one has forked":         {both(another("s"), ahead, otherClaimed(6, 8), without()), "a rollback has parted"},
		"one that was given up is ahead":           {both(ahead, without("r")), "has entries that"},
		"two of one name are silent":               {both(another("r"), without("r")), shared},
		"one of those has been heard":              {both(another("r"), behind, without("r")), founds},
		"one of those is given up by its URL":      {both(another("r"), without(urlOf("other"))), "has not heard from 1"},
		"both are":                                 {both(another("r"), without(urlOf("r"), urlOf("other"))), founds},
		"one has the name of a voter":              {both(another("b"), behind, without()), shared},
		"and is given up by its URL":               {both(another("b"), behind, without(urlOf("other"))), founds},
		"a voter is given up by its URL, not name": {both(behind, told(datadir.Absentees{GiveUp: []string{urlOf("b"), "c"}})), founds},
	} {
		if got := decide(among(both(accepted(9), lists("a"), hasReader, row.disk), nil, nil)); !strings.Contains(fmt.Sprint(got.why), row.want) {
			t.Errorf("%s: got %s (%v), want %s", name, got.step, got.why, row.want)
		}
	}
}

// Promises: restore-3.
func TestFounderAtAReadReplicasAddressSpeaksOnlyForItsOwnDisk(t *testing.T) {
	readerAt := func(name string) trait {
		return both(accepted(9), func(s *situation) { s.file.readReplicas = []state.ReadReplica{{Name: "r", URL: urlOf(name)}} })
	}
	wasReader := func(s *situation) { s.disk.Converted.Own = true }
	for name, row := range map[string]struct {
		a, b trait
		want step
	}{
		"it is blank":                       {readerAt("b"), acceptedEmpty, stepWait},
		"it has a voter's disk":             {readerAt("b"), accepted(9), stepWait},
		"it decides, with a voter's disk":   {readerAt("a"), acceptedEmpty, stepWait},
		"another was a read replica":        {both(readerAt("b"), wasReader), acceptedEmpty, stepWait},
		"it decides, with that disk":        {both(readerAt("a"), wasReader), acceptedEmpty, stepFound},
		"it has said that it has that disk": {both(readerAt("b"), func(s *situation) { s.convertedElsewhere = []string{urlOf("b")} }), accepted(9), stepFound},
		"the read replica is given up":      {both(readerAt("b"), told(datadir.Absentees{GiveUp: []string{"r"}})), acceptedEmpty, stepFound},
	} {
		if got := decide(among(row.a, row.b, acceptedEmpty)); got.step != row.want {
			t.Errorf("%s: got %s (%v), want %s", name, got.step, got.why, row.want)
		}
	}
}

// Promises: restore-3.
func TestBlankFounderIsNotTheReplicaInWaitFor(t *testing.T) {
	awaiting := func(name string) trait { return told(datadir.Absentees{WaitFor: []string{urlOf(name)}}) }
	for name, row := range map[string]struct {
		a, b    trait
		unheard bool
	}{
		"another founder is blank": {both(accepted(9), awaiting("b")), acceptedEmpty, true},
		"only that one was told":   {accepted(9), both(acceptedEmpty, awaiting("b")), true},
		"it has another's disk":    {both(accepted(9), awaiting("b")), both(accepted(8), func(s *situation) { s.file.members = asMembers(listOf("a", "x")) }), true},
		"it has a fellow's URL":    {both(accepted(9), awaiting("b")), both(accepted(8), func(s *situation) { s.file.members[1].Name, s.file.members[2].Name = "c", "b" }), true},
		"it has data":              {both(accepted(9), awaiting("b")), accepted(8), false},
		"it has given way":         {both(accepted(9), awaiting("b")), both(acceptedEmpty, doubted, func(s *situation) { s.disk.Seed.Owner.PeerURLs = s.PeerURLs }), false},
		"its file is damaged":      {both(accepted(9), awaiting("b")), both(acceptedEmpty, doubted), true},
		"it is the best":           {both(accepted(9), awaiting("a")), both(acceptedEmpty, awaiting("a")), false},
	} {
		if got := decide(among(row.a, row.b, acceptedEmpty)); strings.Contains(fmt.Sprint(got.why), "--wait-for") != row.unheard {
			t.Errorf("%s: got %s (%v)", name, got.step, got.why)
		}
	}
}

// Promises: restore-3.
func TestWhoHasNotShownAllThatItMayHaveIsAwaited(t *testing.T) {
	unstarted := func(s *situation) {
		s.file.members = append(s.file.members, state.Member{PeerURLs: []string{urlOf("d")}})
	}
	alone := func(s *situation) { s.file.members = s.file.members[:1] }
	damaged := func(index uint64) trait {
		return both(claimed(7, index, 4), func(s *situation) {
			claim := s.claims[urlOf("r")]
			claim.Incomplete = true
			s.claims[urlOf("r")] = claim
		})
	}
	without := func(word string) trait { return told(datadir.Absentees{GiveUp: []string{word}}) }
	for name, row := range map[string]struct {
		disk trait
		want string
	}{
		"a member had yet to start":     {unstarted, urlOf("d")},
		"that one is given up":          {both(unstarted, without(urlOf("d"))), "<nil>"},
		"only this disk could admit it": {both(alone, unstarted), "<nil>"},
		"a read replica's log is bad":   {both(hasReader, damaged(8)), "cannot be read to its end"},
		"it is not listed":              {damaged(8), "cannot be read to its end"},
		"it is given up":                {both(hasReader, damaged(8), without("r")), "<nil>"},
		"it is ahead even so":           {both(hasReader, damaged(10)), "has entries that"},
	} {
		if got := decide(among(both(accepted(9), row.disk), acceptedEmpty, acceptedEmpty)); !strings.Contains(fmt.Sprint(got.why), row.want) {
			t.Errorf("%s: got %s (%v), want %s", name, got.step, got.why, row.want)
		}
	}
}

// foundsWithoutB returns an error if a's accepted disk founds a cluster alone, and nil if it waits for the member b.
func foundsWithoutB(t *testing.T, disk trait) error {
	t.Helper()
	got := decide(among(both(accepted(9), lists("a"), told(datadir.Absentees{GiveUp: []string{"c"}}), disk), nil, nil))
	if got.step == stepFound {
		return errors.New("a cluster starts, though the member b is neither heard nor given up")
	}
	if !strings.Contains(fmt.Sprint(got.why), `"b"`) {
		t.Fatalf("got %s (%v), want a wait for b", got.step, got.why)
	}
	return nil
}

// Promises: restore-3.
func TestSurvivorAtAnotherMembersAddressWaitsForThatMember(t *testing.T) {
	at := func(host string) trait {
		return func(s *situation) { s.PeerURLs, s.Founders["a"] = []string{urlOf(host)}, []string{urlOf(host)} }
	}
	if err := foundsWithoutB(t, at("unused")); err != nil {
		t.Fatal(err)
	}
	if err := foundsWithoutB(t, at("b")); err != nil {
		t.Fatal(err)
	}
}

// Promises: restore-3.
func TestRemovedMembersDiskWaitsForTheOnlyMemberLeft(t *testing.T) {
	leaving := func(names ...string) trait {
		return func(s *situation) { s.file.members, s.disk.Seed.Owner.ID = asMembers(listOf(names...)), 99 }
	}
	if err := foundsWithoutB(t, leaving("b", "c")); err != nil {
		t.Fatal(err)
	}
	if err := foundsWithoutB(t, leaving("b")); err != nil {
		t.Fatal(err)
	}
}

// Promises: restore-3.
func TestReadReplicasThatHaveExchangedVolumesAreBothHeard(t *testing.T) {
	for diskAtS, want := range map[string]step{"r": stepFound, "s": stepWait} {
		disks := func(s *situation) {
			s.file.readReplicas = append(s.file.readReplicas, state.ReadReplica{Name: "s", URL: urlOf("s")})
			for host, owner := range map[string]string{"r": "s", "s": diskAtS} {
				claim := s.claims[urlOf("r")]
				claim.Owner.PeerURLs = []string{urlOf(owner)}
				s.claims[urlOf(host)] = claim
			}
		}
		if got := decide(among(both(accepted(9), hasReader, claimed(7, 8, 4), disks), acceptedEmpty, acceptedEmpty)); got.step != want {
			t.Errorf("s runs on the disk of %s: got %s (%v), want %s", diskAtS, got.step, got.why, want)
		}
	}
}
