package epoch

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// history takes each epoch as its first index, term and ID.
func history(committed, last uint64, epochs ...uint64) History {
	h := History{Committed: committed, Last: last}
	for e := range slices.Chunk(epochs, 3) {
		h.Epochs = append(h.Epochs, Epoch{First: e[0], Term: e[1], ID: e[2]})
	}
	return h
}

func reversed(r Relation) Relation {
	if opposite, ok := map[Relation]Relation{Behind: Ahead, Ahead: Behind}[r]; ok {
		return opposite
	}
	return r
}

func TestCompare(t *testing.T) {
	own := history(25, 30, 5, 2, 72, 10, 4, 74, 28, 6, 76)
	for name, c := range map[string]struct {
		other History
		want  Relation
	}{
		"itself":                                {own, Equal},
		"the same log, with more committed":     {history(30, 30, 28, 6, 76), Equal},
		"a blank disk":                          {History{}, Behind},
		"the end of an old epoch":               {Entry(9, 2, 72), Behind},
		"past the end of an old epoch":          {Entry(10, 2, 72), Forked},
		"the same, but never committed":         {history(9, 40, 5, 2, 72), Behind},
		"a failed leader's entries":             {history(9, 12, 5, 2, 72, 10, 3, 73), Behind},
		"the same, but committed":               {history(10, 12, 5, 2, 72, 10, 3, 73), Forked},
		"further in the last epoch":             {history(35, 40, 28, 6, 76), Ahead},
		"a later epoch":                         {history(40, 40, 28, 6, 76, 31, 7, 77), Ahead},
		"a commit in place of the end":          {history(28, 28, 10, 4, 74, 27, 7, 77), Ahead},
		"another uncommitted end":               {history(25, 27, 10, 4, 74, 27, 5, 75), Contending},
		"a later leader that lacks a commit":    {history(19, 21, 10, 4, 74, 20, 5, 75), Contending},
		"a term used twice":                     {history(25, 25, 5, 2, 72, 10, 4, 99), Forked},
		"a term used twice at the end":          {history(25, 30, 10, 4, 74, 28, 6, 99), Forked},
		"a term used twice, far apart":          {history(90, 90, 80, 6, 99), Forked},
		"older than all that is remembered":     {Entry(3, 1, 71), Unknown},
		"as old, but in the oldest epoch":       {Entry(3, 2, 72), Behind},
		"as old, but in a later term":           {Entry(3, 3, 73), Forked},
		"far ahead":                             {Entry(90, 9, 79), Unknown},
		"far ahead in a term that ended before": {Entry(90, 3, 73), Forked},
		"a restore from the last entry":         {history(31, 31, 28, 6, 76, 31, 6, 1), Ahead},
		"a restore from an earlier one":         {history(21, 21, 10, 4, 74, 21, 4, 1), Forked},
		"a leader that lacks a commit":          {history(0, 25, 25, 7, 77).Leading(), Forked},
		"a leader that has them all":            {history(0, 26, 10, 4, 74, 26, 7, 77).Leading(), Ahead},
	} {
		if got, back := Compare(own, c.other), Compare(c.other, own); got != c.want || back != reversed(c.want) {
			t.Errorf("%s: got %v, and %v the other way, want %v", name, got, back, c.want)
		}
	}
}

func TestOnlyALeaderConflictsWithMoreOfItsOwnTerm(t *testing.T) {
	own, longer := history(20, 20, 5, 2, 72), history(20, 21, 5, 2, 72)
	for leads, want := range map[uint64]bool{0: false, 2: true, 3: false} {
		if got := Conflict(own, leads, longer); got != want {
			t.Errorf("leading term %d: got %v", leads, got)
		}
	}
	if Conflict(longer, 2, own) {
		t.Error("a leader conflicts with a follower that lags")
	}
}

func TestLandmarksAreFewAndOfOneHistory(t *testing.T) {
	h := Entry(20, 5, 0).Recall([]TermBoundary{{3, 1}, {4, 2}, {9, 3}, {10, 4}, {14, 4}, {15, 5}})
	if want := history(20, 20, 9, 3, 0, 10, 4, 0, 15, 5, 0); !reflect.DeepEqual(h, want) {
		t.Errorf("got %v, want %v, which stops at the gap", h, want)
	}
	for i := range uint64(1000) {
		h = h.Open(Epoch{First: 21 + i, Term: 6 + i})
	}
	if all := h.Leading().TermBoundaries(); len(all) != 256 || all[255].Index != 1020 {
		t.Errorf("got %d landmarks up to %v, want the newest 256", len(all), all[len(all)-1])
	}
}

