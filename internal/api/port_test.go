package api_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func (h harness) expectPage(n *cluster.Node, method, path string, code int, text string) {
	h.t.Helper()
	// Like curl and Prometheus, this client offers HTTP/2 under TLS.
	transport := &http.Transport{TLSClientConfig: h.ClientTLS(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(must(http.NewRequestWithContext(h.ctx, method, n.ClientURL+path, nil)))
	h.expect(path, err, nil)
	defer response.Body.Close()
	if body := string(must(io.ReadAll(response.Body))); response.StatusCode != code || !strings.Contains(body, text) {
		h.t.Errorf("%s %s = %d %.300q, want %d and %q", method, path, response.StatusCode, body, code, text)
	}
}

func TestHTTPSharesThePort(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			h := start(t, cluster.Options{Size: 1, TLS: secure})
			n := h.Node(0)
			must(h.client(n).Put(h.ctx, "key", "value"))
			if got := must(grpc_health_v1.NewHealthClient(n.Conn()).Check(h.ctx, nil)).Status; got != grpc_health_v1.HealthCheckResponse_SERVING {
				t.Errorf("gRPC health is %v", got)
			}
			for path, text := range map[string]string{
				"/health":                   `{"health":"true","reason":""}`,
				"/version":                  `"etcdcluster":"3.7.0"`,
				"/livez":                    "ok\n",
				"/readyz?verbose":           "[+]non_learner ok\nok\n",
				"/readyz/linearizable_read": "ok\n",
				"/metrics":                  `grpc_server_handled_total{grpc_code="OK",grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"} 1`,
			} {
				h.expectPage(n, http.MethodGet, path, http.StatusOK, text)
			}
			h.expectPage(n, http.MethodPut, "/health", http.StatusMethodNotAllowed, "")
		})
	}
}

func TestHealthNamesWhatIsWrong(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	n := h.follower()
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 42, Alarm: pb.AlarmType_CORRUPT}
	must(pb.NewMaintenanceClient(n.Conn()).Alarm(h.ctx, alarm))
	awaitFailure := func(path, text string) {
		h.expect(path, cluster.Poll(h.ctx, func() error {
			if _, err := n.Get(h.ctx, path); err == nil || !strings.Contains(err.Error(), text) {
				return fmt.Errorf("got %w, want %q", err, text)
			}
			return nil
		}), nil)
	}
	awaitFailure("/health", "ALARM CORRUPT")
	awaitFailure("/readyz", "[-]data_corruption failed")
	alarm.Action = pb.AlarmRequest_DEACTIVATE
	must(pb.NewMaintenanceClient(n.Conn()).Alarm(h.ctx, alarm))
	for _, other := range h.Others(n) {
		other.Kill()
	}
	awaitFailure("/health?exclude=CORRUPT", "RAFT NO LEADER")
	awaitFailure("/readyz", "[-]linearizable_read failed")
	h.expectPage(n, http.MethodGet, "/health?serializable=true&exclude=CORRUPT", http.StatusOK, `"true"`)
	h.expectPage(n, http.MethodGet, "/readyz?exclude=linearizable_read&exclude=data_corruption", http.StatusOK, "ok")
	h.expectPage(n, http.MethodGet, "/livez", http.StatusOK, "ok")
}

func TestClientsCannotTakeEveryFileDescriptor(t *testing.T) {
	const limit = 200
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	client := h.client(n)
	must(client.Put(h.ctx, "key", "before"))
	h.expect("lower the limit", unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil), nil)
	var last net.Conn
	for range 2 * limit {
		last = must(net.Dial("tcp", strings.TrimPrefix(n.ClientURL, "http://")))
		defer last.Close()
	}
	h.expect("set a deadline", last.SetReadDeadline(time.Now().Add(20*time.Second)), nil)
	h.expect("the last connection", second(last.Read(make([]byte, 1))), io.EOF)
	// Defragmenting opens files, and so shows that some were kept back.
	must(pb.NewMaintenanceClient(client.ActiveConnection()).Defragment(h.ctx, &pb.DefragmentRequest{}))
	must(client.Put(h.ctx, "key", "after"))
}
