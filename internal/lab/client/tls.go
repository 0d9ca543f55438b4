package client

import (
	"crypto/tls"
	"crypto/x509"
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
		verifyOnce(config)
		d.Loop.tlsConfigs[target] = config
	}
	return config, err
}

// verifyOnce has a configuration check a server's chain only when it differs from the last one that passed.
// Every handshake still proves that the server has the certificate's key.
func verifyOnce(config *tls.Config) {
	var passed *x509.Certificate
	config.InsecureSkipVerify = true //nolint:gosec // VerifyConnection does it
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if leaf.Equal(passed) {
			return nil
		}
		options := x509.VerifyOptions{DNSName: config.ServerName, Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		_, err := leaf.Verify(options)
		if err == nil {
			passed = leaf
		}
		return err
	}
}

// takeConn returns a connection with no socket yet. With TLS it has its hello, which may have been prepared.
func (l *Loop) takeConn(secure *tls.Config) *leanConn {
	prepared := l.hellos[secure]
	switch {
	case secure == nil:
		return newLeanConn(l)
	case len(prepared) == 0:
		return l.newSecureConn(secure)
	}
	conn := prepared[0]
	prepared[0], l.hellos[secure] = nil, prepared[1:]
	return conn
}

// A handshake cannot be given up and tried again when input runs out, so it is a coroutine of the loop.
// On goroutines of their own, thousands of them would keep the loop from its processor.
type handshake struct {
	resume func() (_ struct{}, waits bool)
	stop   func()
	err    error
}

func (l *Loop) newSecureConn(config *tls.Config) *leanConn {
	c := newLeanConn(l)
	s, h := &c.socket, &handshake{}
	s.tls, c.handshake = tls.Client(s, config), h
	h.resume, h.stop = iter.Pull(func(yield func(struct{}) bool) {
		s.awaitInput = func() bool { return yield(struct{}{}) }
		h.err = s.tls.Handshake()
		s.awaitInput = nil
	})
	s.drained = true
	h.resume() // as far as the hello; if that fails, so does the first read
	return c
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
