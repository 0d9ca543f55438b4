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
	// lasting is set on a second device, where a sealed counter outlasts the boot.
	lasting bool

	file *mappedFile
	err  error // why there is no file
}

func (p *place) path(key proof.Key) string { return filepath.Join(p.dir, fileName(key, suffix)) }

func fileName(key proof.Key, suffix string) string {
	return fmt.Sprintf("%x-%x%s", key.Cluster, key.Member, suffix)
}

// read opens the file for writing too, since one that cannot be written has missed writes.
func (p *place) read(key proof.Key, boot bootID) proof.Reading {
	if claim(p.dir) != nil {
		return proof.Reading{}
	}
	f, err := os.OpenFile(p.path(key), os.O_RDWR, 0)
	if err != nil {
		return proof.Reading{}
	}
	defer f.Close()
	r, ok := readRecord(f)
	return proof.Reading{Value: r.value, Exact: ok && (r.boot == boot || r.boot == sealed && p.lasting), Note: r.note}
}

// open starts writing a key's file with this record.
func (p *place) open(key proof.Key, r record) {
	p.close()
	if p.err = claim(p.dir); p.err != nil {
		return
	}
	sweep(p.dir, p.path(key))
	var err error
	if p.file, err = createMapped(p.path(key), r); err == nil && p.lasting {
		err = p.file.Sync() // or a power cut could bring a seal back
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

// seal lets the value outlast the boot. Whichever part of that fails, the file is right or missing.
func (p *place) seal(value uint64, note string) error {
	if p.file == nil || !p.lasting {
		return nil
	}
	return errors.Join(record{value, sealed, note}.writeTo(p.file.File), p.file.Sync())
}

func (p *place) close() {
	if p.file != nil {
		_ = p.file.close() // nothing rests on it
		p.file = nil
	}
}
