package server

import (
	"os"

	"golang.org/x/sys/unix"
)

// reservedDescriptors take half a megabyte of the kernel's memory.
const reservedDescriptors = 1 << 16

// reserveDescriptors has the kernel make room for a crowd of connections in one step.
// Left alone it doubles a process's table of descriptors as that fills, and each
// time holds up every accept for some 20 ms. A fleet that reconnects would overflow
// the listen queue meanwhile, and TCP tries again only after a second.
func reserveDescriptors() error {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	last, err := unix.FcntlInt(null.Fd(), unix.F_DUPFD_CLOEXEC, int(min(files.Cur, reservedDescriptors))-1)
	if err != nil {
		return err
	}
	return unix.Close(last) // the table never shrinks
}
