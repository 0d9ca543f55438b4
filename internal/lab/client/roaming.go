package client

import (
	"context"
	"log/slog"
	"net"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	swapline "github.com/swapline/swapline/client"
)

// dialRoaming connects with a client that is given every endpoint and chooses for itself.
func (d Dialer) dialRoaming(ctx context.Context, done func(Conn, error)) {
	if !d.Stock {
		d.dialRoamer(ctx, done)
		return
	}
	go func() {
		conn, err := d.dialPackage(ctx)
		d.Loop.Post(func() { done(conn, err) })
	}()
}

// dialPackage connects with package client itself.
func (d Dialer) dialPackage(ctx context.Context) (Conn, error) {
	secure, err := d.Target.TLS()
	if err != nil {
		return nil, err
	}
	conn, err := swapline.NewConn(swapline.Config{
		Endpoints: d.Target.Endpoints, TLS: secure, NoDiscovery: true, IdleProbe: d.IdleProbe,
		Logger: slog.New(slog.DiscardHandler),
		Dial:   func(ctx context.Context, _, address string) (net.Conn, error) { return d.dialTCP(ctx, address) },
	})
	if err != nil {
		return nil, err
	}
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, version.APIVersion)
	c := &stockConn{loop: d.Loop, grpc: conn}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.calls, c.ready = c.ctx, func() bool { return c.ctx.Err() == nil }
	if d.Target.Token != "" {
		c.UseToken(d.Target.Token)
	}
	context.AfterFunc(c.ctx, conn.Close)

	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if _, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest)); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
