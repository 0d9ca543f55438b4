package read

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAHashWaitsAMomentForAWriteThatItsReplicaHasAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
		r, before := testReader(t, d.Store), d.Backend.Mark()
		hashed := func() int64 {
			reply, err := r.Inspect(t.Context(), new(pb.HashKVRequest))
			storetest.Must(t, err)
			return reply.(*pb.HashKVResponse).HashRevision
		}
		write := apply.Entry{Index: before.Index + 1, Term: before.Term, Command: storetest.Put(1)}
		r.ShowIndex(write.Index)
		storetest.Equal(t, "the revision of a file that stays behind", hashed(), before.Revision)

		time.AfterFunc(inspectLimit/2, func() { d.Applier.Enqueue([]apply.Entry{write}, func([]state.Member) {}) })
		storetest.Equal(t, "the revision of a file that is a moment behind", hashed(), before.Revision+1)
	})
}
