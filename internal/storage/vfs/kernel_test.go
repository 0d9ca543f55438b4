package vfs

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if got := freeBytes(unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 100, Bavail: 10}); got != 10*4096 {
		t.Errorf("got %d", got)
	}
}

func TestOnlyAnInterruptedCallIsRepeated(t *testing.T) {
	results := []error{unix.EINTR, unix.EINTR, unix.EIO, nil}
	err := untilUninterrupted(func() error {
		next := results[0]
		results = results[1:]
		return next
	})
	if !errors.Is(err, unix.EIO) {
		t.Errorf("got %v", err)
	}
}
