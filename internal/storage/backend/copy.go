package backend

import (
	"errors"
	"fmt"
	"runtime/debug"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A draft is the copy that a defragmentation builds. No restart opens it before
// it is complete, so its commits are not synced: each piece goes to the disk
// while the next is made, and one sync ends the work.
type draft struct {
	copy   *base    // its last commit
	copied position // every entry before this is in the copy

	writing chan error // the write-back in progress, if any
}

func (d *draft) setSyncing(on bool) { d.copy.file.db.NoSync, d.copy.file.db.NoGrowSync = !on, !on }

// extend adds about limit bytes of the source's next entries.
func (d *draft) extend(source *base, limit int) error {
	f := d.copy.file
	err := vfs.Do(stepDefragWrite, func() (err error) {
		defer catchBolt(&err, debug.SetPanicOnFault(true))
		return f.db.Update(func(tx *bbolt.Tx) error { return d.fill(tx, source, limit) })
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	if err := d.advance(f.newest()); err != nil {
		return err
	}
	return d.writeBack()
}

// fill hands bbolt the entries as they are stored, straight from the source's map.
func (d *draft) fill(tx *bbolt.Tx, source *base, limit int) error {
	var (
		buckets [bucketCount]*bbolt.Bucket
		failure error
	)
	for b := range Bucket(bucketCount) {
		buckets[b] = tx.Bucket(b.name())
		buckets[b].FillPercent = appendFill
	}
	stored := source.header
	stored.Digest = d.copy.header.Digest
	next, err := source.readFrom(d.copied, limit, func(c *cursor) {
		stored.Digest += uint64(c.sum)
		if failure == nil {
			failure = buckets[c.bucket].Put(c.key, c.leaf.value(c.index))
		}
	})
	source.file.report(&err)
	d.copied = next
	return errors.Join(err, failure, storeHeader(tx, stored))
}

// advance takes the outcome of a commit to the copy.
func (d *draft) advance(next *base, err error) error {
	if err == nil {
		d.copy.release()
		d.copy = next
	}
	return err
}

// writeBack starts what is new on its way once the piece before has arrived, so
// that little is ever ahead of a sync of the log.
func (d *draft) writeBack() error {
	if err := d.awaitWriteBack(); err != nil {
		return err
	}
	fd, outcome := d.copy.file.raw.Fd(), make(chan error, 1)
	d.writing = outcome
	go func() { outcome <- vfs.AwaitWriteBack(fd, 0, 0) }()
	return nil
}

// awaitWriteBack reports an error that a later sync would not report again.
func (d *draft) awaitWriteBack() (err error) {
	if d.writing != nil {
		err, d.writing = <-d.writing, nil
	}
	return err
}

// finish makes the copy durable, and its later commits too.
func (d *draft) finish() error {
	d.setSyncing(true)
	return vfs.Do(stepDefragSync, func() error { return errors.Join(d.awaitWriteBack(), d.copy.file.db.Sync()) })
}
