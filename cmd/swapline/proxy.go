package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/proxy"
)

type proxyCommand struct {
	Endpoints []string `required:"" placeholder:"URL" env:"SWAPLINE_ENDPOINTS" help:"Client URLs of the replicas."`

	Listen config.URLs `name:"listen-client-urls" default:"http://127.0.0.1:23790" help:"Also takes unix://PATH."`

	Zone     string `help:"This machine's zone, whose replicas the proxy prefers."`
	Discover bool   `default:"true" negatable:"" help:"Also use other replicas, and prefer read replicas."`
	clientTLS
}

func (c *proxyCommand) Run(ctx context.Context) error {
	if _, err := c.config(); err != nil { // before anything listens
		return err
	}
	var listeners []net.Listener
	for _, url := range c.Listen {
		listener, err := listenLocally(url)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners = append(listeners, listener)
	}
	if len(listeners) == 0 {
		return errors.New("--listen-client-urls is empty")
	}
	upstream := client.Config{
		Endpoints: c.urls(c.Endpoints), LoadTLS: c.config, Zone: c.Zone, NoDiscovery: !c.Discover,
		IdleProbe: proxy.IdleProbe,
	}
	slog.Info("the proxy is listening", "urls", c.Listen.String())
	return proxy.Serve(ctx, upstream, c.Cert != "", listeners...)
}

func listenLocally(url config.URL) (net.Listener, error) {
	switch {
	case url.TLS:
		return nil, fmt.Errorf("%s: the proxy serves its own machine, without TLS: write http:// or unix://", url)
	case url.Unix:
		return proxy.ListenUnix(url.Address)
	}
	return net.Listen("tcp", url.Address)
}
