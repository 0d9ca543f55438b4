package peer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/swapline/swapline/internal/loopback"
)

// rootUser can read the data directory anyway.
const rootUser = 0

// admitLocal refuses a loopback connection whose other end has shown no replica's
// certificate and is not a trusted user's. Both ends ask, since whoever listens
// on the port of a stopped replica would be sent the log.
func (n *Network) admitLocal(socket net.Conn) error {
	if n.options.LocalUser == nil || !OnLoopback(socket) {
		return nil
	}
	if secure, ok := socket.(*tls.Conn); ok && len(secure.ConnectionState().PeerCertificates) > 0 && !n.options.Authorities.Shared() {
		return nil
	}
	const cure = "use mutual TLS with an authority that is not the clients', or --peer-trust-local-users"
	switch far, held := loopback.FarEnd(socket); {
	case !held:
		return errors.New("the other end has closed, unless the port is forwarded out of this machine: then " + cure)
	case !n.options.LocalUser(far.Owner):
		return fmt.Errorf("the other end belongs to user %d: run the replicas as one user, %s", far.Owner, cure)
	}
	return nil
}

// OnLoopback reports whether either end has a loopback address. A local process
// can reach a loopback port from any address of the machine.
func OnLoopback(socket net.Conn) bool {
	return isLoopback(socket.LocalAddr()) || isLoopback(socket.RemoteAddr())
}

func isLoopback(address net.Addr) bool {
	tcp, _ := address.(*net.TCPAddr)
	return tcp != nil && tcp.IP.IsLoopback()
}

// OwnUser is an Options.LocalUser that trusts this process's user, and root.
func OwnUser(id uint32) bool { return id == rootUser || int(id) == os.Geteuid() }
