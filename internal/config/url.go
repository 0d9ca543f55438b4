package config

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// URL is a place to listen or to dial.
type URL struct {
	TLS     bool
	Address string // host:port
}

// URLs is a comma-separated list.
type URLs []URL

func parseURL(text string) (URL, error) {
	u, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(text), "/"))
	if err == nil {
		port, _ := strconv.ParseUint(u.Port(), 10, 32)
		known := u.Scheme == "http" || u.Scheme == "https"
		if known && u.Hostname() != "" && port > 0 && port < 1<<16 && *u == (url.URL{Scheme: u.Scheme, Host: u.Host}) {
			return URL{TLS: u.Scheme == "https", Address: u.Host}, nil
		}
	}
	return URL{}, fmt.Errorf("%q is not a usable URL: write http://HOST:PORT or https://HOST:PORT", text)
}

// splitList leaves out empty items, such as the one after a trailing comma.
func splitList(text string) []string {
	return slices.DeleteFunc(strings.Split(text, ","), func(item string) bool { return strings.TrimSpace(item) == "" })
}

// UnmarshalText parses a flag's value. As in etcd, the last of a repeated flag wins.
func (l *URLs) UnmarshalText(text []byte) error {
	*l = nil
	for _, part := range splitList(string(text)) {
		u, err := parseURL(part)
		if err != nil {
			return err
		}
		*l = append(*l, u)
	}
	return nil
}

func (u URL) String() string {
	if u.TLS {
		return "https://" + u.Address
	}
	return "http://" + u.Address
}

func (l URLs) String() string { return strings.Join(l.Strings(), ",") }

// Strings returns each URL as text.
func (l URLs) Strings() (texts []string) {
	for _, u := range l {
		texts = append(texts, u.String())
	}
	return texts
}

// ip returns the zero Addr for a host name other than localhost.
func (u URL) ip() netip.Addr {
	host, _, _ := net.SplitHostPort(u.Address)
	if host == "localhost" {
		return netip.IPv6Loopback()
	}
	ip, _ := netip.ParseAddr(host)
	return ip
}

func (l URLs) anyTLS() bool { return slices.ContainsFunc(l, func(u URL) bool { return u.TLS }) }

func (l URLs) equal(other URLs) bool {
	return slices.Equal(slices.Sorted(slices.Values(l.Strings())), slices.Sorted(slices.Values(other.Strings())))
}

// checkReachable refuses an address that can be listened on but not dialled.
func (l URLs) checkReachable(flag string) error {
	for _, u := range l {
		if u.ip().IsUnspecified() {
			return fmt.Errorf("--%s would be %s, which nobody can dial: set it, with a real name or address", flag, u)
		}
	}
	return nil
}
