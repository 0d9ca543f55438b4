package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// Ports come from below Linux's ephemeral range, which starts at 32768, so
// that no outgoing connection can take one while its node is down.
const (
	firstPort = 15000
	portCount = 15000
)

// portPool reserves a TCP port by holding the UDP port of the same number.
// That excludes every other pool on the machine, leaves the TCP port free for
// the node, and ends with this process.
type portPool struct {
	mu   sync.Mutex
	held []io.Closer
}

// ReservePort returns a loopback address that nothing else takes until release is called.
func ReservePort() (address string, release func(), _ error) {
	var p portPool
	addresses, err := p.reserve(1)
	if err != nil {
		return "", nil, err
	}
	return addresses[0], p.release, nil
}

func (p *portPool) reserve(count int) ([]string, error) {
	var addresses []string
	start := rand.IntN(portCount)
	for i := range portCount {
		if port := firstPort + (start+i)%portCount; p.take(port) {
			addresses = append(addresses, loopback(port))
		}
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, errors.New("no free loopback port")
}

func (p *portPool) take(port int) bool {
	reservation, err := net.ListenPacket("udp4", loopback(port))
	if err != nil {
		return false
	}
	if !tcpPortFree(port) {
		_ = reservation.Close()
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = append(p.held, reservation)
	return true
}

// tcpPortFree binds without listening. A listening probe could be inherited
// by a child forked at that moment, and keep the port from its node.
func tcpPortFree(port int) bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil &&
		unix.Bind(fd, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (p *portPool) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, reservation := range p.held {
		_ = reservation.Close()
	}
	p.held = nil
}
