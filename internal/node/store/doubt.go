package store

import (
	"errors"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/storage/raftlog"
	"github.com/swapline/swapline/internal/storage/vfs"
)

// Doubt is evidence that a disk may have lost something that it once held.
type Doubt struct {
	Reason string
	// Keep spares the disk's files until an operator deletes them.
	Keep bool
	// Witness is Keep for a disk whose history has not been lost, so that its clients' watches can resume.
	Witness bool
	// Successor, if set, is the identity that the next disk starts with.
	Successor *datadir.Identity
	// Marks stay with a disk that an operator has given up.
	Marks []datadir.Mark

	forked bool
}

// Forked returns the doubt of a disk whose cluster goes on with another history, or another state of the same one.
func Forked(reason string) *Doubt { return &Doubt{Reason: reason, Keep: true, forked: true} }

// Is matches [epoch.ErrForked] for a doubt that Forked has made.
func (d *Doubt) Is(target error) bool { return d.forked && target == epoch.ErrForked }

func (d *Doubt) Error() string { return d.Reason }

// Doubted reports whether err calls for setting the disk aside.
func Doubted(err error) bool {
	_, doubt := errors.AsType[*Doubt](err)
	return doubt || errors.Is(err, vfs.ErrDamaged) || errors.Is(err, raftlog.ErrCopied)
}

// SetAside disowns the live disk, which must be closed, because of cause.
func SetAside(dir *datadir.Dir, cause error) error {
	doubt, ok := errors.AsType[*Doubt](cause)
	if ok && (doubt.Keep || doubt.Witness) {
		if err := markKept(dir.Live(), doubt); err != nil {
			return err
		}
	}
	if ok && doubt.Successor != nil {
		return dir.Replace(*doubt.Successor)
	}
	return dir.SetAside()
}

func markKept(disk datadir.Disk, doubt *Doubt) error {
	id, err := disk.Identity()
	if err != nil {
		return err
	}
	id.Keep, id.Witness = doubt.Keep, doubt.Witness
	if doubt.forked {
		id.GivenUp, id.Marks = true, doubt.Marks
	}
	return disk.SaveIdentity(id)
}
