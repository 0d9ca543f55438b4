package raftlog

import (
	"fmt"
	"path/filepath"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// End returns the index of a closed log's last entry. It fails if the last synced batch
// cannot be read, and changes nothing.
func End(dir string) (last uint64, err error) {
	file, err := vfs.OpenReadOnly(filepath.Join(dir, marksName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	synced, _, err := (&marks{file: file}).read()
	if err != nil {
		return 0, err
	}
	c := newChain(0, 0)
	defer c.close()
	var batch uint64
	err = c.scanAll(dir, func(_ *segment, f *frame) {
		if last = f.prev.index + f.count; f.flags&flagEndsBatch != 0 {
			batch = f.batch
		}
	})
	if err == nil && batch < synced {
		err = fmt.Errorf("%s lacks its last batch: %w", dir, vfs.ErrDamaged)
	}
	return last, err
}
