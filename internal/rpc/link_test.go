package rpc

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestTheKernelTellsAClientThatIsNotReadingFromOneThatIs(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	fd := &polledFD{fd: must(detach(must(listener.Accept())))}
	defer unix.Close(fd.fd)

	sent := 0
	waittest.Until(t, "the client's buffer to fill", func() bool {
		for n := 1; n > 0; sent += n {
			n = must(fd.send(make([]byte, writeSize)))
		}
		_, stuck := fd.path()
		return stuck && fd.unacknowledged() > 0
	})
	must(io.CopyN(io.Discard, client, int64(sent)))
	waittest.Until(t, "all to be acknowledged", func() bool {
		_, stuck := fd.path()
		return !stuck && fd.unacknowledged() == 0
	})
}
