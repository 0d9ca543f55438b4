package state

import (
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/memory"
)

func TestListOfLeasesIsChargedAsItIsBuilt(t *testing.T) {
	const leases = 500
	n := newNode(t)
	for id := range int64(leases) {
		n.do(&pb.LeaseGrantRequest{ID: id + 1, TTL: 60})
	}
	view, claim := n.Pin(), memory.NewPool(memory.ClientBytes).NewAccount().Claim()
	defer view.Release()
	_, err := Query(memory.WithClaim(t.Context(), &claim), view, Server, new(pb.LeaseLeasesRequest))
	n.check(err)
	same(t, "the claim covers the reply", claim.Bytes() >= leases*int64(reflect.TypeFor[pb.LeaseStatus]().Size()), true)
}
