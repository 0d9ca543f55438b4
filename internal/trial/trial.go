// Package trial selects a rival design, so that both can be measured.
package trial

import "os"

// The rivals, chosen by the TRIAL environment variable.
var (
	// SerialRounds keeps one read round in flight on each replica.
	SerialRounds = os.Getenv("TRIAL") == "serial-rounds"
	// RaftReads has each follower use raft's own ReadIndex, which the leader does not merge.
	RaftReads = os.Getenv("TRIAL") == "raft-reads"
	// LeaderDonor fetches files from the leader.
	LeaderDonor = os.Getenv("TRIAL") == "leader-donor"
	// ApplyAfterSync applies only entries that this replica has synced.
	ApplyAfterSync = os.Getenv("TRIAL") == "apply-after-sync"
)
