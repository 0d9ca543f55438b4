package scenarios

import (
	"fmt"
	"maps"
	"regexp"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

var followed = regexp.MustCompile(`following an upstream" url=(\S+) depth=\d+ needsFile=(\w+)`)

// Two voters are in the east and one is in the west. The north and the south have only read replicas.
func TestTheLogEntersEachZoneOnceAtMost(t *testing.T) {
	zones := []string{"east", "east", "west", "north", "south", "east", "west", "north", "south", "east", "west", "north", "south", "north"}
	s := layOut(t, cluster.Options{Size: 3, NodeFlags: func(i int) []string { return []string{"--zone=" + zones[i]} }})
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.lead(s.Node(0))
	for range zones[3:] {
		_, err := s.AddReadReplica()
		s.must(err)
	}
	zoneAt := map[string]string{}
	for _, n := range s.Nodes() {
		zoneAt[n.PeerURL] = zones[n.Index]
	}
	crossings := func(want map[string]int) (inlets map[string]*node) {
		t.Helper()
		s.eventually("the tree follows the zones", func() error {
			got := map[string]int{}
			inlets = map[string]*node{}
			for _, n := range s.Nodes()[3:] {
				if !n.Running() {
					continue
				}
				feeds := followed.FindAllStringSubmatch(n.Log(), -1)
				if len(feeds) == 0 || s.metric(n, "swapline_tree_depth") == 0 {
					return fmt.Errorf("%s has no upstream", n.Name)
				}
				if zone := zones[n.Index]; zoneAt[feeds[len(feeds)-1][1]] != zone {
					got[zone], inlets[zone] = got[zone]+1, n
				}
			}
			if !maps.Equal(got, want) {
				return fmt.Errorf("the log enters %v, want %v", got, want)
			}
			return nil
		})
		return inlets
	}
	inlets := crossings(map[string]int{"north": 1, "south": 1})
	s.awaitMetric(inlets["north"], "swapline_upstream_in_other_zone", 1)

	// A wiped replica takes its file from its own zone.
	wiped := inlets["south"]
	s.must(wiped.Wipe())
	crossings(map[string]int{"north": 1, "south": 1})
	before := len(followed.FindAllString(wiped.Log(), -1))
	s.run(wiped)
	s.awaitMetric(wiped, installs, 1)
	if feed := followed.FindAllStringSubmatch(wiped.Log(), -1)[before]; zoneAt[feed[1]] != "south" || feed[2] != "true" {
		t.Errorf("it began with %q", feed[0])
	}

	// The west loses its follower, since a leader is spared, and the north its inlet.
	inlets["north"].Kill()
	s.lead(s.Node(2))
	crossings(map[string]int{"north": 1, "south": 1, "west": 1})
	s.put(s.Node(0), "saved", "yes")
	s.expect("saved", "yes", s.Others(inlets["north"])...)
}
