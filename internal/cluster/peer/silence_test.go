package peer

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

func TestASlowReplyIsNoSilence(t *testing.T) {
	const limit = 500 * time.Millisecond
	to, _ := serveMethod(t, plain, func(_ context.Context, _ Identity, body []byte) ([]byte, error) {
		time.Sleep(4 * limit)
		return body, nil
	})
	client := newNetwork(t, alice)
	ctx, cancel := client.WhileHeard(t.Context(), to, SilenceLimits{Short: limit, Long: limit})
	defer cancel()
	if _, err := client.Call(ctx, to, method, nil); err != nil {
		t.Error(err)
	}
}

func TestAHandshakeThatHangsIsSilence(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, to := newNetwork(t, alice), Address{URL: "http://" + listener.Addr().String()}
	ctx, cancel := client.WhileHeard(t.Context(), to, SilenceLimits{Short: 20 * time.Millisecond, Long: time.Hour})
	defer cancel()
	if _, err := client.Call(ctx, to, method, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
