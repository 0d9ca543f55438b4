package cluster

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"os"
	"strings"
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

// farSocket names the other end as /proc/PID/fd does, or is "" if no process
// holds it.
func farSocket(conn *net.TCPConn) string {
	const inodeColumn = 9
	table, err := os.Open("/proc/net/tcp")
	if err != nil {
		return ""
	}
	defer table.Close()
	want := []byte(tableAddress(conn.RemoteAddr()) + " " + tableAddress(conn.LocalAddr()))
	for lines := bufio.NewScanner(table); lines.Scan(); {
		if !bytes.Contains(lines.Bytes(), want) {
			continue
		}
		if fields := strings.Fields(lines.Text()); len(fields) > inodeColumn && fields[inodeColumn] != "0" {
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
