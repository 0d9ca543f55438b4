package client

import (
	"crypto/tls"
	"iter"
	"net/url"

	"golang.org/x/net/http2"
)

// tlsTarget is all that a TLS configuration depends on.
type tlsTarget struct{ authorities, certificate, host string }

// tlsConfig is nil for an endpoint without TLS.
func (d Dialer) tlsConfig(address *url.URL) (*tls.Config, error) {
	target := tlsTarget{d.Target.CAFile, d.Target.CertFile, address.Hostname()}
	if address.Scheme != "https" {
		return nil, nil
	}
	if known := d.Loop.tlsConfigs[target]; known != nil {
		return known, nil
	}
	config, err := d.Target.TLS()
	if err == nil {
		config.ServerName, config.NextProtos = target.host, []string{http2.NextProtoTLS}
		d.Loop.tlsConfigs[target] = config
	}
	return config, err
}

// A handshake cannot be given up and tried again when input runs out, so it is a coroutine of the loop.
// On goroutines of their own, thousands of them would keep the loop from its processor.
type handshake struct {
	resume func() (_ struct{}, waits bool)
	stop   func()
	err    error
}

func (c *leanConn) beginHandshake(config *tls.Config) {
	s, h := &c.socket, &handshake{}
	s.tls, c.handshake = tls.Client(s, config), h
	h.resume, h.stop = iter.Pull(func(yield func(struct{}) bool) {
		s.awaitInput = func() bool { return yield(struct{}{}) }
		h.err = s.tls.Handshake()
		s.awaitInput = nil
	})
	s.drained = true
	c.shakeHands()
}

// shakeHands goes as far as the input allows, and reports whether the handshake has succeeded.
func (c *leanConn) shakeHands() bool {
	h := c.handshake
	if _, waits := h.resume(); waits {
		return false
	}
	if c.handshake = nil; h.err != nil {
		c.fail(h.err)
		return false
	}
	c.writePreface()
	return true
}
