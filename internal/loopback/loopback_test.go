package loopback

import (
	"net"
	"os"
	"testing"
)

func TestFarEndHasAnOwnerUntilItIsClosed(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				t.Skip(err) // a machine may have no IPv6
			}
			defer listener.Close()
			dialled, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer dialled.Close()
			accepted, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			for _, conn := range []net.Conn{dialled, accepted} {
				socket, held := FarEnd(conn)
				listed := lookUp(addressOf(conn.RemoteAddr()), addressOf(conn.LocalAddr()))
				// The table can skip a line while other sockets come and go.
				if !held || int(socket.Owner) != os.Geteuid() || listed != socket && listed != (Socket{}) {
					t.Errorf("the far end is %+v, held: %t, and in the table %+v", socket, held, listed)
				}
			}
			accepted.Close()
			listed := lookUp(addressOf(dialled.RemoteAddr()), addressOf(dialled.LocalAddr()))
			if socket, held := FarEnd(dialled); held || listed != (Socket{}) {
				t.Errorf("a closed end is held: %+v, and in the table %+v", socket, listed)
			}
		})
	}
}
