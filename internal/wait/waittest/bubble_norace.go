//go:build !race

package waittest

import (
	"testing"
	"testing/synctest"
)

// Bubble is synctest.Test, except under the race detector.
func Bubble(t *testing.T, test func(*testing.T)) { synctest.Test(t, test) }