func TestAReadIndexHoldsOnlyFromAReplicaThatCanVouchForIt(t *testing.T) {
	own := history(20, 20, 5, 2, 72)
	for name, c := range map[string]struct {
		other History
		index uint64
		want  bool
	}{
		"ahead, and short of the index":  {history(25, 25, 5, 2, 72), 30, true},
		"behind, and at the index":       {history(15, 15, 5, 2, 72), 15, true},
		"behind, and short of the index": {history(15, 15, 5, 2, 72), 16, false},
		"forked":                         {history(25, 25, 5, 2, 72, 16, 3, 73), 25, false},
	} {
		if got := Confirms(own, c.other, c.index); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// modelDisk is a voter's log, with the epoch of every entry.
type modelDisk struct {
	log       []Epoch
	committed int
	term      uint64
}

func (d modelDisk) history() History {
	return History{Epochs: slices.Compact(slices.Clone(d.log)), Committed: uint64(d.committed), Last: uint64(len(d.log))}
}

func (d modelDisk) shares(other modelDisk) (n int) {
	for n < min(len(d.log), len(other.log)) && d.log[n] == other.log[n] {
		n++
	}
	return n
}

// playRaft returns every state that three voters pass through, and the longest log that was committed.
func playRaft(r *rand.Rand, rollBack bool) (states []modelDisk, committed modelDisk) {
	start := modelDisk{log: []Epoch{{First: 1, Term: 1, ID: 1}}, committed: 1, term: 1}
	disks, states := []modelDisk{start, start, start}, []modelDisk{start}
	for now := range int64(20) {
		order := r.Perm(3)
		leader, voter := &disks[order[0]], &disks[order[1]]
		if rollBack && r.IntN(4) == 0 {
			*voter = states[r.IntN(len(states))]
		}
		own, theirs := leader.history().Newest().Term, voter.history().Newest().Term
		if own < theirs || own == theirs && len(leader.log) < len(voter.log) {
			continue
		}
		e := Epoch{First: uint64(len(leader.log) + 1), Term: max(leader.term, voter.term) + 1, ID: r.Uint64(), Opened: now + 1}
		leader.term, voter.term = e.Term, e.Term
		for range 1 + r.IntN(3) {
			leader.log = append(slices.Clip(leader.log), e)
			if r.IntN(2) == 0 {
				voter.log, voter.committed = leader.log, leader.committed
				leader.committed = len(leader.log)
				committed = *leader
			}
			states = append(states, *leader, *voter)
		}
	}
	return states, committed
}

func TestCompareAgreesWithTheEntries(t *testing.T) {
	seen := map[Relation]bool{}
	for seed := range uint64(400) {
		r, rollBack := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		states, truth := playRaft(r, rollBack)
		for range 200 {
			a, b := states[r.IntN(len(states))], states[r.IntN(len(states))]
			own, other, shared := a.history(), b.history(), a.shares(b)
			got, partial := Compare(own, other), Compare(own.Since(r.Uint64N(own.Committed+1)), other.Since(r.Uint64N(other.Committed+1)))
			seen[got], seen[partial] = true, true
			differ := shared < min(a.committed, b.committed)
			for property, holds := range map[string]bool{
				"it is the same from both sides":      Compare(other, own) == reversed(got),
				"whole histories can be compared":     got != Unknown,
				"equal means the same entries":        got == Equal == slices.Equal(a.log, b.log),
				"a prefix is behind":                  shared < len(b.log) || shared == len(a.log) || got == Behind,
				"different commits are a fork":        !differ || got == Forked,
				"forgetting passes no fork for a lag": !differ || partial == Forked || partial == Unknown,
				"only a rollback forks":               rollBack || got != Forked && partial != Forked,
				"one behind has no commit of its own": rollBack || got != Behind || b.shares(truth) <= shared,
			} {
				if !holds {
					t.Fatalf("seed %d: not true that %s: %v, or %v in part, for\n%+v\n%+v", seed, property, got, partial, own, other)
				}
			}
		}
	}
	if len(seen) != int(Forked)+1 {
		t.Errorf("the runs gave only %v", seen)
	}
}

func FuzzDecode(f *testing.F) {
	own := history(25, 30, 5, 2, 72, 10, 4, 74)
	f.Add(own.Append(nil))
	f.Add(history(1, 30, 10, 4, 74, 5, 2, 72).Append(nil))
	f.Add([]byte{1, 1})
	f.Fuzz(func(t *testing.T, b []byte) {
		h, err := Decode(b)
		if err != nil {
			return
		}
		if Compare(own, h) != reversed(Compare(h, own)) {
			t.Errorf("%+v looks different from each side", h)
		}
		var back History
		text, _ := json.Marshal(h)
		if err := json.Unmarshal(text, &back); err != nil || !reflect.DeepEqual(h, back) {
			t.Errorf("%+v came back as %+v, %v", h, back, err)
		}
	})
}
