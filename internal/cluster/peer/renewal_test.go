package peer

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swapline/swapline/internal/certs"
	"github.com/swapline/swapline/internal/certs/certstest"
)

// pipes are Sockets with one listener, which work on synctest's clock.
type pipes struct {
	TCP
	dialled chan net.Conn
	closed  chan struct{}
}

func (p pipes) Listen(string) (net.Listener, error) { return p, nil }
func (p pipes) Addr() net.Addr                      { return &net.TCPAddr{} }
func (p pipes) Close() error                        { close(p.closed); return nil }

func (p pipes) Dial(context.Context, string, time.Duration) (net.Conn, error) {
	near, far := net.Pipe()
	p.dialled <- far
	return near, nil
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialled:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// A certified is a Network whose certificate is in files.
type certified struct {
	*Network
	files certstest.Pair
}

func (c certified) use(t *testing.T, next certstest.Pair) {
	certstest.Replace(t, c.files.CertFile, next.CertFile)
	certstest.Replace(t, c.files.KeyFile, next.KeyFile)
}

const certificateLife = 6 * time.Minute

// withCertified has a story start with one connection. The certificate of one end is short, and the other's is not.
func withCertified(
	t *testing.T, short Identity, story func(ca certstest.Pair, list string, c certified, ends [2]*Conn),
) {
	synctest.Test(t, func(t *testing.T) {
		ca, sockets := certstest.Authority(t, "ca"), pipes{dialled: make(chan net.Conn, 8), closed: make(chan struct{})}
		logger, list, all := slog.New(slog.DiscardHandler), ca.Revoke(t), map[Identity]certified{}
		for _, id := range []Identity{alice, bob} {
			own := ca.Issue(t, "replica")
			if id == short {
				own = ca.IssueUntil(t, "replica", time.Now().Add(certificateLife))
			}
			files := certs.Files{Cert: own.CertFile, Key: own.KeyFile, Authorities: ca.CertFile, Revocations: list}
			store, err := certs.Open(files, logger)
			if err != nil {
				t.Fatal(err)
			}
			all[id] = certified{New(Options{
				Identity: func() Identity { return id }, ServerTLS: store.Server(), ClientTLS: store.Client,
				Certificates: store, Sockets: sockets, Logger: logger, Metrics: prometheus.NewRegistry(),
			}), own}
			defer all[id].Close()
		}
		accepted := make(chan *Conn, 1)
		all[bob].Handle(Feed, func(ctx context.Context, conn *Conn) {
			accepted <- conn
			conn.AwaitClose()
		})
		_, stop := serve(t, all[bob].Network, "https://127.0.0.1:1")
		dialled, err := all[alice].Dial(t.Context(), Address{URL: "https://127.0.0.1:1"}, Feed)
		if err != nil {
			t.Fatal(err)
		}
		go dialled.AwaitClose()
		story(ca, list, all[short], [2]*Conn{dialled, <-accepted})
		dialled.Close()
		stop()
		time.Sleep(time.Second) // for the stores' timers to stop
	})
}

// Promises: access-3.
func TestAConnectionLastsWhileEitherEndRenewsItsCertificateAndNoLonger(t *testing.T) {
	for _, short := range []Identity{alice, bob} {
		withCertified(t, short, func(ca certstest.Pair, _ string, c certified, ends [2]*Conn) {
			for range 5 {
				time.Sleep(certificateLife - 10*time.Second)
				c.use(t, ca.IssueUntil(t, "replica", time.Now().Add(certificateLife)))
			}
			time.Sleep(certificateLife - time.Second)
			if ends[0].closed() || ends[1].closed() {
				t.Errorf("the connection has closed, though member %d renewed in time", short.Member)
			}
			time.Sleep(2 * time.Second)
			if !ends[0].closed() || !ends[1].closed() {
				t.Errorf("the connection outlives the last certificate of member %d", short.Member)
			}
		})
	}
}

func TestAConnectionEndsWhenItsRenewedCertificateIsRevoked(t *testing.T) {
	for _, short := range []Identity{alice, bob} {
		withCertified(t, short, func(ca certstest.Pair, list string, c certified, ends [2]*Conn) {
			renewed := ca.Issue(t, "replica")
			c.use(t, renewed)
			time.Sleep(2 * certificateLife)
			open := !ends[0].closed()
			certstest.Replace(t, list, ca.Revoke(t, renewed))
			time.Sleep(time.Second)
			if !open || !ends[0].closed() || !ends[1].closed() {
				t.Errorf("open before the revocation: %t, and after it: %t", open, !ends[0].closed())
			}
		})
	}
}
