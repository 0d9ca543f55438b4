package follow

import (
	"slices"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestACrowdOfSearchesIsNotSentOnToEveryDownstream(t *testing.T) {
	const span, searchGap, unfedEvery = time.Minute, 2 * time.Millisecond, 4
	below := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	var d directions
	asked, unguided := 0, 0
	start := time.Now()
	for i := range int(span / searchGap) {
		unfed := i%unfedEvery == 0
		given := d.ration(start.Add(time.Duration(i)*searchGap), below, unfed)
		asked += len(given)
		if unfed && len(given) == 0 {
			unguided++
		}
	}
	if each, most := asked/len(below), int((span+2*directionsAhead)/directionGap); each > most {
		t.Errorf("each downstream was asked %d times, want at most %d", each, most)
	}
	storetest.Equal(t, "searches of replicas with no feed that were sent nowhere", unguided, 0)
	if given := d.ration(start.Add(span+2*directionsAhead), below, false); !slices.Equal(given, below) {
		t.Errorf("after the crowd has gone, a search is sent to %v", given)
	}
}
