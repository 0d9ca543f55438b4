package api_test

import (
	"net/http"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/api/v3electionpb"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/state/quota"
)

func TestTheUsagePageKeepsToTheGatewaysSettings(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Flags: []string{"--enable-grpc-gateway=false", "--host-whitelist=127.0.0.1"}})
	expectCode := func(what string, want int, change func(*http.Request)) {
		request := must(http.NewRequestWithContext(h.ctx, http.MethodGet, h.Node(0).ClientURL+"/status/usage", nil))
		change(request)
		reply, err := http.DefaultClient.Do(request)
		h.expect(what, err, nil)
		defer reply.Body.Close()
		if reply.StatusCode != want {
			t.Errorf("%s: got %d, want %d", what, reply.StatusCode, want)
		}
	}
	expectCode("a listed host", http.StatusOK, func(*http.Request) {})
	expectCode("another host", http.StatusForbidden, func(r *http.Request) { r.Host = "other.example" })
	h.enableAuth(h.client(h.Node(0)))
	expectCode("a password", http.StatusForbidden, func(r *http.Request) { r.SetBasicAuth("root", password) })
}

func TestObserveCountsAgainstARateLimit(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	conn, name := h.client(h.Node(0)).ActiveConnection(), []byte("e")
	elections := v3electionpb.NewElectionClient(conn)
	must(elections.Campaign(h.ctx, &v3electionpb.CampaignRequest{Name: name}))
	must(admin.ChangeQuota.Call(h.ctx, conn, quota.Change{Rate: &quota.Rate{Pattern: []byte("e/"), Writes: quota.Unlimited}}))
	if _, err := must(elections.Observe(h.ctx, &v3electionpb.LeaderRequest{Name: name})).Recv(); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("with no reads allowed, Observe got the error %v", err)
	}
}
