//go:build external

package clienttest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// An apiServer is called over HTTP, so that kubectl's start is not part of a call's time.
type apiServer struct {
	*swap
	url  string
	http *http.Client
}

func (s *swap) apiServerOf(kubectl func(string) *exec.Cmd) apiServer {
	flags := map[string]string{}
	for _, flag := range kubectl("").Args {
		name, value, _ := strings.Cut(flag, "=")
		flags[name] = value
	}
	security, err := transport.TLSInfo{TrustedCAFile: flags["--certificate-authority"]}.ClientConfig()
	s.check(err)
	return apiServer{s, flags["--server"], &http.Client{Transport: &http.Transport{TLSClientConfig: security}}}
}

func (a apiServer) call(verb, path, body string) (reply []byte, took time.Duration) {
	request, err := http.NewRequestWithContext(a.ctx, verb, a.url+path, strings.NewReader(body))
	a.check(err)
	request.Header = http.Header{"Authorization": {"Bearer secret"}, "Content-Type": {"application/json"}}
	began := time.Now()
	response, err := a.http.Do(request)
	a.check(err)
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	a.check(err)
	if response.StatusCode >= 300 {
		a.t.Fatalf("%s %s: %s", verb, path, reply)
	}
	return reply, time.Since(began)
}

// cacheFills counts how often each watch cache has listed.
func (a apiServer) cacheFills() string {
	metrics, _ := a.call(http.MethodGet, "/metrics", "")
	lines := regexp.MustCompile(`(?m)^apiserver_watch_cache_initializations_total.*$`).FindAll(metrics, -1)
	if len(lines) == 0 {
		a.t.Fatal("the API server does not count its lists")
	}
	return string(bytes.Join(lines, []byte("\n")))
}

// A paused process is as silent as a dark machine: its connections stay open.
func TestKubernetesBehindTheProxyNoticesNoDarkReplica(t *testing.T) {
	const callLimit, configMaps = 2 * time.Second, "/api/v1/namespaces/default/configmaps"
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: 5, TLS: true, MutualTLS: true})}
	dir, err := os.MkdirTemp("", "proxy") // a socket's path is short
	s.check(err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	front := "unix://" + dir + "/socket"
	s.start(exec.CommandContext(ctx, clustertest.Binary(t), "proxy",
		"--endpoints="+strings.Join(s.Endpoints(), ","), "--listen-client-urls="+front,
		"--cacert="+s.CAFile(), "--cert="+s.RootCertFile(), "--key="+s.RootCertFile()))
	kubectl := s.startAPIServer(front)
	s.awaitAPIServer(kubectl)
	api, through := s.apiServerOf(kubectl), clustertest.Client(t, clientv3.Config{Endpoints: []string{front}})
	watcher := s.start(kubectl("get configmaps --watch"))
	fills := api.cacheFills()

	made := 0
	work := func(span time.Duration) (slowest time.Duration) {
		for began := time.Now(); time.Since(began) < span; made++ {
			_, create := api.call(http.MethodPost, configMaps, fmt.Sprintf(`{"metadata":{"name":"c-%d"}}`, made))
			_, get := api.call(http.MethodGet, fmt.Sprint(configMaps, "/c-", made), "")
			_, list := api.call(http.MethodGet, configMaps+"?labelSelector=none", "") // which waits for the cache's watch
			slowest = max(slowest, create, get, list)
			time.Sleep(20 * time.Millisecond)
		}
		return slowest
	}
	work(time.Second)
	for _, leads := range []bool{false, true} {
		victim := s.replicaBehind(through)
		heir := victim
		if !leads {
			heir = s.Others(victim)[0]
		}
		s.lead(heir)
		victim.Pause()
		slowest := work(3 * time.Second)
		victim.Resume()
		t.Logf("its replica went dark, as the leader %v: the slowest call took %v", leads, slowest)
		if slowest > callLimit {
			t.Errorf("a call took %v", slowest)
		}
		s.check(s.WaitHealthy(ctx))
	}
	watcher.await(fmt.Sprint("c-", made-1))
	if after := api.cacheFills(); after != fills {
		t.Errorf("a cache has listed again:\n%s\nbefore:\n%s", after, fills)
	}
}

func (s *swap) memberID(node *cluster.Node) uint64 {
	status, err := node.Status(s.ctx)
	s.check(err)
	return status.Header.MemberId
}

func (s *swap) replicaBehind(proxied *clientv3.Client) *cluster.Node {
	got, err := proxied.Get(s.ctx, "k")
	s.check(err)
	nodes := s.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n *cluster.Node) bool { return s.memberID(n) == got.Header.MemberId })]
}

func (s *swap) lead(heir *cluster.Node) {
	leader, err := s.Leader(s.ctx)
	s.check(err)
	if leader != heir {
		at := clustertest.Client(s.t, clientv3.Config{Endpoints: []string{leader.ClientURL}, TLS: s.ClientTLS()})
		_, err = at.MoveLeader(s.ctx, s.memberID(heir))
		s.check(err)
	}
}
