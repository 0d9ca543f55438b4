package rollcall

import (
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/state"
)

// Promises: restore-3.
func TestEachDirectoryStandsForOneReplica(t *testing.T) {
	member := func(id uint64, name, host string) state.Member {
		return state.Member{ID: id, Name: name, PeerURLs: []string{"http://" + host + ":2380"}}
	}
	a, b := member(1, "a", "a"), member(2, "b", "b")
	disk := func(of state.Member, name, host string) Answer {
		return Answer{Place: member(0, name, host), Owner: of, Shows: Heard, Accepted: true}
	}
	empty := func(name, host string, accepted bool) Answer {
		return Answer{Place: member(0, name, host), Shows: Empty, Accepted: accepted}
	}
	for name, row := range map[string]struct {
		answers []Answer
		a, b    Standing
	}{
		"both are in their places":       {[]Answer{disk(a, "a", "a"), disk(b, "b", "b")}, Heard, Heard},
		"a new name and address":         {[]Answer{disk(a, "x", "x")}, Heard, Silent},
		"the other's address":            {[]Answer{disk(a, "a", "b")}, Heard, Silent},
		"the other's name":               {[]Answer{disk(a, "b", "b")}, Heard, Displaced},
		"exchanged for an accepted one":  {[]Answer{disk(a, "b", "b"), empty("a", "a", true)}, Heard, Replaced},
		"exchanged for an unmounted one": {[]Answer{disk(a, "b", "b"), empty("a", "a", false)}, Heard, Displaced},
		"a copy was accepted":            {[]Answer{disk(a, "a", "a"), disk(a, "b", "b")}, Heard, Replaced},
		"an earlier disk of that name":   {[]Answer{disk(member(3, "a", "a"), "a", "a")}, Replaced, Silent},
		"a removed member had its URL":   {[]Answer{disk(member(3, "x", "a"), "x", "a")}, Displaced, Silent},
		"a replacement with a new name":  {[]Answer{empty("x", "a", true), empty("b", "b", false)}, Replaced, Empty},
		"one replacement for two":        {[]Answer{empty("a", "b", true)}, Replaced, Silent},
	} {
		if got, want := Take([]state.Member{a, b}, row.answers), []Standing{row.a, row.b}; !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}
