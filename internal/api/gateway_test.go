package api_test

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A caller uses the JSON gateway of one replica.
type caller struct {
	harness
	url    string
	client *http.Client
	header http.Header
}

func (h harness) caller(url string, secure *tls.Config, http2 bool) caller {
	transport := &http.Transport{TLSClientConfig: secure.Clone(), ForceAttemptHTTP2: http2}
	h.t.Cleanup(transport.CloseIdleConnections)
	return caller{h, url, &http.Client{Transport: transport}, http.Header{}}
}

func (c caller) with(name, value string) caller {
	c.header = c.header.Clone()
	c.header.Set(name, value)
	return c
}

func (c caller) open(path string, body io.Reader) io.ReadCloser {
	request := must(http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+path, body))
	request.Header = c.header
	return must(c.client.Do(request)).Body //nolint:bodyclose // the caller does
}

// post expects a reply that contains want.
func (c caller) post(path, body, want string) string {
	c.t.Helper()
	reply := c.open(path, strings.NewReader(body))
	defer reply.Close()
	text := strings.NewReplacer(`": `, `":`, `, "`, `,"`).Replace(string(must(io.ReadAll(reply)))) // protojson varies its spaces
	if !strings.Contains(text, want) {
		c.t.Fatalf("%s %.100s: got %.300s, want %s", path, body, text, want)
	}
	return text
}

func (c caller) as(user string) caller {
	var login struct{ Token string }
	reply := c.post("/v3/auth/authenticate", fmt.Sprintf(`{"name":%q,"password":"secret"}`, user), "token")
	c.expect("log in", json.Unmarshal([]byte(reply), &login), nil)
	return c.with("Authorization", login.Token)
}

func b64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func keyed(key string) string { return fmt.Sprintf(`{"key":%q}`, b64(key)) }

func (h harness) expectLine(lines *bufio.Reader, want string) {
	h.t.Helper()
	if line, err := lines.ReadString('\n'); !strings.Contains(line, want) {
		h.t.Fatalf("got %.300s, %v; want %s", line, err, want)
	}
}

// Promises: lock-4.
func TestGatewayActsOnlyAsItsCaller(t *testing.T) {
	t.Parallel()
	authority := certstest.Authority(t, "clients")
	var metrics string
	c := clustertest.New(t, cluster.Options{Size: 1, TLS: true, NodeFlags: func(int) []string {
		return []string{"--listen-metrics-urls", metrics, "--cors", "https://ours.example", "--trusted-ca-file", authority.CertFile, "--client-cert-auth"}
	}})
	metrics = strings.Replace(must(c.SpareURL()), "https", "http", 1)
	h := harnessOf(t, c)
	h.expect("start", c.StartAll(), nil)
	secure := h.ClientTLS().Clone() // as a proxy's might be, with a certificate that opens everything over gRPC
	secure.Certificates = []tls.Certificate{authority.Issue(t, "root").Certificate}
	root := h.clientWith(clientv3.Config{TLS: secure}, h.Node(0))
	h.expect("first read", cluster.Poll(h.ctx, func() error { return second(root.Get(h.ctx, "k")) }), nil)
	plain := h.caller(h.Node(0).ClientURL, secure, false)
	plain.post("/v3/auth/user/add", `{"name":"root","password":"secret"}`, "header")
	plain.post("/v3/auth/user/grant", `{"user":"root","role":"root"}`, "header")
	plain.post("/v3/auth/user/add", `{"name":"alice","password":"secret"}`, "header")
	plain.post("/v3/auth/role/add", `{"name":"own"}`, "header")
	plain.post("/v3/auth/role/grant", fmt.Sprintf(`{"name":"own","perm":{"permType":"READWRITE","key":%q,"range_end":%q}}`, b64("own"), b64("owo")), "header")
	plain.post("/v3/auth/user/grant", `{"user":"alice","role":"own"}`, "header")

	h.caller(metrics, nil, false).post("/v3/kv/put", keyed("k"), "404")
	plain.with("Origin", "https://theirs.example").post("/v3/kv/put", keyed("k"), "not in --cors")
	plain.with("Origin", "https://ours.example").post("/v3beta/kv/put", keyed("k"), `"revision":"2"`)
	plain.post("/v3/auth/enable", "", "header")

	plain.post("/v3/kv/put", keyed("k"), "user name is empty")
	plain.post("/v3/lock/lock", `{"name":"aw==","lease":"1"}`, "user name is empty")
	must(root.Get(h.ctx, "k"))
	plain.as("root").post("/v3/kv/put", keyed("k"), `"revision":"3"`)
	plain.with("Authorization", "stale").post("/v3/kv/put", keyed("k"), "invalid auth token")
	for _, http2 := range []bool{false, true} {
		nobody := h.caller(plain.url, secure, http2)
		nobody.post("/v3/kv/range", keyed("k"), "user name is empty")
		alice := nobody.as("alice")
		alice.post("/v3/kv/put", keyed("own"), "header")
		alice.post("/v3/kv/range", keyed("k"), "permission denied")
		alice.post("/v3/lock/lock", fmt.Sprintf(`{"name":%q}`, b64(fmt.Sprint("own", http2))), `"key"`)
		alice.post("/v3/lock/lock", `{"name":"aw=="}`, "permission denied")
		alice.post("/v3/lock/unlock", keyed("k"), "permission denied")
		alice.post("/v3/election/observe", `{"name":"aw=="}`, "permission denied")
	}
}

