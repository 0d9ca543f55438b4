package server

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"

	"github.com/swapline/swapline/internal/config"
	"github.com/swapline/swapline/internal/rpc"
)

// A port is a URL to listen on, and the flag that names it.
type port struct {
	config.URL
	flag string
}

const httpFlag, metricsFlag = "--listen-client-http-urls", "--listen-metrics-urls"

func portsOf(flag string, urls config.URLs) (ports []port) {
	for _, u := range urls {
		ports = append(ports, port{u, flag})
	}
	return ports
}

func (s Server) clientPorts() []port {
	ports := portsOf("--listen-client-urls", s.Settings.ListenClientURLs)
	ports = append(ports, portsOf(httpFlag, s.Settings.ListenClientHTTPURLs)...)
	return append(ports, portsOf(metricsFlag, s.Settings.ListenMetricsURLs)...)
}

// listen returns the listeners that it opened, even with an error.
func (s Server) listen() (listeners []rpc.Listener, err error) {
	for _, p := range s.clientPorts() {
		// Such a port gives no access to the store, as in etcd.
		listener := rpc.Listener{HTTPOnly: p.flag == metricsFlag || p.flag == httpFlag && !s.Settings.EnableGRPCGateway}
		if p.TLS {
			listener.TLS, listener.Tracker = s.Certificates.Client.Server(), s.tracker
		}
		if listener.Listener, err = p.open(); err != nil {
			return listeners, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

func (p port) open() (net.Listener, error) {
	if p.Unix {
		removeIfStale(p.Address)
	}
	listener, err := net.Listen(p.Network(), p.Address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.flag, err)
	}
	return listener, nil
}

// removeIfStale removes the socket that a killed process left. Anything else is for Listen to report.
func removeIfStale(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return
	}
	if conn, err := net.Dial("unix", path); err == nil {
		conn.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path)
	}
}

func closeAll(listeners []rpc.Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}
