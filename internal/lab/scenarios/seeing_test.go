package scenarios

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// command runs a subcommand that is a client of one node.
func (s *stage) command(n *node, args ...string) (string, error) {
	output, err := exec.CommandContext(s.within(patience), clustertest.Binary(s.t), append(args, "--endpoints", n.ClientURL)...).CombinedOutput()
	return string(output), err
}

// matches requires text to have every pattern.
func (s *stage) matches(text string, patterns ...string) {
	s.t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(text) {
			s.t.Fatalf("nothing matches %s in:\n%s", pattern, text[max(0, len(text)-5000):])
		}
	}
}

func (s *stage) succeeds(_ any, err error) {
	s.t.Helper()
	s.must(err)
}

// rootAndApp turns authentication on, and returns clients for root and for a user who has only /app/.
func (s *stage) rootAndApp(n *node) (root, app *clientv3.Client) {
	as := func(name, password string) *clientv3.Client {
		return clustertest.Client(s.t, clientv3.Config{Endpoints: []string{n.ClientURL}, Username: name, Password: password})
	}
	ctx, nobody := s.within(patience), as("", "")
	s.awaitMetric(n, "swapline_cluster_version", 2)
	s.succeeds(nobody.UserAdd(ctx, "root", "SECRET"))
	s.succeeds(nobody.UserGrantRole(ctx, "root", "root"))
	s.succeeds(nobody.AuthEnable(ctx))
	root = as("root", "SECRET")
	s.succeeds(root.UserAdd(ctx, "app", "SECRET"))
	s.succeeds(root.RoleAdd(ctx, "apps"))
	s.succeeds(root.RoleGrantPermission(ctx, "apps", "/app/", "/app0", clientv3.PermissionType(clientv3.PermReadWrite)))
	s.succeeds(root.UserGrantRole(ctx, "app", "apps"))
	return root, as("app", "SECRET")
}

func TestTheLogSaysWhoDidWhatAndHasNoSecrets(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	s.fill(n, "/app/", 1000, 10)
	root, app := s.rootAndApp(n)
	spare, err := s.SpareURL()
	s.must(err)
	added, err := root.MemberAddAsLearner(ctx, []string{spare})
	s.must(err)
	s.succeeds(root.MemberRemove(ctx, added.Member.ID))
	s.succeeds(app.Delete(ctx, "/app/", clientv3.WithPrefix()))
	s.succeeds(root.UserAdd(ctx, "two\nlines", "SECRET"))
	_, _ = app.Authenticate(ctx, "root", "SECRET but wrong")
	for range 500 {
		_, _ = app.Put(ctx, "/other/key", "SECRET")
	}
	s.must(n.Terminate(ctx))

	const from = ` from=127\.0\.0\.1:\d+ `
	s.matches(n.Log(),
		`call=AuthEnable by="" from=`,
		`"made a change" call=UserGrantRole by=root`+from+`user=app role=apps$`,
		`call=RoleGrantPermission by=root`+from+`role=apps permission=READWRITE key=/app/ end=/app0$`,
		`call=UserAdd by=root`+from+`user="two\\nlines"$`,
		fmt.Sprintf(`call=MemberRemove by=root%smember=%x$`, from, added.Member.ID),
		`"deleted many keys" call=DeleteRange by=app`+from+`key=/app/ end=/app0 keys=1000 revision=\d+$`,
		`"rejected a call" call=Authenticate by=root`+from+`.*authentication failed`,
		`"rejected a call" call=Put by=app`+from+`key=/other/key .*permission denied`,
		`"left lines out of the log" topic="rejected calls" lines=4\d\d$`)
	if strings.Contains(n.Log(), "SECRET") || strings.Count(n.Log(), "rejected a call") > 60 {
		t.Errorf("the log has a secret, or too much:\n%s", n.Log())
	}
}

func TestTheLogHasSlowAndRefusedCalls(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	s.Partition(cluster.Reset, leader)
	_, _ = s.tryPut(leader, &pb.PutRequest{Key: []byte("stuck")})
	_, _ = s.tryGet(leader, "unanswered", false)
	s.awaitLog(leader, "key=unanswered")
	s.matches(leader.Log(), `"(a call was slow|refused a call)" call=Put .* key=stuck took=`, `"refused a call" call=Range .* key=unanswered .* error=`)
	if strings.Contains(followers[0].Log(), "key=stuck") {
		t.Error("a replica logged another's client")
	}
}

