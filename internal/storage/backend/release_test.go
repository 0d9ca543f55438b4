package backend

import (
	"bytes"
	"io"
	"testing"
)

func TestCheckpointIsNotReadBeforeWhatWasReleased(t *testing.T) {
	r := newReplica(t)
	r.applyTo(100)
	c, err := r.Checkpoint(t.Context())
	check(t, err)
	defer c.Release()
	if c.ReleaseBefore(c.Size()); !c.Has(0) {
		t.Fatal("a part was released before it had been read")
	}
	_, err = c.WriteTo(io.Discard)
	check(t, err)
	_, err = c.WriteTo(io.Discard)
	expectError(t, "a second copy", err, ErrPinExpired)
}

// Each record that the pass has read is deleted at once, and another is written.
func TestPassReleasesTheRecordsThatItHasRead(t *testing.T) {
	const count, size = 16 * releaseEvery, 2 << 10
	r := newReplica(t)
	valueOf := func(i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, size) }
	replace := func(from, to uint64) {
		b := r.Begin()
		for i := from; i < to; i++ {
			if b.Put(Records, revisionKey(i), valueOf(i)); i > count {
				b.Delete(Records, revisionKey(i-count))
			}
		}
		b.Publish()
		r.flush()
	}
	replace(1, count+1)
	v := r.Pin()
	pass := v.Traversal()
	defer pass.Release()
	v.Release()

	var seen uint64
	check(t, pass.Scan(Records, nil, nil, func(key, value []byte) bool {
		if seen++; !bytes.Equal(key, revisionKey(seen)) || !bytes.Equal(value, valueOf(seen)) {
			t.Fatalf("record %d is wrong", seen)
		}
		if seen%releaseEvery == 0 {
			replace(count+seen-releaseEvery+1, count+seen+1)
		}
		return true
	}))
	if file, _ := r.Size(); seen != count || file > count*size*3/2 {
		t.Errorf("%d of %d records were read, and a file of %d bytes grew to %d", seen, count, count*size, file)
	}
	_, err := pass.Borrow(Records, revisionKey(1), nil)
	expectError(t, "a record that was passed", err, ErrPinExpired)
}
