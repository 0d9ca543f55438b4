//go:build faults

package scenarios

import "testing"

// A read replica that starts empty during a stop gets the marks but no file. So it changes to the restored cluster
// without setting its disk aside.
//
// Promises: fork-6, fork-11.
func TestAnEmptyReadReplicaBringsNoMarksIntoAnotherCluster(t *testing.T) {
	r := rollBackUnderAReader(t, 0, 0)
	r.put(r.voter, "saved", "after the rollback")
	backup := r.saveBackup(r.voter)
	r.run(r.reader)
	r.awaitPage(r.voter, "/readyz", lossShown)
	empty, err := r.AddReadReplica()
	r.must(err)
	r.awaitPage(empty, "/readyz", lossShown)

	r.restoreAll(backup, r.voter)
	r.expect("saved", "after the rollback", empty, r.reader)
	r.allServe(r.voter, empty, r.reader)
}
