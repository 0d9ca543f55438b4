// Package format2test writes files of format 2, for tests of their conversion.
package format2test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"go.etcd.io/bbolt"

	"github.com/swapline/swapline/internal/storage/format2"
)

const buckets, headerBucket = 8, 16

// Write makes a file with the entries that scan gives for each bucket. Every
// third one is put in the bucket's twin, over a value that must stay hidden.
func Write(path string, header format2.Header, scan func(bucket int, visit func(key, value []byte) bool) error) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{PageSize: 16 << 10})
	if err != nil {
		return err
	}
	header.Version, header.Digest = format2.Format, 0
	return errors.Join(db.Update(func(tx *bbolt.Tx) (err error) {
		var all [headerBucket + 1]*bbolt.Bucket
		for i := range all {
			if all[i], err = tx.CreateBucket([]byte{'a' + byte(i)}); err != nil {
				return err
			}
		}
		table := crc32.MakeTable(crc32.Castagnoli)
		put := func(bucket int, key, value []byte) {
			sum := crc32.Update(crc32.Update(uint32(len(key)<<8|bucket), table, key), table, value)
			header.Digest += uint64(sum)
			err = errors.Join(err, all[bucket].Put(key, binary.LittleEndian.AppendUint32(append([]byte{}, value...), sum)))
		}
		for bucket := range buckets {
			count := 0
			scanErr := scan(bucket, func(key, value []byte) bool {
				if count++; count%3 == 0 {
					put(bucket+buckets, key, value)
					value = []byte("hidden")
				}
				put(bucket, key, value)
				return true
			})
			err = errors.Join(err, scanErr)
		}
		raw, _ := binary.Append(nil, binary.LittleEndian, header) // fails only for types of no fixed size
		put(headerBucket, []byte("header"), raw)
		return err
	}), db.Close())
}
