package cluster

import (
	"fmt"
	"net"
	"os"

	local "github.com/swapline/swapline/internal/loopback"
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

// farSocket names the other end as /proc/PID/fd does, or is "" if no process holds it.
func farSocket(conn *net.TCPConn) string {
	if socket, held := local.FarEnd(conn); held {
		return fmt.Sprintf("socket:[%d]", socket.Inode)
	}
	return ""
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
