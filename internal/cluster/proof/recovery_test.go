package proof

import "testing"

func TestWhoConfirmsALeader(t *testing.T) {
	const self, leader, term = 0, 1, 5
	proven, unproven := Report{Term: term, Voice: Proven}, Report{Term: term, Voice: Unproven}
	changing := Report{Term: term, Voice: Proven, Changing: true}
	earlier, later := Report{Term: term - 1, Voice: Unproven}, Report{Term: term + 1, Voice: Proven}
	for name, c := range map[string]struct {
		// heard has the reports of voters 1 to 4, in order.
		heard [4][]Report
		want  bool
	}{
		"a proven majority":                {[4][]Report{{proven}, {proven}, {proven}}, true},
		"four of five":                     {[4][]Report{{proven}, {proven}, {unproven}}, false},
		"all five":                         {[4][]Report{{proven}, {unproven}, {unproven}, {unproven}}, true},
		"all five, one past the leader":    {[4][]Report{{proven}, {unproven}, {unproven}, {later}}, false},
		"all five, and perhaps a sixth":    {[4][]Report{{changing}, {unproven}, {unproven}, {unproven}}, false},
		"a proven majority, with a change": {[4][]Report{{changing}, {proven}, {proven}}, true},
		"one was proven in this term":      {[4][]Report{{proven}, {proven}, {earlier, proven}}, true},
		"one was proven in a later term":   {[4][]Report{{proven}, {proven}, {earlier, later}}, false},
	} {
		recovery := Recovery{}
		for i, reports := range c.heard {
			for _, report := range reports {
				recovery.Hear(uint64(i+1), report)
			}
		}
		if got := recovery.Confirms(self, leader, term, numbered(5)); got != c.want {
			t.Errorf("%s: confirmed is %v", name, got)
		}
	}
}
