package backend

import (
	"errors"
	"fmt"
	"runtime/debug"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// How full a page is left when it splits. Pages of a bucket that only grows at
// its end will get no more keys; others keep room for them.
const (
	appendFill = 1.0
	insertFill = 0.75
)

// commit makes writes and stores a mark in one synced transaction.
// from is the last commit; the new one is returned, pinned.
func (f *file) commit(step vfs.Step, from *base, mark Mark, w *writes) (*base, error) {
	if err := vfs.Commit(step, f.raw, rootSize, func() error { return f.transact(from, mark, w) }); err != nil {
		return nil, fmt.Errorf("write %s: %w", f.path, err)
	}
	return f.newest()
}

func (f *file) transact(from *base, mark Mark, w *writes) (err error) {
	defer catchBolt(&err, debug.SetPanicOnFault(true))
	// If the newest meta page has broken, bbolt builds on the commit before and
	// says nothing. It also believes the length in the freelist's header.
	if m, err := readMeta(f.raw); err != nil {
		return err
	} else if m != from.meta {
		return damaged("the last commit's meta page has changed").error
	}
	from.page(from.meta.Freelist)

	tx, err := f.db.Begin(true)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // does nothing after Commit
	if err := f.store(tx, &from.tree, mark, w); errors.Is(err, bolterrors.ErrIncompatibleValue) {
		return damaged("an entry is flagged as a bucket").error
	} else if err != nil {
		return err
	}
	return tx.Commit()
}

// store puts writes and a mark into a transaction on from.
// bbolt takes writes from one goroutine, so others prepare them meanwhile.
func (f *file) store(tx *bbolt.Tx, from *tree, mark Mark, w *writes) error {
	var plans [bucketCount]*plan
	for b, changes := range w {
		if len(changes) > 0 {
			plans[b] = startPlan(from, Bucket(b), changes, f.scrubbed.before)
			defer plans[b].drain()
		}
	}
	stored := header{Version: formatVersion, Mark: mark, Digest: from.header.Digest}
	for b, p := range plans {
		if p != nil {
			if err := p.writeTo(tx.Bucket(Bucket(b).name())); err != nil {
				return err
			}
			stored.Digest += p.digest
			f.scrubbed.sum += p.scrubbed
		}
	}
	return storeHeader(tx, stored)
}

func storeHeader(tx *bbolt.Tx, h header) error {
	raw := h.encode()
	return tx.Bucket(headerBucket.name()).Put(headerKey, order.AppendUint32(raw, checksum(headerBucket, headerKey, raw)))
}
