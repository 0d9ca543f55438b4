package within

// A Bug is a wrong version of a rule. The search must find a run in which it breaks a check.
type Bug uint8

// The planted bugs.
const (
	NoBug Bug = iota

	// Rule 1.
	TheCounterIsNotRead
	AnyMajoritySuffices
	FourOfFiveSuffice
	AnEmptyDiskCountsAsPresent
	AnUnprovenFollowerCounts

	// Rule 2.
	NoDigests
	OnlyCommittedPrefixesAreCompared
	UncommittedEndsAreCompared
	ALeaderKeepsALowerCommit
	ADeposedLeaderIsCompared
	AReplacedVoterLeavesUntested

	// Rule 3.
	MarksAreNotSynced
	MarksAreNotPassedOn

	// Rule 4.
	TheYoungerHistoryGivesWay
	AReplicaGivesWayToALeader
	AChoiceCoversLaterForks
	AChoiceOpensNoEpoch
	NobodyGivesWayToAChoice
)
