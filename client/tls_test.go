package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestEachConnectionTrustsTheNewestAuthorityThatLoads(t *testing.T) {
	f := start(t, cluster.Options{Size: 1, TLS: true})
	var w wire
	var files atomic.Pointer[tls.Config]
	files.Store(&tls.Config{RootCAs: x509.NewCertPool()})
	load := func() (*tls.Config, error) {
		if loaded := files.Load(); loaded != nil {
			return loaded, nil
		}
		return nil, errors.New("the file is half written")
	}
	c, err := client.New(client.Config{
		Endpoints: f.Endpoints(), LoadTLS: load, Dial: w.dial, Logger: slog.New(slog.DiscardHandler),
	})
	f.check(err)
	defer c.Close()
	brief, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := c.Get(brief, "k"); err == nil {
		t.Error("it has trusted a stranger")
	}
	for _, next := range []*tls.Config{f.ClientTLS(), nil} {
		files.Store(next)
		w.cut()
		w.down.Store(false)
		_, err = c.Get(f.ctx, "k")
		f.check(err)
		_, err = c.Status(f.ctx, f.Endpoints()[0])
		f.check(err)
	}
}

func TestAHalfRenewedCertificateLeavesTheLastInUse(t *testing.T) {
	f := start(t, cluster.Options{Size: 1, TLS: true, MutualTLS: true})
	var w wire
	var halfRenewed atomic.Bool
	sound, config := f.ClientTLS(), f.ClientTLS().Clone()
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		switch {
		case halfRenewed.Load():
			return nil, errors.New("the key does not match")
		case sound.GetClientCertificate != nil:
			return sound.GetClientCertificate(request)
		}
		return &sound.Certificates[0], nil
	}
	load := func() (*tls.Config, error) { return config, nil }
	c, err := client.New(client.Config{Endpoints: f.Endpoints(), LoadTLS: load, Dial: w.dial})
	f.check(err)
	defer c.Close()
	for range 2 {
		_, err = c.Get(f.ctx, "k")
		f.check(err)
		halfRenewed.Store(true)
		w.cut()
		w.down.Store(false)
	}
}
