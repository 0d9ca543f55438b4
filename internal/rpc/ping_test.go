package rpc

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/swapline/swapline/internal/wait/waittest"
)

func (f *fixture) holdsProbe() (held bool) {
	f.eachConn(func(c *conn) { held = held || !c.ping.heldSince.IsZero() })
	return held
}

func TestProbeAnswerIsHeldUntilTrafficOrTime(t *testing.T) {
	for name, release := range map[string]func(*fixture, *rawClient){
		"traffic": func(_ *fixture, c *rawClient) { c.call(unaryPath, asking(probeBytes)) },
		"time":    func(f *fixture, _ *rawClient) { f.sweep(time.Now().Add(probeHold + time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, setup{})
			c := f.raw()
			_ = c.framer.WritePing(false, bandwidthProbe)
			_ = c.framer.WritePing(false, [8]byte{9})
			if first := await[*http2.PingFrame](c, nil); first.Data != [8]byte{9} {
				t.Fatalf("the first answer is to %v", first.Data)
			}
			release(f, c)
			if second := await[*http2.PingFrame](c, nil); second.Data != bandwidthProbe || !second.IsAck() {
				t.Errorf("got %v", second)
			}
		})
	}
}

// This also shows that grpc-go's probe is still the one that we look for.
func TestClientKeepaliveWorksWhileAProbeIsHeld(t *testing.T) {
	t.Parallel()
	const shortestInterval = 10 * time.Second // that grpc-go allows
	f := start(t, setup{})
	client := f.client(grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: shortestInterval, Timeout: 2 * time.Second}))
	stream := must(client.FullDuplexCall(t.Context()))
	_ = stream.Send(streamAsking(1))
	must(stream.Recv())
	waittest.Until(t, "the client's probe", f.holdsProbe)
	time.Sleep(shortestInterval + 3*time.Second)
	if !f.holdsProbe() {
		t.Fatal("the probe was answered, or the connection is gone")
	}
	_ = stream.Send(streamAsking(1))
	must(stream.Recv())
}
