// Package backup writes backups, and turns a backup or a snapshot of etcd into
// a data directory.
//
// Both kinds of file have one outer form, which is what `etcdctl snapshot save`
// expects: an image, whose length is a multiple of 512, and then its SHA-256.
//
// Invariants:
//
//  1. The source file is only read.
//  2. A restore that fails or is interrupted leaves a directory on which no
//     replica starts.
//  3. One file and one set of options give one logical state, so the members of
//     a cluster can each restore for themselves.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/storage/backend"
	"github.com/swapline/swapline/internal/storage/vfs"
)

const sectorSize = 512

var errNoDigest = errors.New("it does not end in a checksum, so it is truncated or is not a snapshot " +
	"(for a database file copied from a data directory, pass --skip-hash-check)")

// Size returns how many bytes Write will write.
func Size(c *backend.Checkpoint) int64 { return c.Size() + sha256.Size }

// Write writes a checkpoint as a backup. The checksum comes last, and only if
// the whole file passed verification, so a failed backup never looks complete.
func Write(w io.Writer, c *backend.Checkpoint) error {
	digest := sha256.New()
	if _, err := c.WriteTo(io.MultiWriter(digest, w)); err != nil {
		return err
	}
	_, err := w.Write(digest.Sum(nil))
	return err
}

// CheckDigest reads a backup, and fails unless its checksum is right.
func CheckDigest(ctx context.Context, path string) error {
	s, err := openSource(ctx, path, false)
	if err != nil {
		return err
	}
	return s.file.Close()
}

// HasJob reports whether a backup was taken during a large write, which a restore finishes.
func HasJob(path string) (bool, error) {
	image, err := backend.OpenFile(path)
	if err != nil {
		return false, err
	}
	job, err := state.JobIn(image)
	return job != 0, errors.Join(err, image.Close())
}

// A source is an open backup or etcd snapshot.
type source struct {
	file   *os.File
	size   int64  // of the image
	digest []byte // of the image, as computed
	// hasDigest is set if a checksum follows the image, right or wrong.
	hasDigest bool
}

// openSource opens a file and reads it through to check its checksum.
func openSource(ctx context.Context, path string, skipHashCheck bool) (*source, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s := &source{file: file}
	if err := s.check(ctx, skipHashCheck); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *source) check(ctx context.Context, skipHashCheck bool) error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("it is not a regular file")
	}
	stored := make([]byte, sha256.Size)
	if s.size = info.Size(); s.size%sectorSize == sha256.Size {
		s.size, s.hasDigest = s.size-sha256.Size, true
		if _, err := s.file.ReadAt(stored, s.size); err != nil {
			return err
		}
	} else if !skipHashCheck {
		return errNoDigest
	}
	digest := sha256.New()
	if err := s.copyTo(ctx, digest); err != nil {
		return err
	}
	if s.digest = digest.Sum(nil); !skipHashCheck && !bytes.Equal(s.digest, stored) {
		return fmt.Errorf("%w: its checksum does not match its contents", vfs.ErrDamaged)
	}
	return nil
}

// copyTo writes the image to w.
func (s *source) copyTo(ctx context.Context, w io.Writer) error {
	const piece = 16 << 20 // between looks at ctx
	image := io.NewSectionReader(s.file, 0, s.size)
	for left := s.size; left > 0; left -= piece {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if _, err := io.CopyN(w, image, min(left, piece)); err != nil {
			return err
		}
	}
	return nil
}
