package region

import (
	"reflect"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

// full fails if a field is left zero, so that a new one cannot be left off the wire.
func full[T any](t *testing.T, value T) T {
	t.Helper()
	for field, v := range reflect.ValueOf(value).Fields() {
		if v.IsZero() {
			t.Errorf("the sample %T has no %s", value, field.Name)
		}
	}
	return value
}

func requireRoundTrip[T any](t *testing.T, sent T, encode func(T) ([]byte, error), decode func([]byte) (T, error)) {
	t.Helper()
	body, err := encode(full(t, sent))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := decode(body); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("sent %+v, and got %+v, %v", sent, got, err)
	}
	if _, err := decode(body[:len(body)-1]); err == nil {
		t.Errorf("a %T that is cut short is taken", sent)
	}
}

func TestMessagesArriveWhole(t *testing.T) {
	regions := full(t, state.Regions{
		Serial: 1, Primary: state.Region{Name: "west", Replicas: membersOf("xy")}, Standby: state.Region{Name: "east", Replicas: membersOf("a")}, Switching: true,
		Takeovers: []state.Takeover{
			full(t, state.Takeover{Cluster: 2, Region: "west", At: 3, Kept: 10, PeerURLs: []string{"t"}}),
		},
	})
	requireRoundTrip(t, card{
		Name: "x", Region: "west", PeerURLs: []string{"p", "q"}, Store: 4, Cluster: 5, ReadReplica: true, Promoting: true, Working: true, ReachesStandby: true, Silence: 6,
		Regions: regions, Members: []state.Member{{ID: 7, Name: "y", PeerURLs: []string{"r"}, ClientURLs: []string{"s"}, Learner: true}}, Applied: 8, Revision: 9, Empty: true, SetAside: 11, Inherited: []byte{12},
		OwnerURLs: []string{"o"}, History: []byte{13}, Milestone: []byte{14}, Kinship: "forked",
		Lineage: state.Lineage{Name: epoch.Name{Cluster: 5, ID: 15}, Replaces: []epoch.Name{{Cluster: 2}}},
	}, encodeCard, decodeCard)
	requireRoundTrip(t, seed.Promotion{Regions: regions, Founders: map[string][]string{"x": {"p", "q"}, "y": {"r"}}, Vetted: true}, encodePromotion, decodePromotion)
}
