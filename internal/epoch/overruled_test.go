package epoch

import "testing"

func TestARevivedEndOfALogHidesNoLoss(t *testing.T) {
	shared := Epoch{First: 2, Term: 2, ID: 1, Opened: 10}
	original := History{Epochs: []Epoch{shared, {First: 8, Term: 3, ID: 2, Opened: 20}}, Committed: 30, Last: 30}
	reverted := History{Epochs: []Epoch{shared, {First: 10, Term: 3, ID: 3, Opened: 30}}, Committed: 12, Last: 12}
	if got := OverruledIn(reverted, original); got != shared.First {
		t.Errorf("the reverted side has lost entries after the epoch at %d, want %d", got, shared.First)
	}
	if got := OverruledIn(original, original); got != 0 {
		t.Errorf("a history shows itself a loss at %d", got)
	}
	reverted.Epochs[1].Opened = 15
	if got := OverruledIn(reverted, original); got != 0 {
		t.Errorf("the side with the earlier leader has lost entries at %d", got)
	}
}

func TestAForkFromBeforeEpochsHadIDsShowsALoss(t *testing.T) {
	upgraded := Digests{Sums: make([]Digest, 1)}
	ledFrom := func(first, term uint64, digests Digests) History {
		return History{Epochs: []Epoch{{First: 2, Term: 2}, {First: first, Term: term}}, Committed: 30, Last: 30, Digests: digests}
	}
	for name, c := range map[string]struct {
		other History
		want  uint64
	}{
		"the other went on further":     {ledFrom(20, 4, upgraded), 2},
		"both left the epoch together":  {ledFrom(10, 4, upgraded), 2},
		"the other cut the epoch short": {ledFrom(5, 4, upgraded), 0},
		"the other has yet to upgrade":  {ledFrom(20, 4, Digests{}), 0},
	} {
		if got := OverruledIn(ledFrom(10, 3, upgraded), c.other); got != c.want {
			t.Errorf("%s: a loss after the epoch at %d, want %d", name, got, c.want)
		}
	}
}
