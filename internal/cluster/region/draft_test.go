package region

import (
	"testing"

	"github.com/swapline/swapline/internal/state"
)

// Promises: region-2.
func TestFounderMayHaveSetAsideABetterDiskThanItsNewOne(t *testing.T) {
	next := state.Regions{Primary: state.Region{Name: "west", Replicas: membersOf("xyz")}, Takeovers: []state.Takeover{{Cluster: 1}}}
	founder := func(name string, applied, setAside uint64) reply {
		return reply{card: card{Name: name, Region: "west", Cluster: 1, Applied: applied, SetAside: setAside}}
	}
	for _, row := range []struct {
		setAside uint64
		giveUp   []string
		refused  bool
	}{
		{8, nil, false},
		{9, nil, true},
		{9, []string{"x"}, false},
		{8, []string{"y"}, true},
	} {
		_, _, err := draft{next, []reply{founder("x", 5, row.setAside), founder("y", 8, 0), founder("z", 6, 0)}, row.giveUp}.order()
		if (err != nil) != row.refused {
			t.Errorf("%+v: got %v", row, err)
		}
	}
}
