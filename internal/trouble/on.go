//go:build troubles

package trouble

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
func Has(name Name) bool {
	_, err := os.Stat(filepath.Join(os.Getenv("TROUBLES"), string(name)))
	return err == nil
}

// Hang returns once a trouble is off.
func Hang(name Name) {
	for Has(name) {
		time.Sleep(10 * time.Millisecond)
	}
}

// Wall reads the wall clock. The monotonic clock is not moved with it.
func Wall() time.Time {
	if Has(ClockAhead) {
		return time.Now().Round(0).Add(2 * time.Hour)
	} else if Has(ClockFast) {
		return time.Now().Round(0).Add(50 * time.Second)
	}
	return time.Now()
}
