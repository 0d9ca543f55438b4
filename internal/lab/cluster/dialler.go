package cluster

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"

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
	for _, candidates := range []func(dir string) []string{likelyDescriptors, allDescriptors} {
		for _, n := range nodes {
			if pid := n.PID(); pid != 0 && holds(pid, socket, candidates) {
				return n, true
			}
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

// holds reports whether a process has the socket under one of the candidate descriptors.
func holds(pid int, socket string, candidates func(dir string) []string) bool {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	for _, descriptor := range candidates(dir) {
		if target, _ := os.Readlink(dir + descriptor); target == socket {
			dialledWith.Store(descriptor, nil)
			return true
		}
	}
	return false
}

// dialledWith is the set of descriptors under which any node has dialled.
var dialledWith sync.Map

// likelyDescriptors spares most connections the search through all of a node's
// descriptors, which takes tens of milliseconds with 8,000 clients. A new socket
// takes the lowest free one: where a peer's connection was, or else the last.
func likelyDescriptors(dir string) (descriptors []string) {
	const first, last = 96, 32
	for descriptor := range dialledWith.Range {
		descriptors = append(descriptors, descriptor.(string))
	}
	for i := range first {
		descriptors = append(descriptors, strconv.Itoa(i))
	}
	if info, err := os.Stat(dir); err == nil && info.Size() > first { // Linux 6.2 gives their count as the size
		for i := range 2 * last {
			descriptors = append(descriptors, strconv.Itoa(int(info.Size())-last+i))
		}
	}
	return descriptors
}

func allDescriptors(dir string) (descriptors []string) {
	entries, _ := os.ReadDir(dir) // a process that has just died holds nothing
	for _, entry := range entries {
		descriptors = append(descriptors, entry.Name())
	}
	return descriptors
}
