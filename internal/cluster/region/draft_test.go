package region

import (
	"fmt"
	"strings"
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

// Promises: region-2.
func TestPromotionHearsAReplicaOnlyByItsOwnDisk(t *testing.T) {
	next := state.Regions{Primary: state.Region{Name: "west", Replicas: membersOf("xyz")}, Takeovers: []state.Takeover{{Cluster: 1}}}
	on := func(name string, disk int) reply {
		return reply{card: card{Name: name, Region: "west", Cluster: 1, Applied: 8, OwnerURLs: next.Primary.Replicas[disk].PeerURLs}}
	}
	for want, z := range map[string]reply{
		"<nil>":                  on("z", 2),
		"another replica's disk": on("z", 0),
		"an empty directory":     {card: card{Name: "z", Region: "west", Empty: true}},
	} {
		replies := []reply{on("x", 0), on("y", 1), z}
		if _, _, err := (draft{next, replies, nil}).order(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		if _, _, err := (draft{next, replies, []string{"z"}}).order(); err != nil {
			t.Errorf("%s is given up: %v", want, err)
		}
	}
}
