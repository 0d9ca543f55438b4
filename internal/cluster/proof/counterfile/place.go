package counterfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/swapline/swapline/internal/cluster/proof"
)

const suffix = ".counter"

// place is a directory of counters, and the one file in it that this process writes.
type place struct {
	dir string
	// lasting is set on a second device. That may be restored with the data's, so its counters prove nothing.
	lasting bool

	file *mappedFile
	err  error // why there is no file
}

func (p *place) path(key proof.Key) string { return counterPath(p.dir, key) }

func counterPath(dir string, key proof.Key) string {
	return filepath.Join(dir, fmt.Sprintf("%x-%x%s", key.Cluster, key.Member, suffix))
}

func (p *place) read(key proof.Key, boot bootID) proof.Reading {
	r, ok := readRecordIn(p.dir, key)
	return proof.Reading{Value: r.value, Exact: ok && !p.lasting && r.boot == boot, Note: r.note}
}

// readRecordIn opens the file for writing too, since one that cannot be written has missed writes.
func readRecordIn(dir string, key proof.Key) (_ record, ok bool) {
	if claim(dir) != nil {
		return record{}, false
	}
	f, err := os.OpenFile(counterPath(dir, key), os.O_RDWR, 0)
	if err != nil {
		return record{}, false
	}
	defer f.Close()
	return readRecord(f)
}

// open starts writing a key's file with this record.
func (p *place) open(key proof.Key, r record) {
	p.close()
	if p.err = claim(p.dir); p.err != nil {
		return
	}
	sweep(p.dir, p.path(key))
	var err error
	p.file, err = createMapped(p.path(key), r)
	if err == nil && p.lasting {
		err = p.file.Sync() // so that a power cut leaves at least this value
	}
	p.check(key, err)
}

func (p *place) write(key proof.Key, value uint64) {
	if p.file != nil {
		p.check(key, p.file.setValue(value))
	}
}

// check gives up a file that has missed a write.
func (p *place) check(key proof.Key, err error) {
	if p.err = err; err != nil {
		p.erase(key)
	}
}

// intact reports whether the open file is still the one at the key's path.
func (p *place) intact(key proof.Key) bool {
	if p.file == nil {
		return false
	}
	open, errOpen := p.file.Stat()
	named, errNamed := os.Stat(p.path(key))
	return errors.Join(errOpen, errNamed) == nil && os.SameFile(open, named)
}

func (p *place) erase(key proof.Key) {
	p.close()
	if claim(p.dir) == nil {
		_ = os.Remove(p.path(key)) // one that stays falls behind its log, and then proves nothing
	}
}

// distrust removes a counter that could prove a disk. A lasting one stays, to expose a later revert.
// It loses its boot, by which release 5 would take it for a proof.
func (p *place) distrust(key proof.Key) {
	old, ok := readRecordIn(p.dir, key)
	if !p.lasting || !ok {
		p.erase(key)
		return
	}
	p.open(key, record{value: old.value, note: old.note})
	p.close()
}

func (p *place) close() {
	if p.file != nil {
		_ = p.file.close() // nothing rests on it
		p.file = nil
	}
}
