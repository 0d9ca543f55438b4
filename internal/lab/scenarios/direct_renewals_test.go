//go:build faults

package scenarios

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/torture"
)

const directRenewals = "swapline_lease_direct_renewals_total"

// Promises: lease-1, lease-2.
func TestRenewalWithoutTheLogHoldsUnderTheNextLeader(t *testing.T) {
	const kept, revoked, ttl = 1, 2, 600
	s, setDisks := startOnFaultyDisks(t)
	leader, followers := s.roles()
	s.grant(leader, kept, ttl)
	s.grant(leader, revoked, ttl)
	for s.timeToLive(leader, kept) > ttl-4 {
		time.Sleep(200 * time.Millisecond)
	}
	setDisks(slowSyncs(300 * time.Millisecond)...)
	s.revoke(leader, revoked)

	var sent time.Time
	renewDirectly := func(id int64) (granted int64) {
		for before := s.metric(leader, directRenewals); s.metric(leader, directRenewals) == before; {
			sent = time.Now()
			reply, err := torture.Renew(s.within(patience), pb.NewLeaseClient(followers[0].Conn()), id)
			s.must(err)
			granted = reply.TTL
		}
		return granted
	}
	if granted := renewDirectly(revoked); granted != 0 {
		t.Errorf("a revoked lease was renewed for %d s", granted)
	}
	if granted := renewDirectly(kept); granted != ttl {
		t.Errorf("a lease of %d s was renewed for %d s", ttl, granted)
	}
	leader.Kill()
	setDisks()
	left := s.timeToLive(followers[0], kept)
	if age := int64(time.Since(sent) / time.Second); left < ttl-1-age {
		t.Errorf("the lease has %d s left, %d s after its renewal", left, age)
	}
}

func TestLeadMovesOnSlowDisks(t *testing.T) {
	s, setDisks := startOnFaultyDisks(t)
	leader, followers := s.roles()
	target := s.whole(followers[0])
	setDisks(slowSyncs(500 * time.Millisecond)...)
	s.put(leader, "slow", "")
	troubled{stage: s}.keepWriting(leader)
	request := &pb.MoveLeaderRequest{TargetID: target}
	_, err := pb.NewMaintenanceClient(leader.Conn()).MoveLeader(s.within(patience), request)
	setDisks()
	s.must(err)
}
