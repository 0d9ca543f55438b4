package read

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

// Promises: member-5.
func TestAPeerGetsAMemberListOnlyAfterTheMarker(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, state.Member{ID: 1})
	storetest.Must(t, d.NoteVersion(compat.Newest))
	commit := func(index uint64, kind raftpb.EntryType) {
		entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Type: &kind}
		d.Log.Append([]*raftpb.Entry{entry}, d.Log.HardState())
		d.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) {})
		storetest.Must(t, d.Applier.Await(t.Context(), index))
	}
	list, err := state.Request(state.Server, &pb.MemberListRequest{})
	storetest.Must(t, err)
	r, body := testReader(t, d.Store), append(make([]byte, 8), list...)
	commit(2, raftpb.EntryConfChange)
	if _, err := r.ServeRead(t.Context(), body); !errors.Is(err, ErrBehind) {
		t.Errorf("before the marker, it gave %v", err)
	}
	commit(3, raftpb.EntryNormal)
	_, err = r.ServeRead(t.Context(), body)
	storetest.Must(t, err)
}
