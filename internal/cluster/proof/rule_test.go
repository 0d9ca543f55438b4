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

// remembersAll is the rule's purpose, by brute force. Some majority of the voters saved a write, and any
// unproven disks have forgotten it. If a voter still has the write, one that is present must. The sets are bit masks.
func remembersAll(voters, present, unproven uint) bool {
	for savers := voters; savers > 0; savers = (savers - 1) & voters {
		isMajority := bits.OnesCount(savers) > bits.OnesCount(voters)/2
		holders := savers &^ (present & unproven)
		if isMajority && holders != 0 && holders&present == 0 {
			return false
		}
	}
	return true
}

// Promises: reboot-3.
func TestSufficesOnlyWhenNoWriteCanBeForgotten(t *testing.T) {
	t.Parallel()
	for n := 2; n <= 7; n++ {
		voters := uint(1<<n - 1)
		for present := range voters + 1 {
			for unproven := range voters + 1 {
				voice := func(id uint64) Voice {
					return []Voice{Absent, Absent, Proven, Unproven}[present>>id&1<<1|unproven>>id&1]
				}
				suffices, safe := Suffices(numbered(n), voice), remembersAll(voters, present, unproven)
				// Half of an even number of voters meet every majority too, but the rule is kept simple.
				halfProven := 2*bits.OnesCount(present&^unproven) == n
				if suffices && !safe || !suffices && safe && !halfProven {
					t.Fatalf("%d voters, present %b, unproven %b: suffices is %v", n, present, unproven, suffices)
				}
				if ProvenMajority(numbered(n), voice) && !remembersAll(voters|1<<n, present, unproven) {
					t.Fatalf("%d voters, present %b, unproven %b: a new voter may alone have a write", n, present, unproven)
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
		"level":                      {Reading{Value: 7, Exact: true}, 7, false, true},
		"crash before the copy":      {Reading{Value: 7, Exact: true}, 8, false, true},
		"the log ran without it":     {Reading{Value: 7, Exact: true}, 9, false, false},
		"reverted":                   {Reading{Value: 7, Exact: true}, 6, true, false},
		"level, may have lost some":  {Reading{Value: 7, Exact: false}, 7, false, false},
		"behind, may have lost some": {Reading{Value: 7, Exact: false}, 6, true, false},
	} {
		if exposes, proves := c.reading.Exposes(c.log), c.reading.Proves(c.log); exposes != c.exposes || proves != c.proves {
			t.Errorf("%s: exposes is %v, and proves is %v", name, exposes, proves)
		}
	}
}
