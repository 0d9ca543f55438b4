package peer

import (
	"bytes"
	"context"
	"sync"
	"testing"
)

func TestCallsWithoutAGoroutineAreAnsweredInAnyOrderAndSize(t *testing.T) {
	sizes := []int{1, pieceSize, pieceSize + 1, 40 * pieceSize}
	server, answers := newNetwork(t, Identity{Cluster: 1, Member: 2}), make(chan func(), len(sizes))
	server.StartCall(CallWrite, func(_ context.Context, _ Identity, body []byte, answer Answer) {
		answers <- func() { answer(body, nil) }
	})
	to, _ := serve(t, server, "http://127.0.0.1:0")
	client := newNetwork(t, Identity{Cluster: 1, Member: 1})
	var calls sync.WaitGroup
	var waiting []func()
	for i, size := range sizes {
		calls.Go(func() {
			body := bytes.Repeat([]byte{byte(i)}, size)
			if reply, err := client.Call(t.Context(), to, CallWrite, body); err != nil || !bytes.Equal(reply, body) {
				t.Errorf("a call of %d bytes got %d, and %v", size, len(reply), err)
			}
		})
		waiting = append(waiting, await(t, answers))
	}
	for i := range waiting {
		waiting[len(waiting)-1-i]()
	}
	calls.Wait()
}
