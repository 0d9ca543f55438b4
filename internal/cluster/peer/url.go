package peer

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// ParseURL checks that a peer URL can be dialled.
func ParseURL(peerURL string) (*url.URL, error) {
	u, err := url.Parse(peerURL)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Port() == "" {
		return nil, fmt.Errorf("peer URL %q is not http://HOST:PORT or https://HOST:PORT", peerURL)
	}
	return u, nil
}

// Canonical returns one spelling for all the ways to write a peer URL. It looks up no name.
func Canonical(peerURL string) string {
	u, err := ParseURL(peerURL)
	if err != nil {
		return peerURL
	}
	host := strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
	if ip, err := netip.ParseAddr(u.Hostname()); err == nil {
		host = ip.Unmap().String()
	}
	return u.Scheme + "://" + net.JoinHostPort(host, strings.TrimLeft(u.Port(), "0"))
}

// Overlap reports whether two lists have a URL in common, however it is spelt.
func Overlap(some, others []string) bool {
	return slices.ContainsFunc(some, func(one string) bool {
		return slices.ContainsFunc(others, func(other string) bool { return Canonical(one) == Canonical(other) })
	})
}
