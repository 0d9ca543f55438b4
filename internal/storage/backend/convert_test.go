package backend

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/swapline/swapline/internal/storage/format2"
	"github.com/swapline/swapline/internal/storage/format2/format2test"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// copyEntries is the conversion of the toy state machine.
func copyEntries(c *Conversion) (err error) {
	for b := range Bucket(buckets) {
		scanErr := c.Old.Scan(b, nil, nil, func(key, value []byte) bool {
			err = errors.Join(err, c.Put(b, key, value, 0))
			return err == nil
		})
		err = errors.Join(err, scanErr)
	}
	return err
}

// oldFile returns a file of format 2 with 1,000 entries.
func oldFile(t *testing.T) []byte {
	v, path := healthyReplica(t).Pin(), filepath.Join(t.TempDir(), "old.db")
	defer v.Release()
	check(t, format2test.Write(path, format2.Header{Index: 1000, Term: 1, Revision: 1000}, func(b int, visit func(key, value []byte) bool) error {
		return v.Scan(Bucket(b), nil, nil, func(key, value []byte) bool { return visit(bytes.Clone(key), value) })
	}))
	file, err := os.ReadFile(path)
	check(t, err)
	return file
}

// Promises: disk-8.
func TestDamagedOldFileIsNeverConverted(t *testing.T) {
	intact := oldFile(t)
	forEachHarm(t, func(t *testing.T, h harm) {
		r, harmed := newReplica(t), h(bytes.Clone(intact))
		_, err := r.tryStage(harmed)
		expectError(t, "staging", err, vfs.ErrDamaged)
		r.awaitOneFile()

		check(t, r.Close())
		names := r.fileNames()
		path := filepath.Join(r.dir, names[0])
		check(t, os.WriteFile(path, harmed, 0o600))
		expectError(t, "Open", r.open(), vfs.ErrDamaged)
		if left, err := os.ReadFile(path); err != nil || !bytes.Equal(left, harmed) || !slices.Equal(r.fileNames(), names) {
			t.Fatalf("the directory holds %q, and not the old file alone and as it was (%v)", r.fileNames(), err)
		}

		check(t, os.WriteFile(path, intact, 0o600))
		check(t, r.open())
		r.expect(1000)
	}, map[string]harm{
		"flipped value": func(file []byte) []byte { file[bytes.Index(file, valueAt(500))] ^= 1; return file },
		"lost write":    recordHarms["lost write"],
		"cut short":     recordHarms["cut short"],
	})
}
