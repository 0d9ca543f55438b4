package within

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/forkmodel/search/searchtest"
)

var (
	anyRevert      = []Revert{CounterStays, CounterIsLost, CounterIsReverted}
	unseenReverts  = []Revert{CounterIsLost, CounterIsReverted}
	withReboot     = []Revert{CounterIsLost}
	withMemory     = []Revert{CounterIsReverted}
	withinTheModel = []Revert{CounterStays, CounterIsLost}
)

func voters(n int, reverts []Revert, budget Budget) Scenario {
	return Scenario{Replicas: n, Voters: n, Reverts: reverts, Budget: budget}
}

func (s Scenario) withSpares(n int) Scenario {
	s.Replicas += n
	return s
}

func (s Scenario) withReplacements() Scenario {
	s.Replacements = true
	return s.withSpares(1)
}

func (s Scenario) withReadReplica() Scenario {
	s.Replicas++
	s.ReadReplica = true
	return s
}

var full = map[string]Scenario{
	"three":  voters(3, unseenReverts, Budget{Elections: 2, Writes: 1, Choices: 1, Reverts: 2}),
	"crash":  voters(3, anyRevert, Budget{Elections: 2, Writes: 1, Choices: 1, Restarts: 2, Reverts: 1}),
	"empty":  voters(3, withinTheModel, Budget{Elections: 2, Writes: 1, Restarts: 1, Reverts: 2}),
	"five":   voters(5, withReboot, Budget{Elections: 2, Reverts: 3}),
	"reader": voters(3, unseenReverts, Budget{Elections: 1, Writes: 1, Choices: 1, Reverts: 2}).withReadReplica(),
	"all":    voters(3, withReboot, Budget{Elections: 1, Writes: 1, Choices: 1, Reverts: 3}).withReadReplica(),
	"grow": voters(1, anyRevert,
		Budget{Elections: 1, Writes: 1, Changes: 2, Choices: 1, Restarts: 1, Reverts: 1}).withSpares(2),
	"replace": voters(3, withReboot, Budget{Elections: 1, Changes: 2, Reverts: 2}).withSpares(1),
	"spare":   voters(3, anyRevert, Budget{Elections: 1, Writes: 1, Changes: 2, Reverts: 1}).withReplacements(),
	"witness": voters(3, withMemory, Budget{Writes: 1, Changes: 2, Choices: 1, Reverts: 1}).withReplacements(),
	"change":  voters(3, unseenReverts, Budget{Elections: 1, Changes: 1, Choices: 1, Reverts: 2}).withSpares(1),
	"twice": voters(1, unseenReverts,
		Budget{Elections: 1, Writes: 3, Choices: 2, Reverts: 2}).withSpares(1).withReadReplica(),
}

// Each planted bug shows in one of these, and all checks hold there without it.
var quick = map[string]Scenario{
	"elections": voters(3, withReboot, Budget{Elections: 2, Writes: 1, Reverts: 1}),
	"reboot":    voters(3, withinTheModel, Budget{Elections: 1, Writes: 1, Restarts: 1, Reverts: 2}),
	"memory":    voters(3, withMemory, Budget{Elections: 1, Writes: 1, Choices: 1, Restarts: 1, Reverts: 1}),
	"five":      voters(5, withReboot, Budget{Elections: 1, Writes: 1, Reverts: 2}),
	"reader":    voters(3, withMemory, Budget{Writes: 2, Reverts: 1}).withReadReplica(),
	"grow":      voters(1, withMemory, Budget{Writes: 1, Changes: 2, Reverts: 1}).withSpares(2),
	"spare":     voters(3, withMemory, Budget{Writes: 1, Changes: 1, Reverts: 1}).withReplacements(),
	"twice":     voters(1, withMemory, Budget{Writes: 3, Choices: 2, Reverts: 2}).withReadReplica(),
}

func TestRulesOneToFourHoldInEveryRun(t *testing.T) {
	for name, scenario := range searchtest.Scenarios(quick, full) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			searchtest.ExpectAllChecksHold(t, Explore(scenario, NoBug))
		})
	}
}

func TestEachPlantedBugBreaksACheck(t *testing.T) {
	for name, c := range map[string]struct {
		bug             Bug
		scenario, check string
	}{
		"the counter is not read":              {TheCounterIsNotRead, "reboot", checkPrevented},
		"any majority suffices":                {AnyMajoritySuffices, "elections", checkPrevented},
		"four of five suffice":                 {FourOfFiveSuffice, "five", checkPrevented},
		"an empty disk counts as present":      {AnEmptyDiskCountsAsPresent, "reboot", checkPrevented},
		"an unproven follower counts":          {AnUnprovenFollowerCounts, "elections", checkPrevented},
		"no digests":                           {NoDigests, "twice", checkKept},
		"only committed prefixes are compared": {OnlyCommittedPrefixesAreCompared, "reader", checkKept},
		"uncommitted ends are compared":        {UncommittedEndsAreCompared, "elections", checkQuiet},
		"a leader keeps a lower commit":        {ALeaderKeepsALowerCommit, "memory", checkInReach},
		"a deposed leader is compared":         {ADeposedLeaderIsCompared, "elections", checkQuiet},
		"a replaced voter leaves untested":     {AReplacedVoterLeavesUntested, "spare", checkKept},
		"marks are not synced":                 {MarksAreNotSynced, "memory", checkSpread},
		"marks are not passed on":              {MarksAreNotPassedOn, "reader", checkSpread},
		"the younger history gives way":        {TheYoungerHistoryGivesWay, "grow", checkKept},
		"a replica gives way to a leader":      {AReplicaGivesWayToALeader, "memory", checkKept},
		"a choice covers later forks":          {AChoiceCoversLaterForks, "twice", checkEnds},
		"a choice opens no epoch":              {AChoiceOpensNoEpoch, "twice", checkKept},
		"nobody gives way to a choice":         {NobodyGivesWayToAChoice, "memory", checkEnds},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			searchtest.ExpectBroken(t, Explore(quick[c.scenario], c.bug), c.check)
		})
	}
}
