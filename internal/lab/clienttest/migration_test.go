//go:build external

package clienttest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A balancer is the one address that an API server has for its store.
type balancer struct {
	net.Listener

	mu    sync.Mutex
	nodes []*cluster.Node
	conns []net.Conn
}

func (s *swap) startBalancer(to *cluster.Cluster) *balancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	b := &balancer{Listener: listener, nodes: to.Nodes()}
	s.t.Cleanup(func() { _ = b.Close(); b.point(to) })
	go func() {
		for client, err := b.Accept(); err == nil; client, err = b.Accept() {
			b.connect(client)
		}
	}()
	return b
}

func (b *balancer) connect(client net.Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	store, err := net.Dial("tcp", strings.TrimPrefix(b.nodes[len(b.conns)%len(b.nodes)].ClientURL, "http://"))
	if b.conns = append(b.conns, client); err != nil {
		_ = client.Close()
		return
	}
	go func() { _, _ = io.Copy(store, client); _ = store.Close() }()
	go func() { _, _ = io.Copy(client, store); _ = client.Close() }()
}

// point closes every connection, and sends new ones to another store.
func (b *balancer) point(to *cluster.Cluster) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.conns {
		_ = conn.Close()
	}
	b.nodes, b.conns = to.Nodes(), nil
}

type object struct {
	Metadata struct{ Name, ResourceVersion string }
}

// A kubeLoad creates objects, and follows them with one watch that is never opened again.
type kubeLoad struct {
	*swap
	url           string
	created, seen sync.Map // name -> resource version
	count         atomic.Int64
	watchEnded    atomic.Pointer[error]
}

func (l *kubeLoad) call(ctx context.Context, method, query, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, l.url+"/api/v1/namespaces/fleet/configmaps"+query, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	return http.DefaultClient.Do(request)
}

func (l *kubeLoad) write(ctx context.Context, writer int) {
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(10 * time.Millisecond)
		response, err := l.call(ctx, http.MethodPost, "", fmt.Sprintf(`{"metadata": {"name": "object-%d-%d"}}`, writer, i))
		if err != nil {
			continue
		}
		if o := new(object); response.StatusCode == http.StatusCreated && json.NewDecoder(response.Body).Decode(o) == nil {
			l.created.Store(o.Metadata.Name, o.Metadata.ResourceVersion)
			l.count.Add(1)
		}
		_ = response.Body.Close()
	}
}

func (l *kubeLoad) watch(ctx context.Context) error {
	response, err := l.call(ctx, http.MethodGet, "?watch=true&resourceVersion=0", "")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for events := json.NewDecoder(response.Body); ; {
		var event struct{ Object object }
		if err := events.Decode(&event); err != nil {
			return err
		}
		if _, twice := l.seen.Swap(event.Object.Metadata.Name, event.Object.Metadata.ResourceVersion); twice {
			return fmt.Errorf("%s came twice", event.Object.Metadata.Name)
		}
	}
}

// goOn waits for more objects, and until the watch has every one so far.
func (l *kubeLoad) goOn() {
	l.t.Helper()
	want := l.count.Load() + 300
	l.check(cluster.Poll(l.ctx, func() error {
		if l.count.Load() < want {
			return fmt.Errorf("only %d objects were created", l.count.Load())
		}
		return nil
	}))
	for name, version := range l.created.Range {
		l.check(cluster.Poll(l.ctx, func() error {
			if ended := l.watchEnded.Load(); ended != nil {
				l.t.Fatalf("the watch ended: %v", *ended)
			}
			if seen, _ := l.seen.Load(name); seen != version {
				return fmt.Errorf("%s was created at %s, and the watch has it at %v", name, version, seen)
			}
			return nil
		}))
	}
}

