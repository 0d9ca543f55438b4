package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swapline/swapline/internal/node/apply"
	"github.com/swapline/swapline/internal/state"
)

// The base is at revision 3, in an expiry that makes revisions 4 and 5.
func TestABaseWithAJobInItIsNotUsedForARevisionWithinTheJob(t *testing.T) {
	a, disk := openOnANewStore(t, t.TempDir())
	commit := func(command state.Command, err error) uint64 {
		must(t, err)
		entry, applied := &raftpb.Entry{Index: new(disk.Backend.Mark().Index + 1), Term: new(uint64(2)), Data: command}, make(chan struct{})
		disk.Append([]*raftpb.Entry{entry}, &raftpb.HardState{Term: entry.Term, Commit: entry.Index})
		disk.Applier.Enqueue([]apply.Entry{apply.FromLog(entry)}, func([]state.Member) { close(applied) })
		<-applied
		return entry.GetIndex()
	}
	r, bases := &recorder{Archiver: a}, &baseKeeper{Archiver: a}
	record := func() {
		must(t, r.catchUp(t.Context()))
		must(t, r.closeFile())
	}
	must(t, r.resume())
	must(t, bases.writeBase(t.Context(), a.era.Load()))
	var stamps []state.LeaseStamp
	for i, key := range []string{"a", "b"} {
		id := int64(i + 1)
		stamps = append(stamps, state.LeaseStamp{ID: id, Renewed: commit(state.Internal(&pb.LeaseGrantRequest{ID: id, TTL: 10}))})
		commit(state.Internal(&pb.PutRequest{Key: []byte(key), Value: []byte("x"), Lease: id}))
	}
	commit(state.Expire(stamps).AsJob(), nil)
	record()
	must(t, bases.writeBase(t.Context(), a.era.Load()))
	view := disk.Backend.Pin()
	step, err := new(state.Plan).Next(view, state.StepWork)
	view.Release()
	commit(step, err)
	record()

	if got, err := restore(t, a.Dir, "4"); got != "3: a=x b=x" {
		t.Errorf("with an older base, got %q and %v", got, err)
	}
	files, err := list(a.Dir)
	must(t, err)
	older, _ := files.last(func(f file) bool { return f.kind == kindBase && f.end.Revision == 1 })
	must(t, os.Remove(filepath.Join(a.Dir, older.name())))
	if got, err := restore(t, a.Dir, "4"); err == nil || !strings.Contains(err.Error(), "during a large write") {
		t.Errorf("with no other base, got %q and %v", got, err)
	}
	if got, err := restore(t, a.Dir, "5"); got != "5:" {
		t.Errorf("the job's last revision gave %q and %v", got, err)
	}
}
