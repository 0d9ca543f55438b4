package replica

import (
	"fmt"

	"github.com/swapline/swapline/internal/batch"
	"github.com/swapline/swapline/internal/node/archive"
)

// wireArchive is for a read replica, which then keeps its log until the archive has it.
func wireArchive(r *Replica) (err error) {
	c := r.config
	if c.Archive == "" || r.follower == nil {
		return nil
	}
	r.archiver, err = archive.Open(archive.Options{
		Dir: c.Archive, Retention: c.ArchiveRetention, Store: r.store, Recall: r.follower.Recall, Logger: c.Logger, Metrics: c.Metrics,
		Ready:     func() bool { return r.Status().Ready && !r.store.Disputed() },
		Committed: func() (uint64, error) { return r.reads.AwaitIndex(batch.Relaxed) },
	})
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	r.follower.Hold = r.archiver.Hold
	return nil
}
