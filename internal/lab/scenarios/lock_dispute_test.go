//go:build faults || external

package scenarios

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/api/v3lockpb"
)

// Promises: lock-3.
func TestLocksAndElectionsAreToldOfADispute(t *testing.T) {
	s := start(t, 2, auditOften)
	right, wrong := s.Node(0), s.Node(1)
	s.put(right, "key", "right")
	s.grant(right, 1, 600)
	s.grant(right, 2, 600)
	s.expect("key", "right", wrong)
	ctx, name := s.within(3*patience), []byte("l")
	lock := func(lease int64) error {
		_, err := v3lockpb.NewLockClient(right.Conn()).Lock(ctx, &v3lockpb.LockRequest{Name: name, Lease: lease})
		return err
	}
	s.must(lock(1))
	waiter := make(chan error, 1)
	go func() { waiter <- lock(2) }()
	observer, err := v3electionpb.NewElectionClient(right.Conn()).Observe(ctx, &v3electionpb.LeaderRequest{Name: name})
	s.must(err)
	_, err = observer.Recv()
	s.must(err)
	s.must(right.WaitMetric(ctx, "swapline_watchers", 2))
	s.tamper(wrong, "key", "wrong")
	s.run(wrong)
	s.disputed(right, wrong)

	_, err = observer.Recv()
	for what, err := range map[string]error{"an observer": err, "a waiter": <-waiter, "the holder's next call": lock(1)} {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "in dispute") {
			t.Errorf("%s ended with %v", what, err)
		}
	}
}
