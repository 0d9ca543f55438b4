// Package datadir lays out a replica's data directory:
//
//	lock                    held while a process uses the directory
//	served                  empty; its time is when the cluster last served
//	replica/identity.json   who this disk is
//	replica/log/            the raft log
//	replica/state/          the storage file
//	doubted/                an earlier replica/ that could not be trusted
//	kept/                   what only an operator may delete
//	concede                 an operator's word that this voter's side of a dispute is the wrong one
//	resume                  for a moment, an operator's word that a bare majority may go on
//	member                  a link that is left from cluster version 3: see tripwire.go
//	restoring/              a restore, until one rename makes it replica/
//	next/                   for a moment, the disk that will replace replica/
//
// Everything that one raft ID has promised is under replica/, so one rename
// disowns all of it.
package datadir

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/swapline/swapline/internal/storage/vfs"
)

// Dir is a locked data directory.
type Dir struct {
	path       string
	lock       io.Closer
	lastServed time.Time
}

// Disk is the path of one replica's files: Dir.Live or Dir.Doubted.
type Disk string

// Log is the directory of the raft log.
func (d Disk) Log() string { return filepath.Join(string(d), "log") }

// State is the directory of the storage file.
func (d Disk) State() string { return filepath.Join(string(d), "state") }

// Exists reports whether the disk is there.
func (d Disk) Exists() bool {
	_, err := vfs.Lstat(string(d))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open creates the directory if need be, and locks it.
func Open(path string) (*Dir, error) {
	if err := refuseEtcd(path); err != nil {
		return nil, err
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
	d.lastServed = d.findLastServed()
	return d, nil
}

// Close releases the lock.
func (d *Dir) Close() error { return d.lock.Close() }

// Path is the directory as the operator named it.
func (d *Dir) Path() string { return d.path }

// Live is the disk that the replica runs on.
func (d *Dir) Live() Disk { return LiveIn(d.path) }

// LiveIn is Live, for a directory that is not open.
func LiveIn(path string) Disk { return Disk(filepath.Join(path, "replica")) }

// Doubted is the disk that was set aside, if it exists.
func (d *Dir) Doubted() Disk { return Disk(filepath.Join(d.path, "doubted")) }

// doubtedAgain holds a disk that was doubted before it had caught up. Either of
// the two may be the newer.
func (d *Dir) doubtedAgain() Disk { return d.Doubted() + "-again" }

// Disks returns the live disk and those that were set aside. Any may be missing.
func (d *Dir) Disks() []Disk { return []Disk{d.Live(), d.Doubted(), d.doubtedAgain()} }

// Unused reports whether the directory has no data, and has neither been in a cluster nor met one.
func (d *Dir) Unused() bool {
	id, err := d.Live().Identity()
	return (err == nil || errors.Is(err, fs.ErrNotExist)) && len(id.Members) == 0 && d.Live().blank() && !d.Doubted().Exists()
}

// SetAside disowns the live disk, which must be closed, and keeps its files.
func (d *Dir) SetAside() error {
	to := d.Doubted()
	if to.Exists() {
		to = d.doubtedAgain()
		if err := d.vacate(to); err != nil {
			return err
		}
	}
	return move(d.Live(), to)
}

// Replace is SetAside, and the next disk starts with this identity, and keeps a role that was assigned.
// After a crash, Open finds that both have happened or neither.
func (d *Dir) Replace(successor Identity) error {
	if live, err := d.Live().Identity(); err == nil && successor.Seed == nil && live.ReadReplica == successor.ReadReplica {
		successor.Reassigned = successor.Reassigned || live.Reassigned
	}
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

// Reinstate makes a disk of this directory the live one.
func (d *Dir) Reinstate(disk Disk) (err error) {
	switch {
	case disk == d.Live():
		return nil
	case d.Live().Exists() && !d.Doubted().Exists():
		err = d.SetAside() // so that, after a crash, the directory does not pass for a new one
	default:
		err = d.vacate(d.Live())
	}
	if err != nil {
		return err
	}
	return move(disk, d.Live())
}

// vacate frees a disk's name. Nothing is known to have gone on from it, so it is kept unless it is blank.
func (d *Dir) vacate(disk Disk) error {
	if disk.blank() {
		return d.Discard(disk)
	}
	return d.Keep(string(disk))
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
