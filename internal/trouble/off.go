//go:build !troubles

package trouble

import "time"

// Has reports whether a trouble is on.
func Has(Name) bool { return false }

// Hang returns once a trouble is off.
func Hang(Name) {}

// Dither may sleep for a moment.
func Dither(float64) {}

// Wall reads the wall clock.
func Wall() time.Time { return time.Now() }
