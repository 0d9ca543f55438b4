package follow

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodeFrame(f *testing.F) {
	entries, _ := entriesFrame([]*raftpb.Entry{{Index: new(uint64(7)), Data: []byte("command")}})
	heartbeat, _ := beat{Leader: 1, Position: Position{Path: []uint64{1, 2}}}.frame()
	f.Add(entries)
	f.Add(heartbeat)
	f.Add([]byte{frameEntries})
	f.Add([]byte{frameCompressed, 0})
	f.Fuzz(func(t *testing.T, frame []byte) {
		if b, entries, err := decodeFrame(frame); err == nil && (b == nil) == (len(entries) == 0) {
			t.Errorf("decoded %v and %d entries, want one or the other", b, len(entries))
		}
	})
}
