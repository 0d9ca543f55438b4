//go:build !linux

package client

import "os"

// unlock leaves the lock to the file's closing.
func unlock(*os.File) {}
