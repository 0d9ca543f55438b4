package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/lab/cluster"
)

var littleMemory = []string{"GOMEMLIMIT=128MiB"}

// Promises: lease-4.
func TestIdleGatewayWatchesLeaveRoomForKeepAlives(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Env: littleMemory})
	c := h.caller(h.Node(0).ClientURL, nil, false)
	c.post("/v3/lease/grant", `{"ID":1,"TTL":600}`, "header")
	for code := http.StatusOK; code == http.StatusOK; {
		body := strings.NewReader(fmt.Sprintf(`{"create_request":%s}`, keyed("k")))
		reply := must(c.client.Do(must(http.NewRequestWithContext(h.ctx, http.MethodPost, c.url+"/v3/watch", body)))) //nolint:bodyclose // it stays open
		t.Cleanup(func() { _ = reply.Body.Close() })
		code = reply.StatusCode
	}
	c.post("/v3/lease/keepalive", `{"ID":1}`, `"TTL":"600"`)
	c.post("/v3/kv/range", keyed("k"), "header")
}

// Promises: read-8.
func TestIdleObserversLeaveRoomForLargeReads(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Env: littleMemory})
	n, name := h.Node(0), []byte(strings.Repeat("e", 2000))
	client := h.client(n)
	must(client.Put(h.ctx, "large", strings.Repeat("v", 1<<20)))
	must(v3electionpb.NewElectionClient(n.Conn()).Campaign(h.ctx, &v3electionpb.CampaignRequest{Name: name, Lease: int64(must(client.Grant(h.ctx, 600)).ID)}))
	for range 10 { // each connection gets at most half of what is left
		elections := v3electionpb.NewElectionClient(h.client(n).ActiveConnection())
		for err := error(nil); err == nil; {
			_, err = must(elections.Observe(h.ctx, &v3electionpb.LeaderRequest{Name: name})).Recv()
		}
	}
	h.expect("read a large value", second(client.Get(h.ctx, "large")), nil)
}
