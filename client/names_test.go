package client

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/swapline/swapline/internal/wait/waittest"
)

// The replica at the first address is paused: its kernel accepts, and nothing answers.
func TestEachAddressOfANameIsTried(t *testing.T) {
	waittest.Bubble(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<20), grpc.NewServer()
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "192.0.2.2:2379" {
				return listener.DialContext(ctx)
			}
			<-ctx.Done()
			return nil, errors.New("it is paused")
		}
		conn, err := NewConn(Config{
			Endpoints: []string{"store:2379"}, NoDiscovery: true, Dial: dial, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.pool.lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l, err := conn.pool.get(ctx)
		if err != nil {
			t.Fatal(err)
		}
		l.release()
	})
}
