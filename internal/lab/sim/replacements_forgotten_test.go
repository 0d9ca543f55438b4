//go:build !race

package sim

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/torture"
)

// A member lists only eight earlier holders of its place, and the second is the first to drop out.
//
// Promises: replace-4.
func TestAReplacedVoterThatNoMemberRemembersKeepsItsDisk(t *testing.T) {
	playStory(t, 0, func(o operator) {
		o.install(torture.Load{})
		at, holder := o.machines[0], o.machines[2]
		passOn := func() {
			heir := o.startHeir("", 0)
			o.crash(holder)
			o.replace(at, holder, heir)
			holder = heir
		}
		passOn()
		forgotten, saved := holder, o.write(holder)
		for range 8 {
			passOn()
		}
		o.start(forgotten)
		o.awaitReadReplica(forgotten, o.write(at))
		o.requireKept(forgotten, saved)
	})
}
