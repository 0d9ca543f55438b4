package etcd

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// flowBytes in about a second show that a member is sending, though no message may have come whole.
const flowBytes = 64 << 10

// A member is one endpoint of etcd.
type member struct {
	*grpc.ClientConn
	place int32
	url   string
	// status is its last answer to a greeting.
	status atomic.Pointer[pb.StatusResponse]
	// connections counts those made. examined is the one on which the member was found fit for use, or 0.
	connections, examined atomic.Int64
	examinations          singleflight.Group
	// metrics keeps one connection open, and metricsConnections counts those that it has made.
	metrics            *http.Transport
	metricsConnections atomic.Int64
	// trusted is the last of its processes that was known to have the mirror's history.
	trusted atomic.Pointer[process]
	mark    atomic.Pointer[Mark]
	// received counts the bytes of all its connections.
	received atomic.Int64
}

func (m *member) approved() bool {
	return m.GetState() == connectivity.Ready && m.examined.Load() == m.connections.Load()
}

// before reports whether the member's release is older than a version, or not known.
func (m *member) before(version semver.Version) bool {
	its, err := semver.NewVersion(m.status.Load().GetVersion())
	return err != nil || its.LessThan(version)
}

func (m *member) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	m.connections.Add(1)
	return countingConn{conn, &m.received}, nil
}

func (m *member) dialMetrics(ctx context.Context, network, address string) (net.Conn, error) {
	m.metricsConnections.Add(1)
	return (&net.Dialer{Timeout: greetingLimit}).DialContext(ctx, network, address)
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}
