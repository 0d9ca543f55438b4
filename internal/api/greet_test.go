package api

import (
	"testing"

	"github.com/swapline/swapline/internal/cluster/census"
)

func TestAClientIsOfferedNoArchiverAndTakesNoStandbyForNear(t *testing.T) {
	archiver := census.Card{Fit: true, ReadReplica: true, Reserved: true}
	standby := census.Card{Fit: true, ReadReplica: true, Region: "west"}
	if drawn := drawReplicas([]census.Card{archiver, standby}, "", 1); len(drawn) != 1 || drawn[0].Zone != "west" {
		t.Errorf("a client with no zone is offered %+v", drawn)
	}
}
