package apply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
)

func randomWrite(r *rand.Rand) proto.Message {
	key := func() []byte { return fleetKey(r.IntN(5000)) }
	put := &pb.PutRequest{Key: key(), Value: fmt.Append(nil, r.Int()>>r.IntN(60)), Lease: max(r.Int64N(40)-30, 0)}
	if r.IntN(3) == 0 { // few enough keys that a draft is often made for a version that is replaced before its turn
		put.Key, put.Value = fleetKey(r.IntN(200)), append(bytes.Repeat([]byte("stays "), 50), put.Value...)
	}
	switch r.IntN(20) {
	case 0:
		return &pb.LeaseGrantRequest{ID: 1 + r.Int64N(9), TTL: 60}
	case 1:
		return &pb.LeaseRevokeRequest{ID: 1 + r.Int64N(90)}
	case 2, 3, 4:
		return &pb.DeleteRangeRequest{Key: key()}
	case 5:
		action := pb.AlarmRequest_DEACTIVATE
		if r.IntN(20) == 0 {
			action = pb.AlarmRequest_ACTIVATE
		}
		return &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
	case 6, 7, 8, 9, 10, 11:
		return compareAndSwap(put, 0)
	}
	return put
}

func (m *machine) hash() uint64 {
	view := m.backend.Pin()
	defer view.Release()
	sum, err := state.Hash(context.Background(), view)
	check(m.t, err)
	return sum
}

// verifyFile checks, in a copy of the file, the trees' totals against their entries.
func (m *machine) verifyFile() {
	check(m.t, m.backend.Flush(m.t.Context()))
	checkpoint, err := m.backend.Checkpoint(m.t.Context())
	check(m.t, err)
	defer checkpoint.Release()
	file, err := os.Create(filepath.Join(m.t.TempDir(), "copy.db"))
	check(m.t, err)
	_, err = checkpoint.WriteTo(file)
	check(m.t, errors.Join(err, file.Close()))
	image, err := backend.OpenFile(file.Name())
	check(m.t, err)
	check(m.t, errors.Join(image.Verify(m.t.Context()), image.Close()))
}

// runAnnounced announces entries some time before it enqueues them, in other portions.
// Now and then it announces other commands in their place, as a leader does whose entries are replaced.
func (m *machine) runAnnounced(entries []Entry, random *rand.Rand) {
	ctx, stop := context.WithCancel(m.t.Context())
	ended := make(chan error)
	go func() { ended <- m.Run(ctx, Unobserved{}) }()
	for announced, queued := 0, 0; queued < len(entries); {
		end := min(announced+random.IntN(150), len(entries))
		replaced := random.IntN(5) == 0
		var logged []*raftpb.Entry
		for _, e := range entries[announced:end] {
			if replaced {
				e.Command = entries[random.IntN(len(entries))].Command
			}
			logged = append(logged, &raftpb.Entry{Index: &e.Index, Data: e.Command})
		}
		m.Announce(logged)
		announced = end
		end = queued + random.IntN(announced-queued+1)
		if end > queued {
			m.Enqueue(entries[queued:end], func([]state.Member) {})
			queued = end
			check(m.t, m.Await(ctx, entries[queued-1].Index))
		}
	}
	stop()
	check(m.t, <-ended)
}

// One machine applies a backlog while its file is flushed again and again, so that previews are made
// by readers and by the applier, and go out of date. The other applies one entry at a time, with none.
func TestReadingAheadChangesNoResult(t *testing.T) {
	ahead, plain, random := newMachine(t), newMachine(t), rand.New(rand.NewPCG(1, 2))
	entries := make([]Entry, 30_000)
	got := make([]string, 0, len(entries))
	describe := func(r state.Result) string {
		r.Discard()
		return fmt.Sprint(r.Index, r.Revision, r.Plain, r.Err)
	}
	for i := range entries {
		entries[i] = ahead.entry(randomWrite(random))
		entries[i].Done = func(r state.Result) { got = append(got, describe(r)) }
	}
	ctx, stop := context.WithCancel(t.Context())
	var flusher sync.WaitGroup
	flusher.Go(func() {
		for ahead.Await(ctx, ahead.Applied()+300) == nil && ahead.backend.Flush(ctx) == nil {
			continue
		}
	})
	for part := range slices.Chunk(entries, 3000) {
		ahead.run(part[:1500], 100, 50)
		ahead.runAnnounced(part[1500:], random)
		ahead.verifyFile()
	}
	stop()
	flusher.Wait()

	for i, e := range entries {
		b := plain.backend.Begin()
		result, err := state.ApplyShort(b, e.Index, e.Term, e.Command, true, new(state.Effects))
		check(t, err)
		check(t, extendDigest(b, entries[i:i+1]))
		b.Publish()
		if want := describe(result); got[i] != want {
			t.Fatalf("got %s, want %s", got[i], want)
		}
	}
	if ahead.hash() != plain.hash() {
		t.Error("the states differ")
	}
	if left := len(ahead.ahead.stretches) + len(ahead.ahead.announced); left > 0 {
		t.Errorf("%d stretches are still held", left)
	}
}
