package backend

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/swapline/swapline/internal/storage/btree"
	"github.com/swapline/swapline/internal/storage/format2"
)

// A Conversion fills a new file with the state in a file of format 2. The old
// file is only read, and stays in force until the new one has a generation's name.
type Conversion struct {
	// Old reads the old file, which has passed its check. Its bytes are valid until the conversion ends.
	Old Reader

	ctx     context.Context
	base    *base // the new file's last commit
	batch   btree.Batch
	pending int
}

// conversionBatch is how many bytes a conversion commits at a time. The memory is mostly the old file's.
const conversionBatch = 64 << 20

// Put adds an entry, with a weight as for Batch.PutWeighted. A bucket's keys must
// come in order. It keeps the value, which may be bytes of Old.
func (c *Conversion) Put(b Bucket, key, value []byte, weight uint32) error {
	if b != Records {
		key = bytes.Clone(key)
		c.pending += 2 * entryOverhead // since a commit copies them
	}
	addChange(&c.batch, b, change{key: key, value: value, weighing: weighing{weight: weight}})
	if c.pending += len(key) + len(value) + entryOverhead; c.pending < conversionBatch {
		return nil
	}
	return c.commit()
}

// RecordSize returns the length of a record that has been put, or -1 if there is none.
func (c *Conversion) RecordSize(key []byte) (int, error) {
	if len(c.batch.Records) > 0 {
		if err := c.commit(); err != nil {
			return 0, err
		}
	}
	return c.base.snapshot.RecordSize(recordID(key))
}

func (c *Conversion) commit() error {
	c.batch.Label = c.Old.Mark().label()
	err := c.base.file.commit(&c.base, &c.batch)
	c.batch, c.pending = btree.Batch{}, 0
	return errors.Join(err, c.ctx.Err())
}

// convert returns a new, synced file under a temporary name, which holds what a file of format 2 does.
func (h *Handle) convert(ctx context.Context, old *format2.File) (*base, error) {
	began := time.Now()
	h.opts.Logger.Info("converting a storage file",
		"from_format", format2.Format, "to_format", btree.OldestFormat, "bytes", old.Size())
	if err := old.Verify(ctx); err != nil {
		return nil, err
	}
	blank, err := h.createFile(stepConvertCreate)
	if err != nil {
		return nil, err
	}
	c := &Conversion{Old: oldReader{old}, ctx: ctx, base: blank}
	if err = h.opts.Convert(c); err == nil {
		err = c.commit()
	}
	if err != nil {
		h.drop(c.base)
		return nil, fmt.Errorf("convert it from format %d, which needs room for a second file of up to %d MiB: %w", format2.Format, old.Size()>>20, err)
	}
	h.opts.Logger.Info("converted the storage file", "bytes", c.base.usage.File, "duration", time.Since(began))
	return c.base, nil
}

// oldReader is the Reader of a file of format 2.
type oldReader struct{ file *format2.File }

func (r oldReader) Mark() Mark {
	h := r.file.Header
	return Mark{h.Index, h.Term, h.Revision, h.Floor}
}

func (r oldReader) Get(b Bucket, key []byte) ([]byte, error)     { return r.file.Get(int(b), key) }
func (r oldReader) Record(key []byte, _ *Window) ([]byte, error) { return r.Get(Records, key) }

func (r oldReader) Scan(b Bucket, from, to []byte, visit func(key, value []byte) bool) error {
	return r.file.Scan(int(b), from, to, visit)
}
