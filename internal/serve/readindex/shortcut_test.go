package readindex

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestShortcutsAreSpacedAndRestAfterAFailure(t *testing.T) {
	var s shortcut
	now := time.Now()
	storetest.Equal(t, "the first", s.take(now), true)
	storetest.Equal(t, "within the gap", s.take(now.Add(shortcutGap/2)), false)
	storetest.Equal(t, "after the gap", s.take(now.Add(shortcutGap)), true)
	s.rest(now)
	storetest.Equal(t, "during the rest", s.take(now.Add(shortcutRest/2)), false)
	storetest.Equal(t, "after the rest", s.take(now.Add(shortcutRest)), true)
}
