package fork

import (
	"errors"
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// The snapshot had the entries 8 and 9, which the original history overruled.
func TestALoneMemberShowsALossBehindARevivedEndOfALog(t *testing.T) {
	shared := epoch.Epoch{First: 2, Term: 2, ID: 1, Opened: 10}
	original := epoch.History{Epochs: []epoch.Epoch{shared, {First: 8, Term: 3, ID: 2, Opened: 20}}, Committed: 30, Last: 30}
	reverted := epoch.History{Epochs: []epoch.Epoch{shared, {First: 10, Term: 3, ID: 3, Opened: 30}}, Committed: 12, Last: 12}
	var fault error
	if (side{History: reverted, Working: true}).lostIn(side{History: original}) == 0 {
		fault = errors.New("the reverted majority goes on")
	}
	knownbug.Fails(t, fault)
}
