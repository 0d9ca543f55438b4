package watch

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestAStreamThatReadsNoRepliesIsChargedAndStopsBeingRead(t *testing.T) {
	f := newFixture(t, 0)
	c := f.connect(nobody)
	c.watch(key("a"))
	f.hub.ledger.add(sharedBytes) // as other streams would
	var taken atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; taken.Load() < 1000 && ctx.Err() == nil; taken.Add(1) {
			c.Handle(ctx, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		}
	}()
	for before := int64(-1); before != taken.Load() || before < 2; time.Sleep(100 * time.Millisecond) {
		before = taken.Load()
	}
	f.settle()
	if requests, charged := taken.Load(), f.hub.opts.Memory.Used()-sharedBytes; requests > 100 || charged == 0 {
		t.Errorf("%d requests were taken, and %d bytes are charged", requests, charged)
	}
	stop()
	f.hub.ledger.add(-sharedBytes)
	<-done
	c.out.end(ErrResume)
	f.settle()
	if c.out.wait(); f.hub.opts.Memory.Used() != 0 {
		t.Errorf("%d bytes are still charged", f.hub.opts.Memory.Used())
	}
}

// expectProgress reads the progress that comes before a move.
func (c *client) expectProgress(revision int64) {
	c.t.Helper()
	if got := c.next(); got.Header.Revision != revision || len(got.Events) > 0 || got.Canceled {
		c.t.Fatalf("got %v, want progress at %d", got, revision)
	}
}

func TestAMovedStreamWithABacklogStillTellsItsQuietWatcherWhereToResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 0)
		c := f.connect(nobody)
		quiet := c.watch(key("quiet")).WatchId
		c.watch(key("busy"))
		f.Do(put("other", "1"), put("busy", "2"), &pb.CompactionRequest{Revision: 3})
		f.settle()
		f.hub.MoveAll(rpctypes.ErrGRPCStopped)
		select {
		case <-c.ended:
			t.Fatal("the stream was ended with its progress unsent")
		case <-time.After(500 * time.Millisecond): // the client is taking a large event
		}
		c.expect("3 PUT busy=2")
		progress := c.next()
		told := map[int64]int64{progress.WatchId: progress.Header.Revision}
		if err := c.awaitEnd(); told[quiet] != 3 || !errors.Is(err, ErrResume) {
			t.Errorf("the watchers were told %v, and the stream ended with %v", told, err)
		}
	})
}
