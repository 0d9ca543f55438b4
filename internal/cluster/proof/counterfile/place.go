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

	// file is written by system calls. A store into a mapped page would be quicker, but if its device hangs,
	// Go cannot preempt the goroutine that waits for the page, and the next collection stops the whole process.
	file *os.File
	err  error // why there is no file
}

func (p *place) path(key proof.Key) string { return counterPath(p.dir, key) }

func counterPath(dir string, key proof.Key) string {
	return filepath.Join(dir, fmt.Sprintf("%x-%x%s", key.Cluster, key.Member, suffix))
}

func (p *place) read(key proof.Key, boot bootID) proof.Reading {
	r, err := readRecordIn(p.dir, key)
	if errors.Is(err, errNoRecord) {
		return proof.Reading{}
	}
	return proof.Reading{Value: r.value, Exact: err == nil && !p.lasting && r.boot == boot, Note: r.note, Err: err}
}

// open starts writing a key's file with this record.
func (p *place) open(key proof.Key, record []byte) {
	p.close()
	if p.err = claim(p.dir); p.err != nil {
		return
	}
	sweep(p.dir, p.path(key))
	var err error
	p.file, err = os.OpenFile(p.path(key), os.O_WRONLY|os.O_CREATE, 0o600)
	p.check(key, err)
	p.write(key, record)
	if p.file != nil && p.lasting {
		p.check(key, p.file.Sync()) // so that a power cut leaves at least this value
	}
}

func (p *place) write(key proof.Key, record []byte) {
	if p.file != nil {
		_, err := p.file.WriteAt(record, 0)
		p.check(key, err)
	}
}

// check gives up a file that has missed a write. A lasting one stays, since it can still expose a disk.
func (p *place) check(key proof.Key, err error) {
	switch p.err = err; {
	case err == nil:
	case p.lasting:
		p.close()
	default:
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
	if !p.lasting {
		p.erase(key)
		return
	}
	if old, err := readRecordIn(p.dir, key); err == nil {
		p.open(key, record{value: old.value, note: old.note}.encode())
	}
	p.close()
}

func (p *place) close() {
	if p.file != nil {
		_ = p.file.Close() // nothing rests on it
		p.file = nil
	}
}
