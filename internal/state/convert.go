package state

import (
	"bytes"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Convert copies the state in a file of format 2. Entries keep their bytes. Those
// of the index gain their weights, and all that compaction removes is left out.
func Convert(c *backend.Conversion) error {
	k := keyspaceOf(c.Old)
	var v version
	err := schema.Scan(c.Old, schema.RecordBucket, schema.Span{}, func(key, record []byte) (bool, error) {
		if err := v.decodeRecord(key, record); err != nil {
			return false, err
		}
		if compacted, err := k.compacted(&v); err != nil || compacted {
			return true, err
		}
		return true, c.Put(schema.RecordBucket, key, record, 0)
	})
	if err != nil {
		return err
	}
	err = schema.Scan(c.Old, schema.IndexBucket, schema.Span{}, func(key, entry []byte) (bool, error) {
		if err := v.decodeIndexEntry(key, entry); err != nil || !v.live() && v.at.revision < k.floor {
			return true, err
		}
		size, err := c.RecordSize(v.recordKey)
		if err != nil {
			return false, err
		} else if size < 0 {
			return false, schema.Damaged("an index entry has no record")
		}
		var weight uint32
		if v.live() { // a record is the entry's header, the key's length, the key and the value
			weight = uint32(size - (len(entry) - locatorBytes) - len(schema.AppendInt(nil, int64(len(key)))))
		}
		return true, c.Put(schema.IndexBucket, key, entry, weight)
	})
	for _, b := range schema.PlainBuckets {
		if err == nil {
			err = convertBucket(c, b)
		}
	}
	return err
}

func convertBucket(c *backend.Conversion, b backend.Bucket) error {
	return schema.Scan(c.Old, b, schema.Span{}, func(key, value []byte) (bool, error) {
		if b == schema.MetaBucket && bytes.Equal(key, schema.SweepKey) {
			floor := c.Old.Mark().Floor
			value = sweepCursor{floor, locator{revision: floor + 1}}.encode()
		}
		return true, c.Put(b, key, value, 0)
	})
}
