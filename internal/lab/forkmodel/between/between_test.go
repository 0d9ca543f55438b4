package between

import (
	"testing"

	"github.com/swapline/swapline/internal/lab/forkmodel/search/searchtest"
)

var (
	small = Budget{Writes: 1, Foundings: 2, Reverts: 2, Resumes: 1}
	quick = map[string]Scenario{
		"two restores and two reverts": {Budget: small},
		"three restores":               {Budget: Budget{Writes: 1, Foundings: 3, Reverts: 1}},
		"older releases":               {Budget: small, OlderReleases: true},
		"forgotten epochs":             {Budget: small, OlderReleases: true, Forgetful: true},
	}
	large = Budget{Writes: 2, Foundings: 3, Reverts: 2, Resumes: 2}
	full  = map[string]Scenario{
		"large":                   {Budget: large},
		"large, older releases":   {Budget: large, OlderReleases: true},
		"large, forgotten epochs": {Budget: large, OlderReleases: true, Forgetful: true},
	}
)

func TestRuleFiveHoldsInEveryRun(t *testing.T) {
	for name, scenario := range searchtest.Scenarios(quick, full) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			searchtest.ExpectAllChecksHold(t, Explore(scenario, ""))
		})
	}
}

func TestEachPlantedBugBreaksACheck(t *testing.T) {
	const plain, older = "two restores and two reverts", "older releases"
	for _, c := range []struct {
		bug             Bug
		scenario, check string
	}{
		{AnyRestoreIsFollowed, plain, checkKept},
		{TheLaterFoundingWins, plain, checkKept},
		{NobodyIsStopped, plain, checkStops},
		{ListsAreNotInherited, plain, checkNoReason},
		{ReadReplicasAreNotListed, plain, checkNoReason},
		{AResumeListsNothing, plain, checkNoReason},
		{AResumeKeepsTheName, plain, checkKept},
		{AResumeDropsTheOldName, plain, checkNoReason},
		{NoListIsAnEmptyList, older, checkNoReason},
		{NoListReplacesAll, older, checkKept},
		{OldEpochsAreIgnored, older, checkStops},
	} {
		t.Run(string(c.bug), func(t *testing.T) {
			t.Parallel()
			searchtest.ExpectBroken(t, Explore(quick[c.scenario], c.bug), c.check)
		})
	}
}
