package backend

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// A replica that stops before its first flush has a blank file. Little of that
// is data, so a flip need not be found. It must then do no harm.
func TestFlipsInABlankFileAreFoundOrHarmless(t *testing.T) {
	r := newReplica(t)
	path, blank := r.harmed(func(file []byte, t *tree) []byte { return file[:t.meta.size()] })
	check(t, r.Close())
	found, harmless := 0, 0
	for start := 0; start < len(blank); start += pageSize {
		used := len(bytes.TrimRight(blank[start:][:pageSize], "\x00")) + elementSize
		for i := range 2 * used {
			// Each byte has its lowest bit flipped, where flags are, and then one of the others.
			at, bit := start+i/2, i%2*(1+i%7)
			flipped := bytes.Clone(blank)
			flipped[at] ^= 1 << bit
			overwrite(t, path, flipped)
			switch err := r.writeFirstEntryAndRestart(); {
			case errors.Is(err, vfs.ErrDamaged):
				found++
			case err == nil:
				harmless++
			default:
				t.Errorf("bit %d of byte %d of page %d: %v", bit, at-start, start/pageSize, err)
			}
		}
	}
	t.Logf("%d flips were found, and %d were harmless", found, harmless)
	if found == 0 || harmless == 0 {
		t.Error("there should be some of each")
	}
}

// writeFirstEntryAndRestart takes a closed, blank replica through a write to every bucket.
func (r *replica) writeFirstEntryAndRestart() error {
	err := r.whileOpen(func() error {
		if err := r.bucketsError(0); err != nil {
			return err
		}
		b := r.Begin()
		for bucket := range Bucket(callerBuckets) {
			b.Put(bucket, revisionKey(1), valueAt(uint64(bucket)))
		}
		b.SetMark(Mark{Index: 1})
		b.Publish()
		return r.Flush(patient(r.t))
	})
	if err != nil {
		return err
	}
	return r.whileOpen(func() error { return r.bucketsError(1) })
}

// whileOpen returns the first error of opening the replica, of use, and of its background work.
// Damage counts only if Open returns it or the replica is told of it, since nothing else heals it.
func (r *replica) whileOpen(use func() error) error {
	if err := r.open(); err != nil {
		return err
	}
	err := use()
	check(r.t, r.Close())
	switch reported := len(r.failures) > 0; {
	case reported && (err == nil || errors.Is(err, vfs.ErrDamaged)):
		return <-r.failures
	case errors.Is(err, vfs.ErrDamaged):
		return fmt.Errorf("not reported: %s", err.Error())
	}
	return err
}

// bucketsError checks for the state after no entry, or after the first.
func (r *replica) bucketsError(index uint64) error {
	v := r.Pin()
	defer v.Release()
	if v.Mark() != (Mark{Index: index}) {
		return fmt.Errorf("the mark is %+v, want index %d", v.Mark(), index)
	}
	for bucket := range Bucket(callerBuckets) {
		var got, want []byte
		if index > 0 {
			want = append(revisionKey(1), valueAt(uint64(bucket))...)
		}
		err := v.Scan(bucket, nil, nil, func(key, value []byte) bool {
			got = append(append(got, key...), value...)
			return true
		})
		if err != nil {
			return err
		} else if !bytes.Equal(got, want) {
			return fmt.Errorf("at index %d, bucket %d holds %.32q", index, bucket, got)
		}
	}
	return nil
}
