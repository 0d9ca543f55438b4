package server

import (
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// systemd hears the notifications of a cluster's first node.
type systemd struct {
	t      *testing.T
	socket net.PacketConn
}

func underSystemd(t *testing.T, flags ...string) (*cluster.Cluster, systemd) {
	t.Parallel()
	path := "@" + rand.Text()
	socket, err := net.ListenPacket("unixgram", path)
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	return clustertest.New(t, cluster.Options{Size: 3, Flags: flags, NodeEnv: func(index int) []string {
		if index > 0 {
			return nil
		}
		return []string{"NOTIFY_SOCKET=" + path}
	}}), systemd{t, socket}
}

func (s systemd) readyWithin(limit time.Duration) bool {
	check(s.t, s.socket.SetReadDeadline(time.Now().Add(limit)))
	for message := make([]byte, 100); ; {
		if n, _, err := s.socket.ReadFrom(message); err != nil || string(message[:n]) == "READY=1" {
			return err == nil
		}
	}
}

func TestSystemdIsToldOfTheStartOnceTheReplicaHasJoined(t *testing.T) {
	c, systemd := underSystemd(t, "--election-timeout=3000")
	check(t, c.Node(0).Start())
	if systemd.readyWithin(2 * time.Second) {
		t.Fatal("it is ready before there is a cluster")
	}
	check(t, c.StartAll())
	if !systemd.readyWithin(time.Minute) {
		t.Fatal("it is never ready")
	}
	_, err := c.Node(0).Get(testContext(t), "/readyz")
	check(t, err)
}

func TestAStartEndsWithoutALeaderSoThatTheNextVoterCanBeStarted(t *testing.T) {
	c, systemd := underSystemd(t, "--election-timeout=250", "--heartbeat-interval=25")
	check(t, c.Node(0).Start())
	if !systemd.readyWithin(time.Minute) {
		t.Fatal("it is never ready")
	}
}
