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
