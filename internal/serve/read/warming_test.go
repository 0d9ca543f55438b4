package read

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/cluster/peer"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/store/storetest"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// whileWarming calls try on a replica whose disk takes no more lookups, until a call falls within
// the first pass over its file. The key "busy" is in memory, and the keys of filledDisk are not.
func whileWarming(t *testing.T, try func(*Reader)) {
	d := filledDisk(t)
	waittest.Until(t, "a try falls within the first pass over the file", func() bool {
		d = rebooted(t, d)
		changes := d.Backend.Begin()
		put, err := state.Internal(&pb.PutRequest{Key: []byte("busy"), Value: []byte("here")})
		storetest.Must(t, err)
		_, err = state.Apply(changes, changes.Mark().Index+1, 1, put, false, new(state.Effects))
		storetest.Must(t, err)
		changes.Publish()
		r := testReader(t, d.Store)
		r.present.found.Store(true)
		for r.coldReads.takeFreeSlot() {
		}
		try(r)
		return d.Backend.ColdSinceStart()
	})
}

func TestABusyKeyDoesNotWaitForAColdDisk(t *testing.T) {
	var busy *testRead
	whileWarming(t, func(r *Reader) {
		busy = &testRead{request: &pb.RangeRequest{Key: []byte("busy")}}
		r.runLocal([]KeyRead{busy}, batch.Info{Opened: time.Now().Add(leastLookUp - answerLimit)})
	})
	storetest.Must(t, busy.err)
	storetest.Equal(t, "its value", string(busy.reply.Kvs[0].Value), "here")
}

func TestAHelperQueuesNoReadForAColdDisk(t *testing.T) {
	command, err := state.Internal(&pb.RangeRequest{Key: []byte{1}})
	storetest.Must(t, err)
	whileWarming(t, func(r *Reader) {
		_, err = r.ForPeers().ServeKeyReads(t.Context(), peer.AppendList(make([]byte, 8), []state.Command{command}))
	})
	storetest.Equal(t, "its answer", err, ErrBehind)
}

func TestLookupsThatQueueForASlowDiskGiveUpWithoutReadingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cold coldReads
		var started atomic.Int32
		var reads sync.WaitGroup
		for range 10 * coldSlots {
			reads.Go(func() {
				cold.await([]KeyRead{new(testRead)}, time.Now().Add(answerLimit), func([]KeyRead) {
					started.Add(1)
					time.Sleep(time.Second)
				})
			})
		}
		reads.Wait()
		time.Sleep(time.Minute)
		storetest.Equal(t, "lookups that reached the disk", started.Load(), coldSlots)
		storetest.Equal(t, "slots in use afterwards", len(cold.slots), 0)
	})
}
