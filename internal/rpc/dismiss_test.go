package rpc

import (
	"crypto/tls"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
)

// Over TLS, curl, Prometheus and the kubelet's probes offer HTTP/2 first.
func TestADismissedServerGivesPagesToClientsThatOfferBothVersions(t *testing.T) {
	config := mutualTLS()
	perClient := config.Clone()
	perClient.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return config, nil }
	for _, served := range []*tls.Config{config, perClient} {
		f := start(t, setup{tls: served})
		f.Dismiss(t.Context(), 0, func(*Stream) {})

		transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true}
		t.Cleanup(transport.CloseIdleConnections)
		response, err := (&http.Client{Transport: transport}).Get("https://" + f.addr + "/livez")
		if err != nil {
			t.Fatal(err)
		}
		got := string(must(io.ReadAll(response.Body)))
		if response.Body.Close(); got != "HTTP/1.1 /livez tls=true " {
			t.Errorf("got %q", got)
		}
		if _, err := f.client().UnaryCall(t.Context(), new(testpb.SimpleRequest)); status.Code(err) != codes.Unavailable {
			t.Errorf("a gRPC call ended with %v", err)
		}
	}
}

func TestAStreamThatKeepsComingBackIsMovedTwice(t *testing.T) {
	c := &conn{server: start(t, setup{}).Server}
	for i, want := range []bool{true, true, false, false} {
		c.lastID = uint32(2*i + 1)
		s := new(Stream)
		s.conn, s.id = c, c.lastID
		for range 2 { // a move may be put off
			if got := s.MayMove(time.Hour); got != want {
				t.Errorf("after %d moves, MayMove gave %v", i, got)
			}
		}
	}
}
