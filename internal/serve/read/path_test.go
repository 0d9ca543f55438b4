package read

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/health"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestAForwardedReadIsAnsweredHereOnceTheFileOvertakesItsHelper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, cluster := leftBehind(t, 0, 0)
		r.file.verdict = func() *health.Verdict { return new(health.Verdict) }
		cluster.index++ // which the helpers never reach
		const lag = applyLimit + helperLimit/5
		time.AfterFunc(lag, func() {
			r.file.store.Applier.Enqueue([]apply.Entry{{Index: cluster.index, Term: 1, Command: storetest.Put(7)}}, func([]state.Member) {})
		})
		read, began := &testRead{request: &pb.RangeRequest{Key: []byte("key")}}, time.Now()
		r.ReadKey(batch.Prompt, Linearizable, read)
		r.rounds.Wait()
		storetest.Must(t, read.err)
		storetest.Equal(t, "answers", read.answers, 1)
		storetest.Equal(t, "the value", string(read.reply.Kvs[0].Value), "7")
		storetest.Equal(t, "calls to helpers", cluster.smallCalls.Load(), 1)
		storetest.Equal(t, "the wait", time.Since(began), lag)
	})
}

func TestAForwardedListGoesOnHereOnceTheFileOvertakesItsHelper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, cluster := leftBehind(t, 0, 0)
		r.file.verdict = func() *health.Verdict { return new(health.Verdict) }
		cluster.index++ // which the helpers never reach
		const lag = applyLimit + helperLimit/5
		time.AfterFunc(lag, func() {
			late := []apply.Entry{{Index: cluster.index, Term: 1, Command: storetest.Put(7)}}
			r.file.store.Applier.Enqueue(late, func([]state.Member) {})
		})
		began := time.Now()
		storetest.Equal(t, "it goes on here", (<-startList(r, everyKey())).proceeded, true)
		storetest.Equal(t, "calls to helpers", cluster.smallCalls.Load(), 1)
		storetest.Equal(t, "the wait", time.Since(began), lag)
	})
}
