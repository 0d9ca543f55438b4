package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"testing"
)

func TestReturningOneBorrowedReplySpoilsNoOther(t *testing.T) {
	server, client := newNetwork(t, bob), newNetwork(t, alice)
	server.HandleCall(CallScan, func(_ context.Context, _ Identity, body []byte) ([]byte, error) {
		return append(Borrow(len(body)), body...), nil
	})
	to, _ := serve(t, server, plain)
	var group sync.WaitGroup
	for _, size := range []int{1, 1<<minPooled - messageHeader, 1 << minPooled, 10_000, 12_000, pieceSize, pieceSize + 1, pieceSize + 10_000, 4 * pieceSize} {
		group.Go(func() {
			var sent, kept []byte
			for range 50 {
				body := make([]byte, size)
				_, _ = rand.Read(body)
				got, err := client.Call(t.Context(), to, CallScan, body)
				if err != nil || !bytes.Equal(got, body) || !bytes.Equal(kept, sent) {
					t.Errorf("%d bytes: this reply or the last has changed (%v)", size, err)
					return
				}
				Return(kept)
				sent, kept = body, got
			}
		})
	}
	group.Wait()
}
