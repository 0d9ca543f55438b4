package datadir

import (
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/raftlog"
)

// Its last term may have been followed by nobody, so it does not outrank a longer log of the term before.
func TestDiskThatTheThirdReleaseAcceptedKeepsItsUncommittedEnd(t *testing.T) {
	disk := Disk(t.TempDir())
	outline := raftlog.Outline{Committed: raftlog.Position{Index: 5, Term: 2}, Ends: []raftlog.Position{{Index: 6, Term: 2}, {Index: 7, Term: 4}}}
	if err := disk.SaveIdentity(Identity{Outline: &outline}); err != nil {
		t.Fatal(err)
	}
	id, err := disk.Identity()
	longer := epoch.History{Epochs: []epoch.Epoch{{First: 3, Term: 2}}, Committed: 5, Last: 8}
	if is := epoch.Compare(id.Accepted, longer); err != nil || is != epoch.Contending {
		t.Errorf("the longer log is %v (%v)", is, err)
	}
}
