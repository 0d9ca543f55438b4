package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// reloadingTLS takes its configuration anew for each handshake.
type reloadingTLS struct {
	credentials.TransportCredentials
	config *Config
	// last is the newest that has loaded, so that a half-finished rotation breaks nothing.
	last atomic.Pointer[tls.Config]
	// shown is the newest certificate that has, for a configuration that reads it only in the handshake.
	shown atomic.Pointer[tls.Certificate]
}

// newSecurity returns the credentials for endpoints that use TLS.
func newSecurity(config *Config) (credentials.TransportCredentials, error) {
	if config.LoadTLS == nil {
		return credentials.NewTLS(config.TLS), nil
	}
	first, err := config.LoadTLS()
	r := &reloadingTLS{TransportCredentials: credentials.NewTLS(first), config: config}
	r.last.Store(first)
	return r, err
}

func (r *reloadingTLS) Clone() credentials.TransportCredentials { return r }

func (r *reloadingTLS) ClientHandshake(
	ctx context.Context, authority string, conn net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	if loaded, err := r.config.LoadTLS(); err != nil {
		r.config.Logger.Warn("swapline: keeping the previous certificates", "error", err)
	} else {
		r.last.Store(loaded)
	}
	config := r.last.Load().Clone()
	if config != nil && config.GetClientCertificate != nil {
		read := config.GetClientCertificate
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificate, err := read(request)
			if err == nil {
				r.shown.Store(certificate)
			} else if previous := r.shown.Load(); previous != nil {
				return previous, nil
			}
			return certificate, err
		}
	}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, conn)
}
