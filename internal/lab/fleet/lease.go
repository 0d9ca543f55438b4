package fleet

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

const (
	// firstLease is machine zero's lease ID. With fixed IDs a second run on the
	// same store replaces the first one's leases, and is not hit by their expiry.
	firstLease = 0x7157 << 32
	// resendAfter is when clientv3 repeats an unanswered keep-alive, or reopens
	// their stream.
	resendAfter = 500 * time.Millisecond
)

func (m *machine) leaseID() int64 { return firstLease + int64(m.number) }

// alivePrefix holds one leased key for each of the shard's machines.
func (s *shard) alivePrefix() string {
	return fmt.Sprintf("%salive/%d-of-%d/", dataset.Prefix, s.index, s.count)
}

// takeLease gets the machine a lease, and attaches a key to it.
func (m *machine) takeLease(then func()) {
	s := m.shard
	grant := &pb.LeaseGrantRequest{ID: m.leaseID(), TTL: int64(s.LeaseTTL.Seconds())}
	m.call(pb.Lease_LeaseGrant_FullMethodName, grant, &pb.LeaseGrantResponse{}, func(err error) {
		again := func() { m.takeLease(then) }
		switch {
		case errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist):
			m.call(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: grant.ID}, &pb.LeaseRevokeResponse{}, func(error) { again() })
		case err != nil:
			m.retry(err, again)
		default:
			m.leased = true
			put := &pb.PutRequest{Key: fmt.Append([]byte(s.alivePrefix()), m.number), Lease: grant.ID}
			m.insist(pb.KV_Put_FullMethodName, put, &pb.PutResponse{}, then)
		}
	})
}

// renewalSource goes round the machines at an even pace, from the start.
func (s *shard) renewalSource() *source {
	gap := seconds(float64(s.Data.Machines) / s.KeepAlives / float64(len(s.machines)))
	turn := 0
	return &source{due: time.Now(), gap: func() time.Duration { return gap }, send: func(due time.Time) {
		m := s.machines[turn%len(s.machines)]
		if turn++; m.leased && m.renewDue.IsZero() {
			m.renewDue = due
			m.renew(due)
		}
	}}
}

func (m *machine) renew(due time.Time) {
	if !m.renewDue.Equal(due) {
		return
	}
	if l := m.shard.route(m, ""); l != nil {
		l.renewals.Send(&pb.LeaseKeepAliveRequest{ID: m.leaseID()})
	}
	m.shard.loop.After(resendAfter, func() { m.renew(due) })
}

func (s *shard) renewed(reply *pb.LeaseKeepAliveResponse) {
	m := s.machine(int(reply.ID - firstLease))
	if m == nil {
		s.record.WrongAnswer(fmt.Errorf("a keep-alive answer for lease %x, which was not asked about", reply.ID))
		return
	}
	if !m.renewDue.IsZero() {
		s.record.Observe(record.KeepAlive, m.renewDue, time.Now(), nil)
		m.renewDue = time.Time{}
	}
	if reply.TTL <= 0 && m.leased {
		m.leased = false
		s.record.LeasesLost++
	}
}

// checkLeases counts the leased keys, to find a lease that ended after its
// last keep-alive.
func (s *shard) checkLeases() {
	prefix := s.alivePrefix()
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), CountOnly: true}
	s.closingRead(request, func(reply *pb.RangeResponse) {
		s.record.LeasesLost = max(s.record.LeasesLost, len(s.machines)-int(reply.Count))
	})
}
