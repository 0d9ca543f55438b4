package lease

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state"
)

func (f *fixture) promise(id, seconds int64) {
	f.t.Helper()
	result := f.Apply(state.PromiseLeases([]state.LeasePromise{{ID: id, Seconds: seconds}}))
	if result.Err != nil {
		f.t.Fatal(result.Err)
	}
}

func TestPromiseLengthensATimerThatWouldEndSooner(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		time.Sleep(8 * time.Second)
		f.promise(1, 7)
		f.promise(1, 1)
		f.expectEndAfter(7 * time.Second)
	})
}

func TestPollingDoesNotLengthenALease(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 10)
		for range 90 {
			left, _ := f.remaining(1)
			time.Sleep(100 * time.Millisecond) // the commit
			f.promise(1, int64(left/time.Second))
		}
		f.expectEndAfter(time.Second)
	})
}

func TestPromiseGivesALaterLeaseWithThatIDNoMoreThanItsTTL(t *testing.T) {
	withTimers(t, func(f *fixture) {
		f.grant(1, 600)
		f.Do(&pb.LeaseRevokeRequest{ID: 1})
		if left, _ := f.remaining(1); left != Ended {
			f.t.Errorf("a revoked lease has %v left", left)
		}
		f.grant(1, 5)
		f.promise(1, 599)
		f.expectEndAfter(5 * time.Second)
	})
}
