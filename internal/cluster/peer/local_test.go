package peer

import (
	"context"
	"testing"
)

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
