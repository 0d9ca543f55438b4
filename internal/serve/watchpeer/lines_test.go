package watchpeer

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/swapline/swapline/internal/cluster/peer"
)

func TestLentEventsAreNotCompressedUnderTLS(t *testing.T) {
	plain, _ := net.Pipe()
	defer plain.Close()
	for socket, want := range map[net.Conn]bool{plain: true, tls.Server(plain, nil): false} {
		conn := &peer.Conn{Conn: socket}
		if got := (lenderLine{conn, peer.NewBulkBudget(conn)}).Compresses(peer.LeastCompressed); got != want {
			t.Errorf("on a %T, compressing is %v", socket, got)
		}
	}
}
