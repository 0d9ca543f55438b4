package rpc

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func TestProxiedConnectionCountsBothItsEnds(t *testing.T) {
	f := start(t, setup{Options: Options{MaxConns: 3}})
	first := must(f.Connect(&Proxied{}))
	if _, err := f.Connect(&Proxied{}); !errors.Is(err, errOverloaded) {
		t.Fatalf("four descriptors of three: got %v", err)
	}
	first.Close()
	waittest.Until(t, "the places to be freed", f.idle)
	must(f.Connect(&Proxied{})).Close()
}

func TestProbesAreAnsweredWhileClientsHoldEveryConnection(t *testing.T) {
	f := start(t, setup{Options: Options{MaxConns: 1}})
	f.raw().sync()
	probes := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = f.Serve(Listener{Listener: probes, HTTPOnly: true}) }()
	response, err := http.Get("http://" + probes.Addr().String() + "/livez")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}
