package upkeep

import (
	"slices"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/cluster/raftnode"
	"github.com/swapline/swapline/internal/node/store"
)

func TestJudge(t *testing.T) {
	// Members are numbered from 1, and the first is the judge. Each is given as
	// its hash and its origin, and a "'" if it has another build. "-" is silent.
	for _, c := range []struct {
		name, voters, learners string
		winner                 byte
		differing              []uint64
	}{
		{name: "all agree", voters: "a1 a2 a3", winner: 'a'},
		{name: "a majority is enough", voters: "a1 a2 -", winner: 'a'},
		{name: "one is outvoted", voters: "b1 a2 a3", winner: 'a', differing: []uint64{2, 3}},
		{name: "two differ while the third is down", voters: "a1 b2 -", differing: []uint64{2}},
		{name: "a copy does not back its donor", voters: "a1 b2 b2", differing: []uint64{2, 3}},
		{name: "nor a copy of a donor that has left", voters: "a1 b9 b9", differing: []uint64{2, 3}},
		{name: "a copy confirms nothing while the third is down", voters: "a1 a1 -"},
		{name: "copies that all agree have nobody against them", voters: "a1 a1 a1", winner: 'a'},
		{name: "two witnesses outvote one", voters: "b1 a2 a2 a4 a4", winner: 'a', differing: []uint64{2, 3, 4, 5}},
		{name: "a majority of the voters is never outvoted", voters: "a1 a2 b3 b3 b3", differing: []uint64{3, 4, 5}},
		{name: "a new build does not outvote an old", voters: "a1 b2' b3'", differing: []uint64{2, 3}},
		{name: "nor an old a new", voters: "a1 a2 b3'", differing: []uint64{3}},
		{name: "builds that agree", voters: "a1 a2' a3'", winner: 'a'},
		{name: "a learner has no vote", voters: "a1 b2", learners: "b3", differing: []uint64{2, 3}},
	} {
		hashes, voters := map[uint64]raftnode.StateHash{}, []uint64(nil)
		for i, text := range strings.Fields(c.voters + " " + c.learners) {
			id := uint64(i + 1)
			if i < len(strings.Fields(c.voters)) {
				voters = append(voters, id)
			}
			if text != "-" {
				hashes[id] = raftnode.StateHash{Audit: raftnode.Audit{Index: 7, Hash: uint64(text[0])}, Origin: uint64(text[1]), Build: uint64(len(text))}
			}
		}
		v := judge(hashes[1], hashes, voters)
		if v.decided != (c.winner != 0) || v.decided && v.hash != uint64(c.winner) || !slices.Equal(v.differing, c.differing) {
			t.Errorf("%s: got %+v, want winner %q and %v differing", c.name, v, c.winner, c.differing)
		}
	}
}

// Two right disks of that release give the same hashes.
func TestCopiesThatTheFirstReleaseMadeAreNotFavouredAmongMixedBuilds(t *testing.T) {
	right := raftnode.StateHash{Audit: raftnode.Audit{Index: 7, Hash: 'a'}, Origin: store.UnknownOrigin}
	wrong := raftnode.StateHash{Audit: raftnode.Audit{Index: 7, Hash: 'b'}, Origin: store.UnknownOrigin, Build: 1}
	if judge(wrong, map[uint64]raftnode.StateHash{1: right, 2: wrong, 3: wrong}, []uint64{1, 2, 3}).favoured {
		t.Error("a wrong disk and its copy go on serving")
	}
}
