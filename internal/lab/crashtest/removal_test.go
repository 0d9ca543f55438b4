//go:build crashpoints

package crashtest

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The hand-over and the change together take longer than a write may.
func TestLeaderIsRemovedOnSlowDisks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.serve()
	r.stopLoad()
	leader := r.leader()
	status, err := leader.Status(t.Context())
	r.must(err)
	for _, n := range r.Others(leader) {
		r.must(r.disks[n.Index].Set(slowSyncs(850 * time.Millisecond)))
	}
	_, err = pb.NewClusterClient(leader.Conn()).MemberRemove(t.Context(), &pb.MemberRemoveRequest{ID: status.Header.MemberId})
	r.must(err)
}
