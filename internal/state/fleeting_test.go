package state

import "testing"

func TestAJobsLastStepIsNotFleeting(t *testing.T) {
	if !(step{job: 1, work: 1, until: position{task: 3}}).encode().Fleeting() {
		t.Error("an inner step is not fleeting")
	}
	if (step{job: 1, work: 1, until: endOfJob}).encode().Fleeting() {
		t.Error("the last step is fleeting")
	}
}
