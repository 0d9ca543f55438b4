package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/swapline/swapline/internal/lab/cluster"
)

// Python's etcd3gw parses each HTTP chunk by itself.
func TestTheGatewaySendsALargeWatchResponseAsOneChunk(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	request := must(http.NewRequestWithContext(h.ctx, http.MethodPost, h.Node(0).ClientURL+"/v3/watch", strings.NewReader(fmt.Sprintf(`{"create_request":%s}`, keyed("k")))))
	conn := must(net.Dial("tcp", request.URL.Host))
	defer conn.Close()
	h.expect("set a deadline", conn.SetDeadline(time.Now().Add(time.Minute)), nil)
	h.expect("watch", request.Write(conn), nil)
	reply := bufio.NewReader(conn)
	for line := ""; line != "\r\n"; {
		line = must(reply.ReadString('\n'))
	}
	value, chunk := strings.Repeat("v", 200_000), ""
	must(h.client(h.Node(0)).Put(h.ctx, "k", value))
	for !strings.Contains(chunk, "events") {
		size := must(strconv.ParseInt(strings.TrimSpace(must(reply.ReadString('\n'))), 16, 64))
		chunk = string(must(io.ReadAll(io.LimitReader(reply, size+int64(len("\r\n"))))))
	}
	if !strings.Contains(chunk, b64(value)) {
		t.Errorf("the event's chunk ends after %d bytes", len(chunk))
	}
}
