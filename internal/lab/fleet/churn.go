package fleet

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/record"
)

// shortTTL is the life in seconds of a lease that nobody renews.
const shortTTL = 10

// sendShortLease plays a job that takes a lease and attaches a key to it. Every
// other job then revokes the lease and looks for the key. The rest leave theirs to expire.
func (s *shard) sendShortLease(due time.Time) {
	s.churned++
	s.inFlight++
	a, revokes := s.pickAgent(), s.churned%2 == 0
	key := fmt.Appendf(nil, "%s%d/%d", jobsPrefix, s.index, s.churned)
	step := func(method string, request, reply proto.Message, then func()) {
		a.call(method, request, reply, func(err error) {
			if err != nil {
				s.finish(record.Lease, due, err)
				return
			}
			then()
		})
	}
	granted, put, left := &pb.LeaseGrantResponse{}, &pb.PutResponse{}, &pb.RangeResponse{}
	lookForKey := func() {
		step(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, left, func() {
			s.finish(record.Lease, due, nil)
			if len(left.Kvs) > 0 {
				s.record.WrongAnswer(fmt.Errorf("%s outlived its revoked lease", key))
			}
		})
	}
	step(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: shortTTL}, granted, func() {
		newest := s.newest
		step(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Lease: granted.ID}, put, func() {
			s.right(s.checkFresh("write", newest+1, put.Header.GetRevision()))
			if !revokes {
				s.finish(record.Lease, due, nil)
				return
			}
			step(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: granted.ID}, &pb.LeaseRevokeResponse{}, lookForKey)
		})
	})
}
