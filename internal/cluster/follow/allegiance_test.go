package follow

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/state"
)

// occupant is who answers at a voter's address. The zero occupant is silent.
type occupant struct {
	Cluster uint64
	Name    string
}

func lineageOf(cluster uint64, replaces ...uint64) state.Lineage {
	lineage := state.Lineage{Name: epoch.Name{Cluster: cluster}, Recorded: true}
	for _, earlier := range replaces {
		lineage.Replaces = append(lineage.Replaces, epoch.Name{Cluster: earlier})
	}
	return lineage
}

func (o occupant) url(t *testing.T) string {
	if o.Cluster == 0 {
		return silentVoter(t)
	}
	network := networkOf(t, o.Cluster)
	network.HandleCall(peer.CallNodeStatus, func(context.Context, peer.Identity, []byte) ([]byte, error) {
		return json.Marshal(namesake{Name: o.Name, Cluster: o.Cluster, Lineage: lineageOf(o.Cluster, 1)})
	})
	listener, err := network.Listen("http://127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = network.Serve(t.Context(), listener) }()
	return "http://" + listener.Addr().String()
}

func TestOnlyMostVotersProveThatTheClusterWasFoundedAgain(t *testing.T) {
	const own, other, third = 1, 2, 3
	for name, c := range map[string]struct {
		occupants []occupant
		want      uint64
	}{
		"one address was reused":            {[]occupant{{own, "a"}, {own, "b"}, {other, "c"}}, 0},
		"and the other voters are silent":   {[]occupant{{}, {}, {other, "c"}}, 0},
		"half of the addresses":             {[]occupant{{}, {other, "b"}}, 0},
		"two stores took an address each":   {[]occupant{{}, {third, "b"}, {other, "c"}}, 0},
		"a store with other names took all": {[]occupant{{other, "x"}, {other, "y"}, {other, "z"}}, 0},
		"one old voter was left on":         {[]occupant{{own, "a"}, {other, "b"}, {other, "c"}}, other},
		"the only voter was restored":       {[]occupant{{other, "a"}}, other},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var voters []state.Member
			for i, o := range c.occupants {
				voters = append(voters, state.Member{Name: "abc"[i : i+1], PeerURLs: []string{o.url(t)}})
			}
			reader := allegiance{cluster: own, lineage: lineageOf(own)}
			if got := successor(t.Context(), networkOf(t, own), reader, voters); got != c.want {
				t.Errorf("the successor is %d, want %d", got, c.want)
			}
		})
	}
}

func TestABlankReplicaGoesByMostOfItsSeeds(t *testing.T) {
	const own, other = 1, 2
	down, alsoDown := silentVoter(t), silentVoter(t)
	voter := answering(t, own, func(url string) answer { return answer{Beside: []string{url, down, alsoDown}} })
	stranger := answering(t, other, func(url string) answer { return answer{Beside: []string{url}} })
	for want, seeds := range map[uint64][]string{own: {stranger, voter, down}, 0: {stranger, down, alsoDown}, other: {stranger}} {
		if got, err := clusterOfSeeds(t.Context(), &search{network: networkOf(t, 0)}, seeds, 0); got != want {
			t.Errorf("it chose cluster %d, want %d: %v", got, want, err)
		}
	}
}

func TestAReadReplicaKeepsToItsStore(t *testing.T) {
	const own, other = 5, 6
	seed := answering(t, 1, func(url string) answer { return answer{Store: own, Beside: []string{url}} })
	for store, want := range map[state.StoreID]uint64{0: 1, own: 1, other: 0} {
		if got, err := clusterOfSeeds(t.Context(), &search{network: networkOf(t, 0)}, []string{seed}, store); got != want {
			t.Errorf("with store %v it chose cluster %d, want %d: %v", store, got, want, err)
		}
	}
	for name, c := range map[string]struct {
		store               state.StoreID
		drawn, pinned, want bool
	}{
		"its own store":                    {own, false, true, true},
		"another store":                    {other, false, false, false},
		"a backup that names none":         {other, true, false, true},
		"the same, against its --store-id": {other, true, true, false},
	} {
		restored := namesake{Cluster: 2, Store: c.store, Lineage: lineageOf(2, 1)}
		restored.Founding = &datadir.Founding{NewStore: c.drawn}
		if got := restored.hasReplaced(allegiance{1, lineageOf(1), own, c.pinned}); got != c.want {
			t.Errorf("a restore of %s is followed: %v", name, got)
		}
	}
}

// Promises: member-8.
func TestAReadReplicaGivesItsFileUpOnlyForAClusterThatListsItsOwn(t *testing.T) {
	withFile, blank := allegiance{cluster: 2, lineage: lineageOf(2, 1)}, allegiance{cluster: 2}
	for name, c := range map[string]struct {
		own   allegiance
		other state.Lineage
		want  bool
	}{
		"a restore of its cluster":           {withFile, lineageOf(3, 1, 2), true},
		"another restore of the one before":  {withFile, lineageOf(3, 1), false},
		"a voter that has no file yet":       {withFile, state.Lineage{}, false},
		"another restore, with no file here": {blank, lineageOf(3, 1), true},
		"an empty store, with no file here":  {blank, lineageOf(3), false},
	} {
		if got := (namesake{Cluster: 3, Lineage: c.other}).hasReplaced(c.own); got != c.want {
			t.Errorf("%s is followed: %v", name, got)
		}
	}
}

func TestSeedsThatHaveNoClusterYetAreNotCalledOutdated(t *testing.T) {
	starting := answering(t, 0, func(string) answer { return answer{} })
	for _, store := range []state.StoreID{0, 5} {
		_, err := clusterOfSeeds(t.Context(), &search{network: networkOf(t, 0)}, []string{starting, silentVoter(t)}, store)
		if err == nil || !strings.Contains(err.Error(), "as while new voters start") {
			t.Errorf("with store %v, the reason is %v", store, err)
		}
	}
}
