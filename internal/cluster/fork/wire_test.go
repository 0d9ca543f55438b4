package fork

import (
	"errors"
	"reflect"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

func TestASideArrivesWhole(t *testing.T) {
	sent := side{
		Name: "a", Member: 1, Since: 2, Searched: true, Working: true, Fellows: []uint64{5}, Loss: datadir.Loss{Shown: 8, Accepted: 7, Past: 9}, Rivals: []string{"r"},
		History: epoch.History{Committed: 8, Last: 9, Epochs: []epoch.Epoch{{First: 1, Term: 2, ID: 3, Opened: 4}}},
		Members: []state.Member{{ID: 1, Name: "a", PeerURLs: []string{"p"}}, {ID: 5, Learner: true}},
		Former:  state.Former{Since: 3, Through: 7, IDs: []uint64{6}},
	}
	for field, value := range reflect.ValueOf(sent).Fields() {
		if value.IsZero() {
			t.Errorf("the sample has no %s", field.Name)
		}
	}
	var got side
	body, err := sent.encode()
	if err = errors.Join(err, got.decode(body)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("sent %+v, and got %+v, %v", sent, got, err)
	}
	if got.decode(nil) == nil {
		t.Error("an empty message passed for a side")
	}
}
