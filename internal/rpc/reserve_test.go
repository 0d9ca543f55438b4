package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func dialReserved(ctx context.Context, address string) (net.Conn, error) {
	return DialReserved(ctx, "tcp", address)
}

func TestAnOperatorGetsAConnectionWhetherOrNotTheServerIsFull(t *testing.T) {
	for _, with := range []setup{{}, {tls: mutualTLS()}} {
		with.MaxConns = 1
		f := start(t, with)
		for _, server := range []string{"empty", "full"} {
			// The first connection stays open.
			conn := f.dial(grpc.WithContextDialer(dialReserved))
			err := conn.Invoke(t.Context(), unaryPath, asking(0), asking(0), grpc.WaitForReady(true))
			if err != nil {
				t.Fatalf("a server that is %s: %v", server, err)
			}
			if server == "full" {
				conn.Close()
			}
		}
		waittest.Until(t, "the reserved place is free again", func() bool { return f.reserved.used.Load() == 0 })
		if used := f.conns.used.Load(); used != 1 {
			t.Errorf("%d of the clients' connections count as open", used)
		}
	}
}

func TestClientsThatAreTurnedAwayKeepNoReservedConnection(t *testing.T) {
	f := start(t, setup{Options: Options{MaxConns: 1}})
	f.raw().sync()
	for _, first := range []string{http2.ClientPreface, "GET / HTTP/1.1\r\n\r\n", ""} {
		conn := must(net.Dial("tcp", f.addr))
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(patience))
		must(io.WriteString(conn, first))
		answer, err := io.ReadAll(conn)
		if len(answer) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after %q, a client past the limit got %q, %v", first, answer, err)
		}
	}
	if used := f.reserved.used.Load(); used != 0 {
		t.Errorf("%d reserved connections are in use", used)
	}
}
