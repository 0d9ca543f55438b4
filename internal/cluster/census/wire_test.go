package census

import (
	"reflect"
	"testing"
)

func TestACardArrivesWhole(t *testing.T) {
	sent := Card{
		ID: 1, Name: "n", Zone: "z", PeerURLs: []string{"p", "q"}, ClientURLs: []string{"c"},
		ReadReplica: true, Prefixes: []string{"/a", "\xff\x00"}, Fit: true, Watches: 7, Started: 8,
		Starting: true, Stopping: true, Reserved: true, Region: "east",
	}
	for field, value := range reflect.ValueOf(sent).Fields() {
		if value.IsZero() {
			t.Errorf("the sample has no %s", field.Name)
		}
	}
	got, err := Decode(Encode([]Card{sent, {Name: "not UTF-8: \xff"}}))
	if want := []Card{sent, {Name: "not UTF-8: \uFFFD"}}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}
