package apply

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
)

// putCrowd writes 10 MB of keys. Deleting them all is a long command, which spills.
func (m *machine) putCrowd() {
	var puts []Entry
	for i := range 10_000 {
		puts = append(puts, m.entry(&pb.PutRequest{Key: fmt.Appendf(nil, "k%01000d", i)}))
	}
	m.run(puts, 1000, 1)
}

var deleteCrowd = &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}

// As a job, the deletion would have the put refused, though an earlier release has acknowledged it.
//
// Promises: upgrade-3.
func TestBelowVersion4ALongEntryAppliesWhole(t *testing.T) {
	m := newMachineAt(t, t.TempDir(), compat.Third)
	m.putCrowd()
	deletion, put := m.entry(deleteCrowd), m.entry(&pb.PutRequest{Key: []byte("later")})
	m.run([]Entry{deletion, put}, 2, 1)
	view := m.backend.Pin()
	defer view.Release()
	left, err := state.Query(t.Context(), view, state.Server, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	check(t, err)
	if kvs := left.(*pb.RangeResponse).Kvs; len(kvs) != 1 || string(kvs[0].Key) != "later" {
		t.Errorf("%d keys are left, want only the later one", len(kvs))
	}
}

// awaitSpill returns once a batch waits to borrow the file. Nothing but the stacks shows that.
func awaitSpill() {
	stacks := make([]byte, 1<<20)
	for !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("backend.(*Batch).borrowFile")) {
		time.Sleep(time.Millisecond)
	}
}

func TestAnApplierStopsIfTheFileThatEndedItsSpilledCommandIsRefused(t *testing.T) {
	// A flusher that is stuck in its sweep lends the file to nobody.
	sweeping, released := make(chan struct{}, 1), make(chan struct{})
	m := newMachineSweeping(t, t.TempDir(), compat.Third, func(s *backend.Sweep) (bool, error) {
		select {
		case sweeping <- struct{}{}:
		default:
		}
		<-released
		return state.Sweep(s)
	})
	defer close(released)
	m.putCrowd()
	m.run([]Entry{m.entry(&pb.CompactionRequest{Revision: 2})}, 1, 1)
	<-sweeping
	stopped := make(chan error, 1)
	go func() { stopped <- m.Run(t.Context(), Unobserved{}) }()
	m.Enqueue([]Entry{m.entry(deleteCrowd)}, nil)
	awaitSpill()
	if err := m.Install(t.Context(), nil, func() error { return syscall.ENOSPC }); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the install gave %v", err)
	}
	select {
	case err := <-stopped:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("the applier stopped with %v", err)
		}
	case <-time.After(20 * time.Second):
		t.Error("the applier hangs on a file that it has lent out")
	}
}
