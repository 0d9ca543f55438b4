package api

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
)

// The transport's limits are etcd's, which its clients are configured to match.
const (
	maxMessageBytes = maxWriteBytes + 512<<10
	minPingInterval = 5 * time.Second
	idlePingAfter   = 2 * time.Hour
	pingTimeout     = 20 * time.Second
)

const (
	// A long-lived stream keeps its worker, so workers must outnumber the streams.
	streamWorkers = 17000
	// Fixed windows stop the server from probing each connection's bandwidth.
	window          = 1 << 20
	readBufferBytes = 4 << 10
	headerTableSize = 1024
)

func newRPCServer() *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(finishedTLS{}),
		grpc.NumStreamWorkers(streamWorkers),
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(window),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.HeaderTableSize(headerTableSize),
		grpc.ConnectionTimeout(greetingTimeout),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxSendMsgSize(math.MaxInt32),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: idlePingAfter, Timeout: pingTimeout}),
	)
}

// finishedTLS tells gRPC about a handshake that the port has already made.
type finishedTLS struct{}

func (finishedTLS) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return conn, nil, nil
	}
	return conn, credentials.TLSInfo{State: secure.ConnectionState()}, nil
}

func (finishedTLS) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (finishedTLS) Info() credentials.ProtocolInfo            { return credentials.ProtocolInfo{} }
func (f finishedTLS) Clone() credentials.TransportCredentials { return f }
func (finishedTLS) OverrideServerName(string) error           { return errors.ErrUnsupported }
