package rollcall

// A recovery goes on from one disk and drops the others, so that disk must have every write of theirs.
// Being longer does not show it: a leader that was rolled back with its memory goes on in the same epoch.

import (
	"errors"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Kinship is what one disk's storage file shows of another disk. Peers exchange these words.
type Kinship string

const (
	// Unrefuted leaves the ranking to the two histories.
	Unrefuted Kinship = "Unrefuted"
	// Forked means that the file has other entries where the other disk has a write.
	Forked Kinship = "Forked"
	// Forgotten means that the file has dropped the digests to compare the other disk by.
	Forgotten Kinship = "Forgotten"
)

// KinshipOf compares a disk, which has this file and history, with another, whose file is at a milestone.
// The milestone is zero if that file could not be read. After an error, the kinship is Forgotten.
func KinshipOf(file backend.Reader, own, theirs epoch.History, milestone state.Milestone) (Kinship, error) {
	own, err := state.DigestedFor(file, own, theirs)
	if err != nil {
		return Forgotten, err
	}
	switch {
	case epoch.Compare(own, theirs) == epoch.Forked:
		return Forked, nil
	case DigestsMeet(own, theirs):
		return Unrefuted, nil
	case milestone.Index == 0:
		return Forgotten, nil
	case !own.At(milestone.RevisedAt).Is(theirs.At(milestone.RevisedAt)):
		return Unrefuted, nil // a later leader may have overruled that entry, which the histories show
	}
	// The digest at the other disk's end is gone. That of its last revision is kept until a compaction.
	lacks, lacksErr := milestone.LackedBy(file)
	kept, keptErr := state.DigestAt(file, milestone.RevisedAt)
	err = errors.Join(lacksErr, keptErr)
	compacted := milestone.RevisedAt != 0 && len(kept.Sums) == 0 && milestone.CompactedIn(file)
	// The milestone says nothing of writes that are only in the other disk's log.
	uncheckedLog := theirs.Last > milestone.Index && own.At(theirs.Last).Is(theirs.Newest())
	switch {
	case err != nil:
		return Forgotten, err
	case lacks:
		return Forked, nil
	case compacted, uncheckedLog:
		return Forgotten, nil
	}
	return Unrefuted, nil
}

// DigestsMeet reports whether the longer history has the digest at which the shorter ends, or that has none.
func DigestsMeet(longer, shorter epoch.History) bool {
	index, _ := shorter.Digests.Last()
	_, known := longer.Digests.At(index)
	return known || index == 0
}

// A Disk is what a recovery knows of one.
type Disk struct {
	Cluster uint64
	History epoch.History
}

// A Rank says whether the disk that a recovery goes on from can stand for another.
// For any but Covered, only an operator can give the other up.
type Rank int

const (
	// Covered means that it has every write of the other.
	Covered Rank = iota + 1
	// Unproven means that it is the longer, but remembers too little to show that it went on from the other.
	Unproven
	// Lacking means that the other has entries which may have been committed, and which it lacks.
	Lacking
	// Parted means that a rollback has given each of them writes of its own.
	Parted
	// OtherCluster means that they cannot be ranked at all: terms and indexes say nothing across clusters.
	OtherCluster
)

// RankOf is the one ranking of disks. The kinship is what the best disk's file has shown of the other.
func RankOf(best, other Disk, kinship Kinship) Rank {
	if best.Cluster != other.Cluster {
		return OtherCluster
	}
	relation := epoch.Compare(best.History, other.History)
	switch {
	case relation == epoch.Forked, kinship == Forked:
		return Parted
	case relation == epoch.Ahead, relation == epoch.Contending:
		return Lacking
	case relation == epoch.Unknown && other.History.Newest().Term >= best.History.At(best.History.Committed).Term:
		return Lacking
	case relation == epoch.Unknown, kinship == Forgotten:
		return Unproven
	}
	return Covered
}
