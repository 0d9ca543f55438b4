package client

import (
	"os"

	"golang.org/x/sys/unix"
)

// unlock frees a file's lock at once. Closing would not, while a child that is being started has a copy of the file.
func unlock(file *os.File) {
	_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) // closing frees it soon anyway
}
