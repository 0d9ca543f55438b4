package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	testpb "google.golang.org/grpc/interop/grpc_testing"
)

// A holdingTracker holds its connections when the test says so.
type holdingTracker struct {
	mu      sync.Mutex
	hold    context.Context
	hangUps []func()
}

func (h *holdingTracker) Forget(*tls.Conn) {}

func (h *holdingTracker) Track(_ *tls.Conn, hangUp, _ func()) [][]*x509.Certificate {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hangUps = append(h.hangUps, hangUp)
	return nil
}

func (h *holdingTracker) Hold() context.Context {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.hold
}

// begin returns the function that ends the hold, which first closes every connection if revoked is set.
func (h *holdingTracker) begin() (end func(revoked bool)) {
	hold, release := context.WithCancel(context.Background())
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hold = hold
	hangUps := h.hangUps
	return func(revoked bool) {
		if revoked {
			for _, hangUp := range hangUps {
				hangUp()
			}
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.hold = nil
		release()
	}
}

func startHolding(t *testing.T, with setup) (*fixture, *holdingTracker) {
	with.tls = mutualTLS()
	f, tracker := newFixture(t, with), new(holdingTracker)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	f.addr = listener.Addr().String()
	go func() { _ = f.Serve(Listener{Listener: listener, TLS: with.tls, Tracker: tracker}) }()
	return f, tracker
}

// expectHeld runs step during a hold, which it must not outlast. It returns the error of the step.
func expectHeld(t *testing.T, tracker *holdingTracker, revoked bool, begin func(), step func() error) error {
	t.Helper()
	end := tracker.begin()
	begin()
	outcome := make(chan error, 1)
	go func() { outcome <- step() }()
	select {
	case err := <-outcome:
		t.Errorf("during the hold, it ended with %v", err)
		outcome <- err
	case <-time.After(200 * time.Millisecond):
	}
	end(revoked)
	return <-outcome
}

func TestAHeldCallIsTakenUpOnlyIfItsConnectionIsKept(t *testing.T) {
	var handled atomic.Int32
	f, tracker := startHolding(t, setup{
		Options: Options{HTTP: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { handled.Add(1) })},
		service: service{unary: func(context.Context, *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
			handled.Add(1)
			return &testpb.SimpleResponse{}, nil
		}},
	})
	client := f.client()
	web := http.Client{Transport: &http.Transport{TLSClientConfig: f.tls.Clone()}}
	defer web.CloseIdleConnections()
	for name, call := range map[string]func() error{
		"gRPC": func() error {
			_, err := client.UnaryCall(t.Context(), asking(1))
			return err
		},
		"HTTP/1": func() error {
			reply, err := web.Post("https://"+f.addr, "text/plain", nil)
			if err == nil {
				reply.Body.Close()
			}
			return err
		},
	} {
		handled.Store(0)
		if err := call(); err != nil {
			t.Fatal(err)
		}
		if err := expectHeld(t, tracker, false, func() {}, call); err != nil {
			t.Errorf("%s: a connection that was kept got %v", name, err)
		}
		if err := expectHeld(t, tracker, true, func() {}, call); err == nil || handled.Load() != 2 {
			t.Errorf("%s: a revoked connection got %v, and %d calls were handled", name, err, handled.Load())
		}
	}
}

func TestAHeldStreamIsSentNothing(t *testing.T) {
	send := make(chan struct{})
	f, tracker := startHolding(t, setup{service: service{duplex: func(stream duplexStream) error {
		for range 2 {
			<-send
			_ = stream.Send(&testpb.StreamingOutputCallResponse{})
		}
		return nil
	}}})
	stream := must(f.client().FullDuplexCall(t.Context()))
	send <- struct{}{}
	must(stream.Recv())
	err := expectHeld(t, tracker, false, func() { close(send) }, func() error {
		_, err := stream.Recv()
		return err
	})
	if err != nil {
		t.Errorf("after the hold: %v", err)
	}
}
