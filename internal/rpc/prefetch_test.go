package rpc

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/swapline/swapline/internal/memory"
)

// A release of Go that moves the fields of crypto/tls would otherwise make quiet connections dearer unnoticed.
func TestTheMemoryInsideTLSIsFound(t *testing.T) {
	f := start(t, setup{tls: mutualTLS()})
	_, err := f.client().UnaryCall(t.Context(), asking(1))
	wantCode(t, err, codes.OK)
	found := f.poller.snapshot()[0].insideTLS
	for i, region := range append(slices.Concat(found.opening[:], found.sealing[:]), found.received) {
		if region == (memory.Region{}) {
			t.Errorf("region %d is missing", i)
		}
	}
}
