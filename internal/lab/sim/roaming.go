package sim

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/torture"
)

// roam returns package client's connection to all the machines, which ends with ctx.
func (w *world) roam(ctx context.Context, load torture.Load, idleProbe time.Duration) torture.Roamer {
	config := client.Config{
		Username: load.User, Password: load.Password, IdleProbe: idleProbe, NoDiscovery: true, Logger: w.logger,
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return sockets{w.network, w.clients}.Dial(ctx, address, time.Minute)
		},
	}
	for _, m := range w.machines {
		config.Endpoints = append(config.Endpoints, netip.AddrPortFrom(m.address, clientPort).String())
	}
	conn, err := client.NewConn(config)
	if err != nil {
		panic(err) // only a malformed address can cause this
	}
	context.AfterFunc(ctx, conn.Close)
	return torture.Roamer{ClientConnInterface: conn, LogsIn: true}
}
