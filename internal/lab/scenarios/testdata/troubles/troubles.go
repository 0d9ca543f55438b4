// Package troubles is built into a server by the tests that need a fault which
// cannot be caused from outside one process. A file in the directory $TROUBLES turns each on.
package troubles

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"time"
)

// With NAME_SERVER set, that UDP address is asked for every name.
func init() {
	if server := os.Getenv("NAME_SERVER"); server != "" {
		net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("udp", server)
		}}
	}
}

// Has reports whether a trouble is on.
func Has(name string) bool {
	_, err := os.Stat(filepath.Join(os.Getenv("TROUBLES"), name))
	return err == nil
}

// Hang returns once a trouble is off.
func Hang(name string) {
	for Has(name) {
		time.Sleep(10 * time.Millisecond)
	}
}

// Wall is a wall clock that can be two hours ahead. The monotonic clock is not moved with it.
func Wall() time.Time {
	if Has("clock") {
		return time.Now().Round(0).Add(2 * time.Hour)
	}
	return time.Now()
}
