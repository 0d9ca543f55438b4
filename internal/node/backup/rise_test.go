package backup

import (
	"testing"

	"github.com/swapline/swapline/internal/compat"
)

func TestARestoreOfOlderDataWithNoHoldSaysThatTheVersionRises(t *testing.T) {
	for name, rises := range map[string]bool{"swapline-3": true, "etcd-3.7.4": false} {
		var noted bool
		opts := Options{NoteRise: func(compat.Version) { noted = true }}
		_, err := Restore(t.Context(), saved(t, sample(t, name)), t.TempDir(), opts)
		if err != nil || noted != rises {
			t.Errorf("%s gave %v, and a note: %v", name, err, noted)
		}
	}
}
