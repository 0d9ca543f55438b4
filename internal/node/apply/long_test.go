package apply

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/compat"
)

// heldLong keeps a long command from being published.
type heldLong struct {
	Unobserved
	reached chan struct{}
}

func (h heldLong) MayPublish(ctx context.Context, _ Long) error {
	h.reached <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

func TestAnApplierStopsIfTheFileThatEndedItsSpilledCommandIsRefused(t *testing.T) {
	m := newMachineAt(t, t.TempDir(), compat.Third)
	var puts []Entry
	for i := range 10_000 {
		puts = append(puts, m.entry(&pb.PutRequest{Key: fmt.Appendf(nil, "k%01000d", i)}))
	}
	m.run(puts, 1000, 1)
	observer, stopped := heldLong{reached: make(chan struct{}, 2)}, make(chan error, 1)
	go func() { stopped <- m.Run(t.Context(), observer) }()
	m.Enqueue([]Entry{m.entry(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})}, nil)
	<-observer.reached
	if err := m.Install(t.Context(), nil, func() error { return syscall.ENOSPC }); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the install gave %v", err)
	}
	select {
	case err := <-stopped:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("the applier stopped with %v", err)
		}
	case <-time.After(20 * time.Second):
		t.Errorf("the applier hangs on a file that it has lent out; it has tried the command again %d times", len(observer.reached))
	}
}
