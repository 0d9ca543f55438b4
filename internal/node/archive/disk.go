package archive

// A disk can hang for good, and a replica must be able to close and open again meanwhile, as it does to follow a
// restore. So each use of the archive's disk runs on a goroutine of its own, which touches nothing of the replica's.

import (
	"context"
	"errors"
	"sync"
	"time"
)

var errAbandoned = errors.New("the archive's disk does not answer, and the replica is closing")

// closing has a channel for each directory whose last archiver in this process may still hold the lock, which is closed
// once it does not. The lock must outlast every abandoned call, or one could land among the next archiver's files.
var closing sync.Map

// A disk runs calls that can be abandoned.
type disk struct {
	calls     sync.WaitGroup
	abandoned chan struct{}
}

// abandonAfter gives up all calls, soon after ctx has ended.
func (d *disk) abandonAfter(ctx context.Context, finished <-chan struct{}) {
	<-ctx.Done()
	select {
	case <-finished:
	case <-time.After(closePatience):
		close(d.abandoned)
	}
}

func (d *disk) do(call func() error) error {
	_, err := fromDisk(d, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func fromDisk[T any](d *disk, call func() (T, error)) (T, error) {
	var none, result T
	select {
	case <-d.abandoned:
		return none, errAbandoned
	default:
	}
	done := make(chan error, 1)
	d.calls.Go(func() {
		var err error
		result, err = call()
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-d.abandoned:
		return none, errAbandoned
	}
}
