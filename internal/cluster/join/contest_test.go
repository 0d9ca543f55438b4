package join

import (
	"testing"
	"time"

	"github.com/swapline/swapline/internal/node/datadir"
)

// The answer is looked at a minute after it was given, as by a replica that was paused.
func TestALateLookAtAnAnswerMakesNoClusterYounger(t *testing.T) {
	asked := time.Now().Add(-time.Minute)
	founded := asked.Add(-time.Hour)
	a := answer{NodeStatus: NodeStatus{Clock: asked, Founding: &datadir.Founding{At: founded}}, asked: asked}
	if !a.predates(founded.Add(time.Second)) {
		t.Error("a cluster was taken for younger than what came a second after it")
	}
	if a.predates(founded.Add(-time.Second)) {
		t.Error("a cluster was taken for older than what came a second before it")
	}
}
