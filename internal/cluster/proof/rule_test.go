package proof

import (
	"math/bits"
	"testing"
)

func numbered(n int) (voters []uint64) {
	for id := range uint64(n) {
		voters = append(voters, id)
	}
	return voters
}

// remembersAll is the rule's purpose, by brute force: whichever majority saved a write,
// and whichever unproven disk forgot it, a voter that is present has it. The sets are bit masks.
func remembersAll(n int, present, unproven uint) bool {
	for savers := range uint(1 << n) {
		holders := savers & present
		if bits.OnesCount(savers) > n/2 && (holders == 0 || bits.OnesCount(holders) == 1 && holders&unproven != 0) {
			return false
		}
	}
	return true
}

func TestSufficesExactlyWhenNoWriteCanBeForgotten(t *testing.T) {
	t.Parallel()
	for n := 2; n <= 7; n++ {
		for present := range uint(1 << n) {
			for unproven := range uint(1 << n) {
				voice := func(id uint64) Voice {
					return []Voice{Absent, Absent, Proven, Unproven}[present>>id&1<<1|unproven>>id&1]
				}
				majority := bits.OnesCount(present) > n/2
				want := majority && remembersAll(n, present, unproven)
				if got := Suffices(numbered(n), voice); got != want {
					t.Fatalf("%d voters, present %b, unproven %b: suffices is %v", n, present, unproven, got)
				}
				if got := Waits(numbered(n), voice); got != (majority && !want) {
					t.Fatalf("%d voters, present %b, unproven %b: waits is %v", n, present, unproven, got)
				}
			}
		}
	}
}

func TestASoleVoterWaitsForNobody(t *testing.T) {
	unproven := func(uint64) Voice { return Unproven }
	if !Suffices(numbered(1), unproven) || Suffices(nil, unproven) {
		t.Error("a sole voter must suffice, and an unknown list of voters must not")
	}
}

func TestWhatACounterSaysOfALog(t *testing.T) {
	for name, c := range map[string]struct {
		reading         Reading
		log             uint64
		exposes, proves bool
	}{
		"no counter, new log":        {Reading{}, 0, false, false},
		"level":                      {Reading{7, true}, 7, false, true},
		"crash before the copy":      {Reading{7, true}, 8, false, true},
		"the log ran without it":     {Reading{7, true}, 9, false, false},
		"reverted":                   {Reading{7, true}, 6, true, false},
		"level, may have lost some":  {Reading{7, false}, 7, false, false},
		"behind, may have lost some": {Reading{7, false}, 6, true, false},
	} {
		if exposes, proves := c.reading.Exposes(c.log), c.reading.Proves(c.log); exposes != c.exposes || proves != c.proves {
			t.Errorf("%s: exposes is %v, and proves is %v", name, exposes, proves)
		}
	}
}
