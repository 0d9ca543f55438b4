package api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: read-8.
func TestASlowReaderOfALargeListInJSONFailsNoOther(t *testing.T) {
	const values, all = 10, `{"key":"AA==","range_end":"AA=="}`
	h := start(t, cluster.Options{Size: 1, Env: []string{"GOMEMLIMIT=512MiB"}})
	c, client := h.caller(h.Node(0).ClientURL, nil, false), h.client(h.Node(0))
	for i := range values {
		must(client.Put(h.ctx, fmt.Sprint("k", i), strings.Repeat("v", 1<<20)))
	}
	slow := c.open("/v3/kv/range", strings.NewReader(all))
	for i, reply := range []io.Reader{c.open("/v3/kv/range", strings.NewReader(all)), slow} {
		if n, err := io.Copy(io.Discard, reply); err != nil || n < values<<20 {
			t.Errorf("reader %d got %d bytes, and the error %v", i, n, err)
		}
	}
}
