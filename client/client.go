// Package client is a client for Swapline with which the failure of a replica fails no call.
//
// The servers replace a dead leader in under half a second, but etcd's client waits for tens of seconds on a
// connection that has gone silent, and cannot repeat a write whose reply was lost. This package keeps etcd's types, so
// `concurrency` and existing code work with it, and replaces what lies beneath them:
//
//   - It uses one replica at a time, in its own zone if it can, and leaves a silent one within a second.
//   - A call goes on until it is answered or its context ends. A slow read of one key is also sent to a second replica.
//   - A write carries an ID, so the cluster applies it once however often it is sent.
//   - Watches and keep-alives move with it, and miss nothing.
//
// [Client.Register] holds a lease and its keys, and [Client.Follow] keeps a prefix in memory.
package client

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// Config describes a client. Only Endpoints is required.
type Config struct {
	// Endpoints are client URLs of some replicas. One with no scheme uses TLS if that is set.
	Endpoints []string
	TLS       *tls.Config
	// LoadTLS, in its place, is called for each connection, so that a change of authority needs no restart.
	// If it fails, the last configuration stays.
	LoadTLS func() (*tls.Config, error)
	// Username and Password log in. Without them, the certificate in TLS names the user.
	Username, Password string
	// Token, in their place, returns a token such as a JWT. It is asked again for each stream, and after a refusal.
	// While it fails or is slow, the last token is used until a replica refuses that. Streams then wait for the next.
	Token func(context.Context) (string, error)

	// Zone is where this program runs, as the replicas' --zone spells it.
	Zone string
	// NoDiscovery keeps the client to Endpoints. Otherwise it learns of the other replicas, and prefers read replicas.
	NoDiscovery bool
	// IdleProbe is how long a connection with only quiet watches may be silent before it is tested. The default of 15 s
	// suits a fleet. A few important clients can afford 250 ms, and then notice a dark replica within a second.
	// At a second or less, a slow call also dials for its hedge without the random wait that spreads a fleet's dials.
	IdleProbe time.Duration

	// Dial opens a connection. The default is that of [net.Dialer], with each address of a name tried by itself.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Logger hears of moves and of failed dials. The default is [slog.Default].
	Logger *slog.Logger
}

// A Client is etcd's client on top of a [Conn]. Give its embedded field to code that wants etcd's type.
// The client chooses its own endpoints, so SetEndpoints and Sync do not affect it.
type Client struct {
	*clientv3.Client
	conn *Conn
}

// New returns a client. It does not wait for a connection, so it succeeds while the store is down.
func New(config Config) (*Client, error) {
	conn, err := NewConn(config)
	if err != nil {
		return nil, err
	}
	c := &Client{conn: conn}
	// These take the place of etcd's interceptors, and its own connection stays idle.
	options := []grpc.DialOption{grpc.WithUnaryInterceptor(c.invoke), grpc.WithStreamInterceptor(c.newStream)}
	if config.LoadTLS != nil && conn.pool.given[0].secure { // for the calls that go to one replica
		options = append(options, grpc.WithTransportCredentials(conn.pool.security))
	}
	c.Client, err = clientv3.New(clientv3.Config{
		Endpoints: config.Endpoints, TLS: config.TLS, DialOptions: options, Logger: zap.NewNop(),
		MaxCallSendMsgSize: math.MaxInt32, // the limit is the replicas'
	})
	if err != nil {
		conn.Close()
		return nil, err
	}
	context.AfterFunc(c.Ctx(), conn.Close) // whichever of the two types is closed
	return c, nil
}

func (c *Client) invoke(
	ctx context.Context, method string, request, reply any,
	to *grpc.ClientConn, direct grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if to == c.ActiveConnection() {
		return c.conn.Invoke(asGoClient(ctx), method, request, reply, options...)
	}
	// It is for one replica, as Status is.
	ctx, err := c.conn.loggedIn(ctx)
	if err != nil {
		return err
	}
	return direct(ctx, method, request, reply, to, options...)
}

func (c *Client) newStream(
	ctx context.Context, desc *grpc.StreamDesc, to *grpc.ClientConn,
	method string, direct grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if to == c.ActiveConnection() {
		return c.conn.NewStream(asGoClient(ctx), desc, method, options...)
	}
	ctx, err := c.conn.loggedIn(ctx)
	if err != nil {
		return nil, err
	}
	return direct(ctx, desc, to, method, options...)
}

// asGoClient adds the header by which a replica knows that the caller reopens its streams, and so may move them.
func asGoClient(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, version.APIVersion)
}

func isGoClient(ctx context.Context) bool {
	return hasHeader(ctx, rpctypes.MetadataClientAPIVersionKey)
}

func hasHeader(ctx context.Context, name string) bool {
	headers, _ := metadata.FromOutgoingContext(ctx)
	return len(headers[name]) > 0
}
