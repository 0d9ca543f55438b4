package scenarios

import (
	"errors"
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// To founders that hear nobody, this is their first start. All that had the data must keep to it, and say what they see.
func TestSurvivorsKeepApartFromFoundersThatWereWipedWhileCutOff(t *testing.T) {
	s := start(t, 2)
	founders, survivor := s.Nodes(), s.nextNode()
	s.must(s.tryToGrow(survivor))
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(survivor, "saved", "yes")
	s.converged(survivor, reader) // or a peer could answer for it, and it would not know itself up to date
	s.expect("saved", "yes", reader)
	own := s.status(survivor).Header.ClusterId

	s.Partition(cluster.Reset, founders...)
	s.must(errors.Join(founders[0].Wipe(), founders[1].Wipe()))
	s.run(founders...)
	s.put(founders[0], "saved", "by the second cluster")
	s.Heal()
	for _, n := range append(founders, survivor) {
		s.awaitLog(n, "two clusters claim one address")
		s.awaitMetric(n, "swapline_other_cluster_links_total", 1)
	}
	s.must(survivor.Restart())
	s.awaitLog(survivor, "may have the only copy")
	s.serveNothing(survivor, reader)
	s.throughout(longEnough, func() error {
		if value, err := s.tryGet(reader, "saved", true); value != "yes" || s.status(survivor).Header.ClusterId != own {
			return errors.Join(err, fmt.Errorf("a survivor has changed cluster: the read replica has %q", value))
		}
		return nil
	})

	s.KillAll()
	s.must(errors.Join(founders[0].Wipe(), founders[1].Wipe()))
	for _, n := range s.Voters() {
		s.operate(n, "accept")
	}
	s.runWith(foundersFlag(s.Voters()...), s.Voters()...)
	s.expect("saved", "yes", s.Voters()...)
}
