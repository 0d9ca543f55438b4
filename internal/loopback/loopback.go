// Package loopback asks the kernel who holds the other end of a TCP connection
// within this machine.
package loopback

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Socket is one end of a connection.
type Socket struct {
	Owner uint32 // the ID of the user who made it
	Inode uint32 // as in the links of /proc/PID/fd
}

// FarEnd returns the other end of a TCP connection. It reports false unless a
// process on this machine holds that end now: a socket that has been closed, or
// is yet to be accepted, has no owner.
func FarEnd(conn net.Conn) (Socket, bool) {
	far, near := addressOf(conn.RemoteAddr()), addressOf(conn.LocalAddr())
	socket, answered := query(far, near)
	if !answered {
		socket = lookUp(far, near) // some sandboxes have no sock_diag
	}
	return socket, socket.Inode != 0
}

func addressOf(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr)
	both := tcp.AddrPort()
	return netip.AddrPortFrom(both.Addr().Unmap(), both.Port())
}

// socketID, socketQuery and socketReply are the kernel's inet_diag_sockid,
// inet_diag_req_v2 and inet_diag_msg. See sock_diag(7).
type (
	socketID struct {
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      [2]uint32
	}
	socketQuery struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		ID                              socketID
	}
	socketReply struct {
		Header unix.NlMsghdr
		_      [4]uint8
		ID     socketID
		_      [3]uint32
		Socket Socket
	}
)

// query asks for that one socket: reading the table of all takes so long on a
// busy machine that handshakes time out.
func query(from, to netip.AddrPort) (_ Socket, answered bool) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return Socket{}, false
	}
	defer unix.Close(fd)
	question := queryFor(from, to)
	encoded, _ := binary.Append(nil, binary.NativeEndian, question) // fixed-size fields cannot fail
	if _, err := unix.Write(fd, encoded); err != nil {
		return Socket{}, false
	}
	var reply socketReply
	buffer := make([]byte, binary.Size(reply))
	if _, err := unix.Read(fd, buffer); err != nil {
		return Socket{}, false
	}
	_, _ = binary.Decode(buffer, binary.NativeEndian, &reply) // the buffer has its size
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return Socket{}, false
	}
	if reply.ID.DestinationPort != question.ID.DestinationPort {
		return Socket{}, true // the connection is gone, and this is a listener on its port
	}
	return reply.Socket, true
}

func queryFor(from, to netip.AddrPort) socketQuery {
	const anything = math.MaxUint32
	q := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: anything}
	if from.Addr().Is6() {
		q.Family = unix.AF_INET6
	}
	q.Header = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	q.ID.Cookie = [2]uint32{anything, anything}
	binary.BigEndian.PutUint16(q.ID.SourcePort[:], from.Port())
	binary.BigEndian.PutUint16(q.ID.DestinationPort[:], to.Port())
	copy(q.ID.Source[:], from.Addr().AsSlice())
	copy(q.ID.Destination[:], to.Addr().AsSlice())
	return q
}

// lookUp finds a socket in the table of all. See proc_net(5).
func lookUp(from, to netip.AddrPort) Socket {
	const ownerColumn, inodeColumn = 7, 9
	path := "/proc/net/tcp"
	if from.Addr().Is6() {
		path += "6"
	}
	table, _ := os.ReadFile(path) // without it, no socket is found
	want := tableAddress(from) + " " + tableAddress(to)
	for line := range strings.Lines(string(table)) {
		if !strings.Contains(line, want) {
			continue
		}
		if fields := strings.Fields(line); len(fields) > inodeColumn {
			owner, err := strconv.ParseUint(fields[ownerColumn], 10, 32)
			if inode, _ := strconv.ParseUint(fields[inodeColumn], 10, 32); err == nil && inode != 0 {
				return Socket{uint32(owner), uint32(inode)}
			}
		}
	}
	return Socket{}
}

func tableAddress(address netip.AddrPort) (text string) {
	for ip := address.Addr().AsSlice(); len(ip) > 0; ip = ip[4:] {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(ip))
	}
	return fmt.Sprintf("%s:%04X", text, address.Port())
}
