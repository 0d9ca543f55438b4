package peer

import (
	"slices"
	"strings"
)

// Trusts reports whether a URL is as well protected as a replica's own. Anybody could answer at another.
func Trusts(own []string, url string) bool {
	return !Unencrypted(url) || slices.ContainsFunc(own, Unencrypted)
}

// Unencrypted reports whether a URL is used without TLS.
func Unencrypted(url string) bool { return !strings.HasPrefix(url, "https:") }
