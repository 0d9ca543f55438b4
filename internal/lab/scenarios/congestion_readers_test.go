//go:build faults || external

package scenarios

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Its clients' retries would reach the voters all the same.
func TestAReadReplicaInvitesNoRetryWhileTheVotersAreCongested(t *testing.T) {
	s := start(t, 3, patientElections)
	reader, err := s.AddReadReplica()
	s.must(err)
	s.put(reader, "saved", "yes")
	answers := func(want codes.Code) func() error {
		return func() error {
			if code := s.readEverywhere()[reader]; code != want {
				return fmt.Errorf("it answered %v", code)
			}
			return nil
		}
	}
	s.eventually("the read replica answers", answers(codes.OK))
	s.SetLinks(s.Voters(), s.Voters(), cluster.Link{Delay: 250 * time.Millisecond})
	s.eventually("the read replica refuses for good", answers(codes.ResourceExhausted))
	s.Heal()
	s.eventually("the read replica answers again", answers(codes.OK))
}
