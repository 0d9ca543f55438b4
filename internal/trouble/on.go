//go:build troubles

package trouble

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"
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
	var due bool
	seldom.Do(func() { due = true })
	if due {
		Dither(0.2)
	}
	for Has(name) {
		time.Sleep(10 * time.Millisecond)
	}
}

// longestDither is zero unless DITHER is a duration, such as 300ms.
var longestDither, _ = time.ParseDuration(os.Getenv("DITHER"))

// Dither sleeps for up to $DITHER, with that probability. A race that a test loses once in a thousand
// runs then shows in a few. See journal/bugs/faulty-tests/found-by-dithering.md.
func Dither(probability float64) {
	if longestDither > 0 && rand.Float64() < probability {
		time.Sleep(rand.N(longestDither))
	}
}

// seldom keeps a point that is passed for every entry from sleeping most of the time.
var seldom = rate.Sometimes{Interval: 100 * time.Millisecond}

// Wall reads the wall clock. The monotonic clock is not moved with it.
func Wall() time.Time {
	if Has(ClockAhead) {
		return time.Now().Round(0).Add(2 * time.Hour)
	} else if Has(ClockFast) {
		return time.Now().Round(0).Add(50 * time.Second)
	}
	return time.Now()
}