// These are the steps of docs/operate/moving-from-etcd.md, there and back.
//
// Promises: move-4.
func TestKubernetesUnderLoadMigratesAndGoesBackWithoutARelist(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	const progress = "--watch-progress-notify-interval=200ms" // kubeadm's 5 s, which keeps quiet watches above the floor, for a short test
	options := cluster.Options{Size: 1, Command: []string{"etcd"}, Flags: []string{progress}}
	before, after := clustertest.Start(t, options), clustertest.New(t, options)
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.New(t, cluster.Options{Size: 3, Flags: []string{progress, "--migrate-from=" + before.Node(0).ClientURL}})}
	address := s.startBalancer(before)
	kubectl := s.startAPIServer("http://" + address.Addr().String())
	s.awaitAPIServer(kubectl)
	s.expect("created", kubectl("create namespace fleet"))
	lists := func() []string {
		counts := regexp.MustCompile(`(?m)^apiserver_watch_cache_initializations_total.*`).FindAllString(s.expect("", kubectl("get --raw /metrics")), -1)
		if len(counts) < 20 {
			t.Fatalf("the API server counts the lists of %d caches", len(counts))
		}
		return slices.DeleteFunc(counts, func(line string) bool { return strings.HasSuffix(line, " 1") })
	}
	listedAgain := lists()

	load := &kubeLoad{swap: s, url: "http://" + strings.TrimPrefix(<-s.start(kubectl("proxy --port=0")).lines, "Starting to serve on ")}
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	clients.Go(func() { load.watchEnded.Store(new(load.watch(ctx))) })
	for writer := range 4 {
		clients.Go(func() { load.write(ctx, writer) })
	}
	load.goOn()
	status, err := before.Node(0).Status(ctx)
	s.check(err)
	s.expect("compacted", exec.Command("etcdctl", "--endpoints", before.Node(0).ClientURL, "compact", fmt.Sprint(status.Header.Revision)))

	swapline, endpoints := clustertest.Binary(t), "--endpoints="+strings.Join(s.Endpoints(), ",")
	s.check(s.StartAll())
	s.check(s.WaitHealthy(ctx))
	load.goOn()
	if output, err := exec.Command(swapline, "migrate", "cut", endpoints).CombinedOutput(); err == nil || !strings.Contains(string(output), "has other clients") {
		t.Fatalf("a cut beside the API server gave %v:\n%s", err, output)
	}
	address.point(s.Cluster)
	load.goOn()
	s.expect("took over", exec.Command(swapline, "migrate", "cut", "--max-pause=5s", endpoints))
	before.KillAll()
	load.goOn()

	dir, n := t.TempDir(), after.Node(0)
	_, err = pb.NewMaintenanceClient(s.Node(0).Conn()).Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT})
	s.check(err)
	s.check(s.Node(0).SaveBackup(ctx, dir+"/backup.db"))
	s.expect("Exported", exec.Command(swapline, "snapshot", "export", dir+"/backup.db", dir+"/exported.db"))
	s.expect("", exec.Command("etcdutl", "snapshot", "restore", dir+"/exported.db", "--name", n.Name, "--data-dir", n.DataDir,
		"--initial-cluster", n.Name+"="+n.PeerURL, "--initial-advertise-peer-urls", n.PeerURL))
	s.check(after.StartAll())
	s.check(after.WaitHealthy(ctx))
	address.point(after)
	s.KillAll()
	load.goOn()

	if now := lists(); !slices.Equal(now, listedAgain) {
		t.Errorf("the API server has listed again:\n%s", strings.Join(now, "\n"))
	}
	cancel()
	clients.Wait()
	stored := s.expect("", exec.Command("etcdctl", "--endpoints", n.ClientURL, "get", "--prefix", "--keys-only", "/registry/configmaps/fleet/"))
	for name := range load.created.Range {
		if !strings.Contains(stored, fmt.Sprintf("/%s\n", name)) {
			t.Errorf("%s is lost", name)
		}
	}
	t.Logf("%d objects were created", load.count.Load())
}
