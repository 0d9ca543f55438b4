package cluster

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// findDialler returns the node whose process holds the other end of a
// loopback connection, or nil if it is not a node's. It reports false if that
// end has already been closed: nobody can tell whose bytes those are, so they
// must not be let through a partition.
func findDialler(conn *net.TCPConn, nodes []*Node) (*Node, bool) {
	socket := farSocket(conn)
	if socket == "" {
		return nil, false
	}
	for _, n := range nodes {
		if pid := n.PID(); pid != 0 && holds(pid, socket) {
			return n, true
		}
	}
	return nil, farSocket(conn) == socket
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
		_      [4]uint32
		Inode  uint32
	}
)

// farSocket names the other end as /proc/PID/fd does, or is "" if no process
// holds it. It asks the kernel for that one socket: reading /proc/net/tcp takes
// so long on a busy machine that handshakes time out, and are dialled again.
func farSocket(conn *net.TCPConn) string {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return listedSocket(conn) // some sandboxes have no sock_diag
	}
	defer unix.Close(fd)
	query, _ := binary.Append(nil, binary.NativeEndian, queryFarEnd(conn)) // fixed-size fields cannot fail
	if _, err := unix.Write(fd, query); err != nil {
		return ""
	}
	var reply socketReply
	buffer := make([]byte, binary.Size(reply))
	if _, err := unix.Read(fd, buffer); err != nil {
		return ""
	}
	_, _ = binary.Decode(buffer, binary.NativeEndian, &reply) // the buffer has its size
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY || reply.Inode == 0 {
		return ""
	}
	return fmt.Sprintf("socket:[%d]", reply.Inode)
}

func queryFarEnd(conn *net.TCPConn) socketQuery {
	const anything = math.MaxUint32
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: anything}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	query.ID.Cookie = [2]uint32{anything, anything}
	binary.BigEndian.PutUint16(query.ID.SourcePort[:], uint16(far.Port))
	binary.BigEndian.PutUint16(query.ID.DestinationPort[:], uint16(near.Port))
	copy(query.ID.Source[:], far.IP.To4())
	copy(query.ID.Destination[:], near.IP.To4())
	return query
}

// listedSocket is farSocket by way of the table of all sockets.
func listedSocket(conn *net.TCPConn) string {
	const inodeColumn = 9
	table, _ := os.ReadFile("/proc/net/tcp") // without it, no process is found
	want := tableAddress(conn.RemoteAddr()) + " " + tableAddress(conn.LocalAddr())
	for line := range strings.Lines(string(table)) {
		if !strings.Contains(line, want) {
			continue
		}
		if fields := strings.Fields(line); len(fields) > inodeColumn && fields[inodeColumn] != "0" {
			return "socket:[" + fields[inodeColumn] + "]"
		}
	}
	return ""
}

func tableAddress(address net.Addr) string {
	tcp := address.(*net.TCPAddr)
	ip := tcp.IP.To4()
	return fmt.Sprintf("%02X%02X%02X%02X:%04X", ip[3], ip[2], ip[1], ip[0], tcp.Port)
}

func holds(pid int, socket string) bool {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	descriptors, _ := os.ReadDir(dir) // a process that has just died holds nothing
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(dir + descriptor.Name()); target == socket {
			return true
		}
	}
	return false
}
