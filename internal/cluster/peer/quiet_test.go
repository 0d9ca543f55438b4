package peer

import (
	"bytes"
	"testing"
	"time"
)

func TestADirectWriteThatFillsTheSocketNeitherWaitsNorLosesAFrame(t *testing.T) {
	frame := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, directLimit/2) }
	for _, listenURL := range []string{plain, secure} {
		dialled, accepted := pair(t, listenURL)
		outbox := NewOutbox(dialled, 4*directLimit)
		taken := 0
		for ; outbox.Send(frame(taken)); taken++ {
			time.Sleep(10 * burstGap) // so that each is written directly, until the socket is full
		}
		for n := range taken {
			if got, err := accepted.ReadFrame(); !bytes.Equal(got, frame(n)) {
				t.Fatalf("%s: frame %d of %d is wrong: %v", listenURL, n, taken, err)
			}
		}
		outbox.Close()
	}
}
