package peer

import (
	"context"
	"net"
	"testing"
)

// Promises: access-14.
func TestLoopbackAdmitsOnlyTrustedUsers(t *testing.T) {
	nobody := func(uint32) bool { return false }
	for name, c := range map[string]struct {
		url               string
		listener, dialler func(uint32) bool
		connects          bool
	}{
		"one user":                      {plain, OwnUser, OwnUser, true},
		"a stranger dials":              {plain, nobody, OwnUser, false},
		"a stranger listens":            {plain, OwnUser, nobody, false},
		"a stranger with a certificate": {secure, OwnUser, nobody, true},
		"a stranger dials with none":    {secure, nobody, OwnUser, false},
	} {
		server, client := newNetwork(t, bob), newNetwork(t, alice)
		server.options.LocalUser, client.options.LocalUser = c.listener, c.dialler
		server.Handle(Raft, func(ctx context.Context, _ *Conn) { <-ctx.Done() })
		to, _ := serve(t, server, c.url)
		conn, err := client.Dial(t.Context(), to, Raft)
		if err == nil {
			conn.Close()
		}
		if (err == nil) != c.connects {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Promises: access-14.
func TestLoopbackPortChecksACallerFromAnotherAddress(t *testing.T) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		t.Fatal(err)
	}
	var dialler net.Dialer
	for _, address := range addresses {
		if own, ok := address.(*net.IPNet); ok && own.IP.To4() != nil && !own.IP.IsLoopback() {
			dialler.LocalAddr = &net.TCPAddr{IP: own.IP}
		}
	}
	if dialler.LocalAddr == nil {
		t.Skip("this machine has only loopback addresses")
	}
	for _, trusted := range []bool{true, false} {
		server := newNetwork(t, bob)
		server.options.LocalUser = func(id uint32) bool { return trusted && OwnUser(id) }
		server.Handle(Raft, func(ctx context.Context, _ *Conn) { <-ctx.Done() })
		to, _ := serve(t, server, plain)
		u, _ := ParseURL(to.URL)
		socket, err := dialler.DialContext(t.Context(), "tcp", u.Host)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		if err := newNetwork(t, alice).introduce(t.Context(), &opened{Conn: socket}, hello{Service: Raft, From: alice}); (err == nil) != trusted {
			t.Errorf("a caller from %v, trusted %t: %v", dialler.LocalAddr, trusted, err)
		}
	}
}