func TestARejectedCertificateIsLoggedAndExpiryIsAMetric(t *testing.T) {
	authority := certstest.Authority(t, "clients")
	own := authority.Issue(t, "replica")
	s := layOut(t, cluster.Options{Size: 1})
	n := s.Node(0)
	spare, err := s.SpareURL()
	s.must(err)
	address := strings.TrimPrefix(spare, "http://")
	s.must(n.StartWith([]string{"--listen-client-http-urls=https://" + address,
		"--cert-file=" + own.CertFile, "--key-file=" + own.KeyFile, "--trusted-ca-file=" + authority.CertFile}, nil))
	s.whole(n)
	stranger := certstest.Authority(t, "clients").Issue(t, "stranger")
	conn, err := tls.Dial("tcp", address, stranger.Trusting(authority))
	s.must(err)
	defer conn.Close()
	s.awaitLog(n, "certificate=stranger")
	s.matches(n.Log(), `TLS handshake failed" from=127\.0\.0\.1:\d+ error=.*unknown authority`)
	metrics, err := n.Get(t.Context(), "/metrics")
	s.must(err)
	s.matches(string(metrics), regexp.QuoteMeta(fmt.Sprint(`expiry_timestamp_seconds{port="client"} `, float64(own.Leaf.NotAfter.Unix()))))
}

func TestAReplicaServesWhileNothingReadsItsLog(t *testing.T) {
	s := layOut(t, cluster.Options{Size: 1})
	n := s.Node(0)
	n.LogPath = t.TempDir() + "/pipe"
	s.must(syscall.Mkfifo(n.LogPath, 0o600))
	pipe, err := os.OpenFile(n.LogPath, os.O_RDWR, 0)
	s.must(err)
	defer pipe.Close()
	defer os.Remove(n.LogPath) // or a failure would try to read it to its end
	s.must(pipe.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
	if _, err := pipe.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the pipe is not full: %v", err)
	}
	s.run(n)
	s.put(n, "key", "value")
}

func TestTopNamesTheBusiestAndNeedsRoot(t *testing.T) {
	s := start(t, 3)
	n := s.Node(1)
	root, app := s.rootAndApp(n)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			_, _ = app.Get(ctx, fmt.Sprint("/app/hot/", i))
			if i%50 == 0 {
				_, _ = root.Put(ctx, "/big/\x1b[2J/value", strings.Repeat("x", 100<<10))
			}
		}
	})
	for i := range 7 {
		<-app.Watch(ctx, fmt.Sprint("/app/watched/", i), clientv3.WithCreatedNotify())
	}
	for by, firsts := range map[string][2]string{
		"requests": {`app `, `/app/hot/ `}, "bytes": {`root `, `"/big/\\x1b\[2J/" `}, "watches": {`app .* 7$`, `/app/watched/ .* 7$`},
	} {
		output, err := s.command(s.Node(0), "top", "--cluster", "--for=1s", "--by", by, "--user=root:SECRET")
		s.matches(output, `^REPLICAS.*\n3 `, `^USER.*\n`+firsts[0], `^ADDRESS.*\n127\.0\.0\.1 .* 7$`, `^PREFIX.*\n`+firsts[1])
		s.must(err)
	}
	for user, refusal := range map[string]string{"app:SECRET": "permission denied", "": "user name is empty"} {
		if output, err := s.command(n, "top", "--user="+user); err == nil || !strings.Contains(output, refusal) {
			t.Errorf("top as %q: %v: %s", user, err, output)
		}
	}
}

func TestStatusListsATreeOfReadReplicasAndTheDashboardsMetricsExist(t *testing.T) {
	s := start(t, 1, "--fan-out=1")
	voter := s.Node(0)
	for range 3 {
		reader, err := s.AddReadReplica()
		s.must(err)
		s.must(reader.WaitHealthy(s.within(patience)))
	}
	s.fill(voter, "key/", 42, 10)
	output, err := s.command(voter, "status")
	s.must(err)
	s.matches(output, `VERSION +SWAP\n.* leader .*\n(.* read replica .*\n){3}`)
	s.awaitMetric(voter, "etcd_debugging_mvcc_keys_total", 42)

	dashboard, err := os.ReadFile("../../../packaging/dashboard.json")
	s.must(err)
	metrics, err := voter.Get(t.Context(), "/metrics")
	s.must(err)
	for _, name := range regexp.MustCompile(`(swapline|etcd|grpc_server)_\w+`).FindAllString(string(dashboard), -1) {
		s.matches(string(metrics), "^"+name+"[ {]")
	}
}
