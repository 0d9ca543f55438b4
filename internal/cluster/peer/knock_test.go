package peer

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/wait"
)

// lostSYN is a network in which the first dial hears nothing.
type lostSYN struct {
	TCP
	lost atomic.Bool
}

func (s *lostSYN) Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	if s.lost.Swap(true) {
		return s.TCP.Dial(ctx, address, timeout)
	}
	wait.Sleep(ctx, 10*timeout)
	return nil, os.ErrDeadlineExceeded
}

func TestADialDoesNotWaitForItsLostSYN(t *testing.T) {
	to, _ := serve(t, newNetwork(t, bob), plain)
	n := newNetwork(t, alice)
	n.options.Sockets = new(lostSYN)
	conn, err := n.Dial(t.Context(), to, Calls)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
