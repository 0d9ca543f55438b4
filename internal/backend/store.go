package backend

import (
	"bytes"
	"fmt"
	"runtime/debug"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/disk"
)

// How full a page is left when it splits. Pages of a bucket that only grows at
// its end will get no more keys; others keep room for them.
const (
	appendFill = 1.0
	insertFill = 0.75
)

// commit writes overlays, oldest first, and a mark to the file in one synced
// transaction. from is the last commit; the new one is returned, pinned.
func (f *file) commit(step disk.Step, from *base, mark Mark, changes ...*overlay) (*base, error) {
	if err := disk.Do(step, func() error { return f.transact(from, mark, changes) }); err != nil {
		return nil, fmt.Errorf("write %s: %w", f.path, err)
	}
	return f.newest()
}

func (f *file) transact(from *base, mark Mark, changes []*overlay) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		// bbolt panics at a broken page, and so does the tree's reader.
		if cause := recover(); cause != nil {
			err = damaged("commit: %v", cause).error
		}
	}()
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
	if err := store(tx, &from.tree, mark, changes); err != nil {
		return err
	}
	return tx.Commit()
}

// store puts overlays, oldest first, and a mark into a transaction on from.
func store(tx *bbolt.Tx, from *tree, mark Mark, changes []*overlay) error {
	w := writer{from: from, digest: from.header.Digest}
	for b := range Bucket(bucketCount) {
		w.bucket, w.into = b, nil
		for age, o := range changes {
			if o.trees[b] == nil {
				continue
			}
			if w.into == nil {
				w.into = tx.Bucket(b.name())
				w.into.FillPercent = appendFill
			}
			if err := w.writeAll(o.trees[b], changes[age+1:]); err != nil {
				return err
			}
		}
	}
	return storeHeader(tx, header{Version: formatVersion, Mark: mark, Digest: w.digest})
}

func storeHeader(tx *bbolt.Tx, h header) error {
	raw := h.encode()
	return tx.Bucket(headerBucket.name()).Put(headerKey, order.AppendUint32(raw, checksum(headerBucket, headerKey, raw)))
}

// A writer writes changes to the buckets of one transaction, each key once.
type writer struct {
	from   *tree
	digest uint64
	bucket Bucket
	into   *bbolt.Bucket
}

// writeAll writes the changes that no newer overlay hides.
func (w *writer) writeAll(changes *changeTree, newer []*overlay) (err error) {
	changes.Scan(func(c change) bool {
		for _, o := range newer {
			if _, hidden := o.get(w.bucket, c.key); hidden {
				return true
			}
		}
		err = w.write(c)
		return err == nil
	})
	return err
}

func (w *writer) write(c change) error {
	// Besides finding the old checksum, this checks the pages that bbolt is
	// about to follow, and brings them into memory.
	old := cursor{tree: w.from, bucket: w.bucket}
	old.seek(c.key)
	exists := bytes.Equal(old.key, c.key)
	if exists {
		w.digest -= uint64(old.sum)
	}
	if c.value == nil {
		if !exists {
			return nil
		}
		return w.into.Delete(c.key)
	}
	if !exists && old.key != nil {
		w.into.FillPercent = insertFill
	}
	sum := checksum(w.bucket, c.key, c.value)
	w.digest += uint64(sum)
	stored := append(make([]byte, 0, len(c.value)+checksumSize), c.value...)
	return w.into.Put(c.key, order.AppendUint32(stored, sum))
}
