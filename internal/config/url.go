package config

import (
	"cmp"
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
	Unix    bool
	Address string // host:port, or the path of a Unix socket
}

// URLs is a comma-separated list.
type URLs []URL

func parseURL(text string) (URL, error) {
	u, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(text), "/"))
	switch {
	case err != nil:
	case u.Scheme == "unix" || u.Scheme == "unixs":
		if path := u.Opaque + u.Host + u.Path; path != "" {
			return URL{TLS: u.Scheme == "unixs", Unix: true, Address: path}, nil
		}
	case u.Scheme == "http" || u.Scheme == "https":
		if port, err := strconv.ParseUint(u.Port(), 10, 16); err == nil && port > 0 && *u == (url.URL{Scheme: u.Scheme, Host: u.Host}) {
			return URL{TLS: u.Scheme == "https", Address: net.JoinHostPort(cmp.Or(u.Hostname(), "0.0.0.0"), u.Port())}, nil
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
		if !slices.Contains(*l, u) {
			*l = append(*l, u)
		}
	}
	return nil
}

func (u URL) String() string {
	scheme, address := "http", strings.ReplaceAll(u.Address, "%", "%25") // before an IPv6 zone
	if u.Unix {
		scheme = "unix"
	}
	if u.TLS {
		scheme += "s"
	}
	return scheme + "://" + address
}

// Network returns the URL's network, as package net names it.
func (u URL) Network() string {
	if u.Unix {
		return "unix"
	}
	return "tcp"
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
	if strings.EqualFold(host, "localhost") {
		return netip.IPv6Loopback()
	}
	ip, _ := netip.ParseAddr(host)
	return ip
}

func (l URLs) anyTLS() bool { return slices.ContainsFunc(l, func(u URL) bool { return u.TLS }) }

// samePlaces reports whether each URL of either list names a place in the other.
func (l URLs) samePlaces(other URLs) bool {
	within := func(these, those URLs) bool {
		return !slices.ContainsFunc(these, func(u URL) bool { return !slices.Contains(those, u) && !slices.ContainsFunc(those, u.resolvesLike) })
	}
	return within(l, other) && within(other, l)
}

// resolvesLike reports whether two URLs differ only in how they name one host.
func (u URL) resolvesLike(other URL) bool {
	host, port, _ := net.SplitHostPort(u.Address)
	otherHost, otherPort, _ := net.SplitHostPort(other.Address)
	if u.TLS != other.TLS || port != otherPort {
		return false
	}
	ours, _ := net.LookupIP(host) // a name that does not resolve is like no other
	theirs, _ := net.LookupIP(otherHost)
	return slices.ContainsFunc(ours, func(ip net.IP) bool { return slices.ContainsFunc(theirs, ip.Equal) })
}

// checkTCP refuses a Unix socket, which replicas do not use between them.
func (l URLs) checkTCP(flag string) error {
	if i := slices.IndexFunc(l, func(u URL) bool { return u.Unix }); i >= 0 {
		return fmt.Errorf("--%s has %s, but replicas reach each other only over TCP: write http://HOST:PORT or https://HOST:PORT", flag, l[i])
	}
	return nil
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