func TestGatewayStreamsBothWays(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	c := h.caller(h.Node(0).ClientURL, nil, false)
	body, requests := io.Pipe()
	defer requests.Close()
	go fmt.Fprintf(requests, `{"create_request":%s}`, keyed("a"))
	reply := c.open("/v3/watch", body)
	defer reply.Close()
	lines := bufio.NewReader(reply)
	h.expectLine(lines, "created")
	fmt.Fprintf(requests, `{"create_request":%s}`, keyed("b"))
	h.expectLine(lines, "created")
	large := b64(strings.Repeat("v", 1<<20))
	c.post("/v3/kv/put", fmt.Sprintf(`{"key":%q,"value":%q}`, b64("b"), large), "header")
	h.expectLine(lines, large)
	c.post("/v3/kv/range", `{"key":"AA==","range_end":"AA=="}`, large)
	c.post("/v3/kv/put", `{"key":`, `"code":3`)
	c.post("/v3/watch", `{"create_request":1}`, `"code":3`)
	go fmt.Fprint(requests, strings.Repeat(" ", 5<<20))
	h.expectLine(lines, "request is too large")
	if log := h.Node(0).Log(); strings.Contains(log, "Failed to") {
		t.Errorf("a caller's mistake is in the log:\n%s", log)
	}
}

// Promises: lock-4.
func TestGatewayKeepsToTheMemoryBudget(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Env: []string{"GOMEMLIMIT=128MiB"}})
	c, client := h.caller(h.Node(0).ClientURL, nil, false), h.client(h.Node(0))
	for i := range 20 {
		must(client.Put(h.ctx, fmt.Sprint("k", i), strings.Repeat("v", 1<<20)))
	}
	c.post("/v3/kv/range", `{"key":"AA==","range_end":"AA=="}`, `"code":14,"message":"swapline: the call was carried out`)
	c.post("/v3/kv/txn", `{"compare":[`+strings.Repeat("{},", 1<<19)+`{}]}`, "too many requests")

	// Uploads that stop halfway keep their memory only until it is short.
	var uploads []net.Conn
	for range 8 {
		upload := must(net.Dial("tcp", strings.TrimPrefix(c.url, "http://")))
		defer upload.Close()
		fmt.Fprintf(upload, "POST /v3/kv/put HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", 1<<20, strings.Repeat(" ", 700<<10))
		uploads = append(uploads, upload)
	}
	answers := make(chan string, len(uploads))
	for _, upload := range uploads {
		go func() {
			line, _ := bufio.NewReader(upload).ReadString('\n')
			answers <- line
		}()
	}
	select {
	case answer := <-answers:
		if answer != "" {
			t.Errorf("a stalled upload got %q", answer)
		}
	case <-h.ctx.Done():
		t.Fatal("no stalled upload is dropped")
	}
	for _, upload := range uploads {
		upload.Close()
	}

	var watches []io.Closer
	for refused := false; !refused; {
		reply := c.open("/v3/watch", strings.NewReader(`{"create_request":{"key":"eA=="}}`))
		line, _ := bufio.NewReader(reply).ReadString('\n')
		if watches, refused = append(watches, reply), strings.Contains(line, "too many requests"); len(watches) > 1000 {
			t.Fatal("no watch is refused")
		}
	}
	if all := must(client.Get(h.ctx, "k", clientv3.WithPrefix())); len(all.Kvs) != 20 {
		t.Errorf("gRPC listed %d keys", len(all.Kvs))
	}
	for _, watch := range watches {
		watch.Close()
	}
	h.expect("give the memory back", cluster.Poll(h.ctx, func() error {
		if used := must(h.Node(0).Metric(h.ctx, "grpc_server_queued_bytes")); used > 64<<10 {
			return fmt.Errorf("%v bytes are held", used)
		}
		return nil
	}), nil)
}
