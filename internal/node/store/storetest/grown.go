package storetest

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/state"
)

// Grown returns a disk whose entries, all of one epoch, end at last. They are puts, but for these commands by index.
func Grown(t *testing.T, last uint64, commands map[uint64]state.Command) Disk {
	disk := Found(t, store.Retention{}, state.Member{ID: 1})
	for index := uint64(2); index <= last; index++ {
		entry, applied := &raftpb.Entry{Index: &index, Term: new(uint64(2)), Data: Put(index)}, make(chan struct{})
		if command, ok := commands[index]; ok {
			entry.Data = command
		}
		disk.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: entry.Term, Commit: &index})
		disk.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
		<-applied
	}
	Must(t, errors.Join(disk.Log.Sync(), disk.Backend.Flush(t.Context())))
	return disk
}
