package raftnode

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/store/storetest"
)

func TestANewBallotGoesOutBeforeAnythingIsDoneAboutIt(t *testing.T) {
	r := newRig(t)
	r.drive(func() { r.reporter.sentAt = time.Now().Add(time.Hour) }) // so that no other report is due
	own := StateHash{Audit: Audit{Index: 7, Hash: 'a'}}
	r.StateHashes(own)
	r.drive(func() { storetest.Equal(t, "the ballot in the last report", r.reporter.sent.Ballot, own) })
}
