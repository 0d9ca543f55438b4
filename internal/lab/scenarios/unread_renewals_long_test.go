//go:build faults

package scenarios

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestKeepAlivesWhoseAnswersAreNotReadTakeBoundedMemory(t *testing.T) {
	const streams, each = 500, 6000
	s := newStage(t, cluster.Options{Size: 1, Env: []string{fmt.Sprint("GOMEMLIMIT=", smallMemory/4)}})
	s.must(s.StartAll())
	n := s.Node(0)
	s.whole(n)
	s.grant(n, bystanderLease, 600)
	leases := pb.NewLeaseClient(s.ownConn(n))
	for range streams {
		stream, err := leases.LeaseKeepAlive(t.Context())
		s.must(err)
		go func() {
			for range each {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: bystanderLease}) // the replica may end the stream
			}
		}()
	}
	s.staysWithin(smallMemory/2, func() error {
		for before, now := -1.0, 0.0; now != before || now == 0; before, now = now, s.metric(n, "swapline_lease_renewals_total") {
			time.Sleep(time.Second)
		}
		return nil
	}, n)
	var done atomic.Bool
	time.AfterFunc(time.Second, func() { done.Store(true) })
	s.must(renewUntil(s.within(patience), n, bystanderLease, &done))
}
