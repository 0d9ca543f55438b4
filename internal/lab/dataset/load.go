package dataset

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	// loadBatch keeps a transaction under etcd's limits of 128 operations and,
	// with all but certainty, 1.5 MiB.
	loadBatch = 100
	// loadsInFlight fills the log's batches without overloading a small machine.
	loadsInFlight = 16
	// loadAttempts lets a load outlast an election. The puts are idempotent.
	loadAttempts = 5
	loadTimeout  = 30 * time.Second
	loadBackoff  = 500 * time.Millisecond
)

// Load writes the first value of each key of every machine whose number is
// part modulo parts. It calls progress, concurrently, with each batch's keys.
func (d Dataset) Load(ctx context.Context, kv clientv3.KV, part, parts int, progress func(keys int)) error {
	var ids []int
	for id := range d.Keys() {
		if id/d.KeysPerMachine%parts == part {
			ids = append(ids, id)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadsInFlight)
	for batch := range slices.Chunk(ids, loadBatch) {
		group.Go(func() error {
			if err := d.loadBatch(ctx, kv, batch); err != nil {
				return fmt.Errorf("load the data: %w", err)
			}
			progress(len(batch))
			return nil
		})
	}
	return group.Wait()
}

func (d Dataset) loadBatch(ctx context.Context, kv clientv3.KV, ids []int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	puts := make([]clientv3.Op, len(ids))
	for i, id := range ids {
		puts[i] = clientv3.OpPut(string(d.Key(id)), string(Stamp{Key: id}.Value()))
	}
	for attempt := 1; ; attempt++ {
		limited, cancel := context.WithTimeout(ctx, loadTimeout)
		_, err := kv.Txn(limited).Then(puts...).Commit()
		cancel()
		if err == nil || attempt == loadAttempts || ctx.Err() != nil {
			return err
		}
		time.Sleep(loadBackoff)
	}
}
