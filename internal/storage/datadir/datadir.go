// Package datadir lays out a replica's data directory:
//
//	lock                    held while a process uses the directory
//	replica/identity.json   who this disk is
//	replica/log/            the raft log
//	replica/state/          the storage file
//	doubted/                an earlier replica/ that could not be trusted
//	kept/                   what only an operator may delete
//	next/                   for a moment, the disk that will replace replica/
//
// Everything that one raft ID has promised is under replica/, so one rename
// disowns all of it.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Dir is a locked data directory.
type Dir struct {
	path string
	lock io.Closer
}

// Disk is the path of one replica's files: Dir.Live or Dir.Doubted.
type Disk string

// Log is the directory of the raft log.
func (d Disk) Log() string { return filepath.Join(string(d), "log") }

// State is the directory of the storage file.
func (d Disk) State() string { return filepath.Join(string(d), "state") }

// Exists reports whether the disk is there.
func (d Disk) Exists() bool {
	_, err := os.Lstat(string(d))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open creates the directory if need be, and locks it.
func Open(path string) (*Dir, error) {
	if _, err := os.Lstat(filepath.Join(path, "member", "wal")); err == nil {
		return nil, fmt.Errorf("%s is an etcd data directory: save a snapshot of it, and import that into a new directory with `swapline snapshot restore`", path)
	}
	if err := vfs.Mkdir("datadir.create", path); err != nil {
		return nil, err
	}
	lock, err := vfs.Lock(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{path: path, lock: lock}
	if err := d.settleNext(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close releases the lock.
func (d *Dir) Close() error { return d.lock.Close() }

// Path is the directory as the operator named it.
func (d *Dir) Path() string { return d.path }

// Live is the disk that the replica runs on.
func (d *Dir) Live() Disk { return Disk(filepath.Join(d.path, "replica")) }

// Doubted is the disk that was set aside, if it exists.
func (d *Dir) Doubted() Disk { return Disk(filepath.Join(d.path, "doubted")) }

// doubtedAgain holds a disk that was doubted before it had caught up. The
// first doubted disk is the one more likely to hold saved writes, so it stays.
func (d *Dir) doubtedAgain() Disk { return d.Doubted() + "-again" }

// SetAside disowns the live disk, which must be closed, and keeps its files.
func (d *Dir) SetAside() error {
	to := d.Doubted()
	if to.Exists() {
		to = d.doubtedAgain()
		// The live disk came after that one, which never caught up.
		live, _ := d.Live().Identity()
		if err := d.release(to, live.Cluster, math.MaxUint64); err != nil {
			return err
		}
	}
	return move(d.Live(), to)
}

// Replace is SetAside, and the next disk starts with this identity. After a
// crash, Open finds that both have happened or neither.
func (d *Dir) Replace(successor Identity) error {
	if err := vfs.Mkdir("rejoin.create", string(d.next())); err != nil {
		return err
	}
	if err := d.next().SaveIdentity(successor); err != nil {
		return err
	}
	if err := d.SetAside(); err != nil {
		return err
	}
	return d.settleNext()
}

func (d *Dir) next() Disk { return Disk(filepath.Join(d.path, "next")) }

// settleNext completes a Replace that has set the live disk aside, and undoes one that has not.
func (d *Dir) settleNext() error {
	switch {
	case !d.next().Exists():
		return nil
	case d.Live().Exists():
		return d.next().erase()
	case !Disk(d.next().identityPath()).Exists():
		return nil // somebody else's directory
	}
	return move(d.next(), d.Live())
}

// Reinstate makes the doubted disk the live one again. The live one must be blank.
func (d *Dir) Reinstate() error {
	if err := d.Discard(d.Live()); err != nil {
		return err
	}
	return move(d.Doubted(), d.Live())
}

// move renames a directory durably.
func move[Path Disk | string](from, to Path) error {
	if err := vfs.Rename("rejoin.rename", string(from), string(to)); err != nil {
		return err
	}
	for _, parent := range slices.Compact([]string{filepath.Dir(string(to)), filepath.Dir(string(from))}) {
		if err := vfs.SyncDir("rejoin.syncdir", parent); err != nil {
			return err
		}
	}
	return nil
}
