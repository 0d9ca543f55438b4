package follow

import (
	"bytes"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func TestFramesArePackedOnlyForThoseThatUnpack(t *testing.T) {
	disk := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	s := &session{Follower: New(Options{Store: disk.Store, Metrics: prometheus.NewRegistry()})}
	command, err := state.Internal(&pb.PutRequest{Key: []byte("key"), Value: bytes.Repeat([]byte("text"), 4096)})
	storetest.Must(t, err)
	before := s.received.Load()
	entry := &raftpb.Entry{Index: new(before + 1), Term: new(uint64(2)), Data: command}
	storetest.Must(t, s.take(t.Context(), []*raftpb.Entry{entry}))
	storetest.Must(t, disk.Applier.Await(t.Context(), before+1))

	f := framer{store: disk.Store}
	for _, decompresses := range []bool{true, false, true} {
		frames, _, err := f.after(before, decompresses)
		storetest.Must(t, err)
		storetest.Equal(t, "smaller than the command", len(frames[0]) < len(command), decompresses)
		again, _, err := f.after(before, decompresses)
		storetest.Must(t, err)
		storetest.Equal(t, "the next downstream shares it", &again[0][0] == &frames[0][0], true)
		if _, got, err := decodeFrame(frames[0]); err != nil || len(got) != 1 || !proto.Equal(got[0], entry) {
			t.Errorf("decoded %d entries and %v, want the one that was logged", len(got), err)
		}
	}

	f.relay(excerpt{after: before, through: before + 1, frame: []byte("applied")})
	f.relay(excerpt{after: before + 1, through: before + 2, frame: []byte("not yet applied")})
	for _, decompresses := range []bool{true, false} {
		frames, through, err := f.after(before, decompresses)
		storetest.Must(t, err)
		storetest.Equal(t, "passed on as it arrived", string(bytes.Join(frames, nil)), "applied")
		storetest.Equal(t, "through", through, before+1)
	}

	f.arrived[0].frame = []byte{frameCompressed}
	frames, _, err := f.after(before, false)
	storetest.Must(t, err)
	storetest.Equal(t, "the kind sent in place of a packed frame", frames[0][0], frameEntries)
}
