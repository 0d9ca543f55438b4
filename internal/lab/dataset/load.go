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
	// These keep a transaction under etcd's limits of 128 operations and, with all but certainty, 1.5 MiB.
	batchKeys      = 100
	largeBatchKeys = 25
	// loadsInFlight fills the log's batches without overloading a small machine.
	loadsInFlight = 16
	// loadAttempts lets a load outlast an election. The puts are idempotent.
	loadAttempts = 5
	loadTimeout  = 30 * time.Second
	loadBackoff  = 500 * time.Millisecond
)

// BatchKeys is how many keys each revision of Load, Overwrite and Replay writes.
func (d Dataset) BatchKeys() int {
	if d.LargeObjects {
		return largeBatchKeys
	}
	return batchKeys
}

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

// Traffic is a count or a rate of writes to each kind of group.
type Traffic struct{ Small, Objects, Cold float64 }

// Writes is the sum over all kinds.
func (t Traffic) Writes() float64 { return t.Small + t.Objects + t.Cold }

// Bytes is the size of the values that the traffic writes.
func (d Dataset) Bytes(t Traffic) float64 {
	return t.Small*float64(d.smallBytes()) + t.Objects*float64(d.objectBytes()) + t.Cold*meanColdBytes
}

// Replay quickly leaves the history that some time of traffic at those rates would have left.
func (d Dataset) Replay(
	ctx context.Context, kv clientv3.KV, rates Traffic, length time.Duration, random *rand.Rand,
) error {
	ids := make([]int, int(rates.Writes()*length.Seconds()))
	for i := range ids {
		var group int
		switch draw := random.Float64() * rates.Writes(); {
		case draw < rates.Small:
			group = random.IntN(d.SmallGroups)
		case draw < rates.Small+rates.Cold:
			group = d.Groups - 1 - random.IntN(d.ColdGroups)
		default:
			group = d.SmallGroups + random.IntN(d.objectGroups())
		}
		ids[i] = group*d.KeysPerGroup + random.IntN(d.KeysPerGroup)
	}
	return d.put(ctx, kv, ids, random.Uint64()|1, func(int) {})
}

// put gives each batch a serial of its own, so that no key gets one value twice. The first values have a step of 0.
func (d Dataset) put(ctx context.Context, kv clientv3.KV, ids []int, step uint64, progress func(keys int)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadsInFlight)
	var batches uint64
	for batch := range slices.Chunk(ids, d.BatchKeys()) {
		batches++
		serial := batches * step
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
	stamp := Stamp{Serial: serial}
	if serial != 0 { // without a time, a rewrite would differ from the traffic's in bytes that never change there
		stamp.Due = time.Now()
	}
	for i, id := range ids {
		stamp.Key = id
		puts[i] = clientv3.OpPut(string(d.Key(id)), string(d.Value(stamp)))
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
