package api_test

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: watch-14.
func TestAnOutageEndsOnlyTheGatewaysWatchesWhoseCallersWouldNotice(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	n, c := h.Node(0), h.caller(h.Node(0).ClientURL, nil, false)
	watchAs := func(agent string) *bufio.Reader {
		create := strings.NewReader(fmt.Sprintf(`{"create_request":%s}`, keyed("a")))
		reply := c.with("User-Agent", agent).open("/v3/watch", create)
		t.Cleanup(func() { reply.Close() })
		lines := bufio.NewReader(reply)
		h.expectLine(lines, "created")
		return lines
	}
	etcd3gw, curl := watchAs("python-requests/2.28.1"), watchAs("curl/7.88.1")

	for _, other := range h.Others(n) {
		other.Kill()
	}
	h.expectLine(curl, `"error"`)
	for _, other := range h.Others(n) {
		h.expect("start", other.Start(), nil)
	}
	h.expect("return", cluster.Poll(h.ctx, func() error { return second(h.client(n).Put(h.ctx, "a", "after")) }), nil)
	h.expectLine(etcd3gw, b64("after"))
}
