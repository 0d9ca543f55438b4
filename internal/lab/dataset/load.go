package dataset

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	// BatchKeys keeps a transaction under etcd's limits of 128 operations and,
	// with all but certainty, 1.5 MiB.
	BatchKeys = 100
	// loadsInFlight fills the log's batches without overloading a small machine.
	loadsInFlight = 16
	// loadAttempts lets a load outlast an election. The puts are idempotent.
	loadAttempts = 5
	loadTimeout  = 30 * time.Second
	loadBackoff  = 500 * time.Millisecond
)

// Load writes the first value of each key of every group whose number is
// part modulo parts. It calls progress, concurrently, with each batch's keys.
func (d Dataset) Load(ctx context.Context, kv clientv3.KV, part, parts int, progress func(keys int)) error {
	var ids []int
	for id := range d.Keys() {
		if id/d.KeysPerGroup%parts == part {
			ids = append(ids, id)
		}
	}
	return d.put(ctx, kv, ids, 0, progress)
}

// Overwrite gives new values to about count keys, drawn evenly, as ageing a file needs.
func (d Dataset) Overwrite(ctx context.Context, kv clientv3.KV, count int, random *rand.Rand) error {
	ids := make([]int, count)
	for i := range ids {
		ids[i] = random.IntN(d.Keys())
	}
	return d.put(ctx, kv, ids, random.Uint64()|1, func(int) {})
}

func (d Dataset) put(ctx context.Context, kv clientv3.KV, ids []int, serial uint64, progress func(keys int)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadsInFlight)
	for batch := range slices.Chunk(ids, BatchKeys) {
		group.Go(func() error {
			if err := d.putBatch(ctx, kv, batch, serial); err != nil {
				return fmt.Errorf("load the data: %w", err)
			}
			progress(len(batch))
			return nil
		})
	}
	return group.Wait()
}

func (d Dataset) putBatch(ctx context.Context, kv clientv3.KV, ids []int, serial uint64) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids))) // a transaction cannot put a key twice
	puts := make([]clientv3.Op, len(ids))
	for i, id := range ids {
		puts[i] = clientv3.OpPut(string(d.Key(id)), string(Stamp{Key: id, Serial: serial, Small: d.Small(id)}.Value()))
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
