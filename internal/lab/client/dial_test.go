package client_test

import (
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
)

// tellingListener hands the test each connection that it accepts.
type tellingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

// silentLeases holds each stream of keep-alives open.
type silentLeases struct{ pb.UnimplementedLeaseServer }

func (silentLeases) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	<-stream.Context().Done()
	return nil
}

// dropInput has the kernel drop every packet for a connection, as a network might.
func dropInput(t *testing.T, conn net.Conn) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	keepNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
	})
	if err != nil {
		t.Skip("this system has no socket filters:", err)
	}
}

func TestAConnectionThatLosesEveryPacketEndsWellWithinALease(t *testing.T) {
	for name, stock := range map[string]bool{"lean": false, "stock": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			port, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			listener, server := tellingListener{port, make(chan net.Conn, 16)}, grpc.NewServer()
			pb.RegisterLeaseServer(server, silentLeases{})
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)

			c := dial(t, client.Target{Endpoints: []string{"http://" + port.Addr().String()}}, stock)
			dropInput(t, <-listener.accepted)
			ended := make(chan struct{})
			c.loop.Post(func() {
				c.conn.Open(pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveResponse{}, func(proto.Message, error) {
					close(ended)
				}).Send(&pb.LeaseKeepAliveRequest{ID: 1})
			})
			select {
			case <-ended:
			case <-time.After(20 * time.Second):
				t.Error("the stream of keep-alives is still open")
			}
		})
	}
}
