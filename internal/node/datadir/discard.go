package datadir

// This file has every removal from a data directory above the level of the log
// and the storage file. Two rules hold:
//
//  1. Only files that Swapline made are deleted. Others are moved to kept/, but for a concession.
//  2. A disk is deleted only if its own cluster is known to have gone on from it. Nothing is known of
//     what cannot be read.

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// KeptName names the directory of files that only an operator may delete.
const KeptName = "kept"

// Kept lists what waits for an operator to delete it.
func (d *Dir) Kept() (paths []string) {
	entries, _ := vfs.ReadDir(filepath.Join(d.path, KeptName)) // there is usually no such directory
	for _, e := range entries {
		paths = append(paths, filepath.Join(d.path, KeptName, e.Name()))
	}
	return paths
}

// ConcedeName names the file with which an operator gives up a voter's side of a dispute.
// No loss or damage makes a file, so it tells a choice from an accident.
const ConcedeName = "concede"

// Concedes reports whether that file is there.
func (d *Dir) Concedes() bool {
	_, err := vfs.Lstat(filepath.Join(d.path, ConcedeName))
	return err == nil
}

// EndConcession deletes it, so that it does not speak for a later dispute.
func (d *Dir) EndConcession() error {
	if !d.Concedes() {
		return nil
	}
	if err := vfs.Remove("rejoin.drop", filepath.Join(d.path, ConcedeName)); err != nil {
		return err
	}
	return vfs.SyncDir("rejoin.syncdir", d.path)
}

// Keep moves a directory of this one to kept/, under the time and its own name.
func (d *Dir) Keep(path string) error { return d.keepAs(path, filepath.Base(path)) }

func (d *Dir) keepAs(path, name string) error {
	kept := filepath.Join(d.path, KeptName)
	if err := vfs.Mkdir("rejoin.create", kept); err != nil {
		return err
	}
	name = time.Now().UTC().Format("20060102T150405.000000Z-") + name
	return move(path, filepath.Join(kept, name))
}

// Discard frees a disk's name. It deletes Swapline's files and keeps any others.
func (d *Dir) Discard(disk Disk) error {
	if err := disk.erase(); err != nil {
		return err
	}
	if disk.Exists() {
		return d.Keep(string(disk))
	}
	return nil
}

// ReleaseDoubted disposes of the disks that were set aside, once the live one has
// caught up with its cluster, and has this history.
func (d *Dir) ReleaseDoubted(history epoch.History) error {
	live, err := d.Live().Identity()
	if err != nil {
		return err
	}
	return d.release(func(disk Disk) (readable, all bool) { return disk.supersededBy(live.Cluster, history) })
}

// KeepDoubted is ReleaseDoubted for disks that may have another history.
func (d *Dir) KeepDoubted() error {
	return d.release(func(Disk) (readable, all bool) { return false, false })
}

// damagedSuffix ends the name of a disk that is kept only for what cannot be read. Its identity may be that part.
const damagedSuffix = "-damaged"

// KeptForDamage reports whether the disk's cluster is known to have gone on from all of it that could be read.
func (d Disk) KeptForDamage() bool { return strings.HasSuffix(string(d), damagedSuffix) }

func (d *Dir) release(superseded func(Disk) (readable, all bool)) (err error) {
	for _, disk := range []Disk{d.doubtedAgain(), d.Doubted()} {
		if !disk.Exists() {
			continue
		}
		switch readable, all := superseded(disk); {
		case all:
			err = d.Discard(disk)
		case readable:
			err = d.keepAs(string(disk), filepath.Base(string(disk))+damagedSuffix)
		default:
			err = d.Keep(string(disk))
		}
		if err != nil {
			return err
		}
	}
	return vfs.SyncDir("rejoin.syncdir", d.path)
}

// supersededBy reports whether a cluster with this history is known to have the saved writes that can be read from
// the disk, and whether those are all that it may hold.
func (d Disk) supersededBy(cluster uint64, history epoch.History) (readable, all bool) {
	a, err := d.Account()
	if err != nil || !a.supersededBy(cluster, history) {
		return false, false
	}
	_, err = raftlog.End(d.Log()) // which fails if the last entries cannot be read
	return true, a.Unknown == nil && unlessMissing(err) == nil
}

// supersededBy is never true of another cluster, even one that was founded from the same data:
// a read replica's disk may then be the last copy.
func (a Account) supersededBy(cluster uint64, history epoch.History) bool {
	id := a.Identity
	if id.Keep || id.Witness || id.Dispute != nil {
		return false
	}
	for _, own := range a.Histories {
		relation := epoch.Compare(own, history)
		mayBeForked := relation == epoch.Forked || relation == epoch.Unknown && own.Newest().ID != 0
		if mayBeForked || own.Committed > history.Committed {
			return false
		}
	}
	ours := func(named uint64) bool { return named == 0 || named == cluster }
	return (id.ReadReplica || id.Cluster|a.FileCluster != 0) && ours(id.Cluster) && ours(a.FileCluster)
}

// EraseLog deletes the closed disk's log.
func (d Disk) EraseLog() error { return eraseFrom(d.Log(), raftlog.Owns) }

// erase deletes Swapline's files. Those that name the disk's cluster go last, so
// that what a crash leaves is judged as the whole was.
func (d Disk) erase() error {
	if !isDir(string(d)) {
		return nil
	}
	if err := d.EraseLog(); err != nil {
		return err
	}
	if err := eraseFrom(d.State(), backend.Owns); err != nil {
		return err
	}
	return eraseFrom(string(d), func(name string) bool {
		return slices.Contains([]string{identityName, identityName + ".tmp", proofKeysName, proofKeysName + ".tmp"}, name)
	})
}

// eraseFrom deletes the files of dir that are ours, and dir if it had no others.
func eraseFrom(dir string, ours func(name string) bool) error {
	if !isDir(dir) {
		return nil
	}
	entries, err := vfs.ReadDir(dir)
	if err != nil {
		return err
	}
	others := 0
	for _, e := range entries {
		if !e.Type().IsRegular() || !ours(e.Name()) {
			others++
		} else if err := vfs.Remove("rejoin.drop", filepath.Join(dir, e.Name())); err != nil {
			return err
		}
	}
	if others > 0 {
		return nil
	}
	if err := vfs.Remove("rejoin.drop", dir); !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil // a mount point stays, and is empty
}

// isDir is false for a link, which no disk is or has.
func isDir(path string) bool {
	info, err := vfs.Lstat(path)
	return err == nil && info.IsDir()
}
