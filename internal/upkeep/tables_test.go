package upkeep

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// overfill applies entries until the file is three times the quota.
func overfill(t *testing.T, disk storetest.Disk, q *Quota, command func(index uint64) state.Command) {
	for q.inUse() <= 3*q.bytes {
		entries := make([]apply.Entry, 4096)
		for i := range entries {
			index := disk.Applier.Applied() + 1 + uint64(i)
			entries[i] = apply.Entry{Index: index, Term: 1, Command: command(index), Fingerprint: epoch.Digest(rand.Uint32())}
		}
		done := make(chan struct{})
		disk.Applier.Enqueue(entries, func([]state.Member) { close(done) })
		<-done
		storetest.Must(t, disk.Backend.Flush(t.Context()))
	}
}

// Each store has one small key.
//
// Promises: size-1.
func TestTheStoresOwnTablesRaiseNoAlarm(t *testing.T) {
	put, err := state.Internal(&pb.PutRequest{Key: []byte("k")})
	storetest.Must(t, err)
	for name, command := range map[string]func(anchor clientwire.Anchor, index uint64) state.Command{
		"digests": func(_ clientwire.Anchor, index uint64) state.Command {
			if index%128 == 0 {
				return put
			}
			return nil
		},
		"replies": func(anchor clientwire.Anchor, index uint64) state.Command {
			id := clientwire.ID{Anchor: anchor, Number: 1}
			binary.BigEndian.PutUint64(id.Slot[:], index)
			return put.WithID(id.Append(nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
			q := quotaOf(disk)
			view := disk.Backend.Pin()
			anchor, err := state.AnchorOf(view)
			view.Release()
			storetest.Must(t, err)
			q.bytes = 1 << 20
			overfill(t, disk, q, func(index uint64) state.Command { return command(anchor, index) })
			storetest.Must(t, q.makeRoom(t.Context()))
			if q.alarmed() || q.inUse() > q.bytes {
				t.Errorf("%d bytes are in use, and the alarm is raised: %v", q.inUse(), q.alarmed())
			}
		})
	}
}
