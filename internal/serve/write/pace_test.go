package write

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/node/store/storetest"
	"github.com/swapline/swapline/internal/state"
)

func zerosPut(t *testing.T, bytes int) state.Command {
	command, err := state.Internal(&pb.PutRequest{Key: []byte("k"), Value: make([]byte, bytes)})
	storetest.Must(t, err)
	return command
}

func TestWritersKeepToTheLimitWhileLeasesAndTheLeaderPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, writers, seconds = 50 << 10, 16, 10
		var (
			limit, written atomic.Int64
			stopped        atomic.Bool
			all            sync.WaitGroup
		)
		p := unshown((&hop{propose: succeed}).path(t))
		p.window.pace.limit = limit.Load
		limit.Store(rate)
		put := zerosPut(t, 1<<10)
		for range writers {
			all.Go(func() {
				for !stopped.Load() {
					result := p.Commit(t.Context(), put)
					if result.Err != nil {
						t.Errorf("a slowed write: %v", result.Err)
						return
					}
					written.Add(int64(len(put)))
				}
			})
		}
		time.Sleep(seconds * time.Second)
		if got := written.Load() / seconds; got < rate*9/10 || got > rate*11/10 {
			t.Errorf("%d bytes a second were written under a limit of %d", got, rate)
		}

		grant, err := state.Internal(&pb.LeaseGrantRequest{ID: 1, TTL: 5})
		storetest.Must(t, err)
		for name, commit := range map[string]func() error{
			"a keep-alive":          func() error { return p.Commit(t.Context(), state.KeepAlives(nil)).Err },
			"a grant":               func() error { return p.Commit(t.Context(), grant).Err },
			"a write of the leader": func() error { return p.Propose(t.Context(), put) },
		} {
			began := time.Now()
			storetest.Must(t, commit())
			if waited := time.Since(began); waited > 20*time.Millisecond {
				t.Errorf("%s waited for %v", name, waited)
			}
		}

		stopped.Store(true)
		limit.Store(0)
		lifted := time.Now()
		all.Wait()
		if waited := time.Since(lifted); waited > 20*time.Millisecond {
			t.Errorf("writes waited for %v after the limit was lifted", waited)
		}
	})
}

func TestOneLargeWriteUnderALowLimitHasNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unshown((&hop{propose: succeed}).path(t))
		p.window.pace.limit = func() int64 { return 1 << 10 }
		storetest.Must(t, p.Commit(t.Context(), zerosPut(t, 20<<10)).Err)
		storetest.Must(t, p.Commit(t.Context(), storetest.Put(1)).Err)
	})
}
