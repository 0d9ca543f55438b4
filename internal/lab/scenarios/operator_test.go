package scenarios

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func TestCommandsSayWhatIsWrongWithTheirInput(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.rootAndApp(n)
	unused, err := s.SpareURL()
	s.must(err)
	for _, c := range []struct{ endpoints, command, want string }{
		{unused, "revert --prefix=/a/ --to=1 --timeout=1s", "connection refused"},
		{unused, "quota list --user=root:SECRET --timeout=1s", "connection refused"},
		{strings.Replace(n.ClientURL, "http:", "https:", 1), "leases release --user=root:SECRET --timeout=1s", "TLS handshake"},
		{" ,", "status", "--endpoints is empty"},
		{n.ClientURL, "leases hold 1m", "give --user"},
		{n.ClientURL, "leases hold 1m --user=app:SECRET", "needs the root role"},
		{n.ClientURL, "quota set /a/ --bytes=1,5MB --user=root:SECRET", "is not a size"},
		{n.ClientURL, "quota set /a/ --bytes=0.5 --user=root:SECRET", "is not a size"},
		{n.ClientURL, "quota set /a/ --bytes=1.5MB --user=root:SECRET", ""},
		{n.ClientURL + ", " + n.ClientURL + "/,", "top --for=100ms --user=root:SECRET", ""},
	} {
		output, err := exec.CommandContext(s.within(patience), clustertest.Binary(t), append(strings.Fields(c.command), "--endpoints", c.endpoints)...).CombinedOutput()
		if (err == nil) != (c.want == "") || !strings.Contains(string(output), c.want) {
			t.Errorf("%s at %q: %v: it printed %q, want %q", c.command, c.endpoints, err, output, c.want)
		}
	}
}

func TestRevertGoesOnPastAFullPrefix(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	s.awaitMetric(n, "swapline_cluster_version", 2)
	var good int64
	for _, key := range []string{"/app/a/1", "/app/a/2", "/app/b/1"} {
		good = s.put(n, key, "old")
	}
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	s.succeeds(client.Delete(s.within(patience), "/app/", clientv3.WithPrefix()))
	s.administer(n, "", "quota", "set", "/app/*/", "--keys=1")
	s.matches(s.revert(n, fmt.Sprint("--to=", good), "--yes"), `^skip +/app/a/2 .*quota`, `: 2. Skipped: 1.`)
	s.expect("/app/b/1", "old", n)
}

func TestTheLogHasRefusedWatchesAndNamesOnlyProvenCallers(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	_, app := s.rootAndApp(n)
	s.administer(n, "", "quota", "set-user", "app", "--watches=0", "--user=root:SECRET")
	<-app.Watch(ctx, "/other/", clientv3.WithPrefix())
	<-app.Watch(ctx, "/app/capped")
	_, _ = app.Authenticate(ctx, "root:SECRET", "")

	login, err := app.Authenticate(ctx, "app", "SECRET")
	s.must(err)
	altered := metadata.AppendToOutgoingContext(ctx, "token", strings.Replace(login.Token, ".YXBw.", ".cm9vdA.", 1)) // "app" and "root"
	nobody := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	_, _ = pb.NewKVClient(nobody.ActiveConnection()).Put(altered, &pb.PutRequest{Key: []byte("altered")})
	s.must(n.Terminate(ctx))

	s.matches(n.Log(),
		`"rejected a call" call=Watch by=app from=\S+ key=/other/ end=/other0 error=.*permission denied`,
		`"refused a call" call=Watch by=app from=\S+ key=/app/capped error=.*quota exceeded`,
		`"rejected a call" call=Authenticate by="" from=`,
		`"rejected a call" call=Put by="" claimed=root from=\S+ key=altered`)
	if strings.Contains(n.Log(), "SECRET") {
		t.Errorf("the log has a secret:\n%s", n.Log())
	}
}

func TestTheLogHasLeasesThatEndWithManyKeys(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	grant := func(ttl int64, hundreds int) clientv3.LeaseID {
		lease, err := client.Grant(ctx, ttl)
		s.must(err)
		for h := range hundreds {
			var puts []clientv3.Op
			for i := range 100 {
				puts = append(puts, clientv3.OpPut(fmt.Sprint(lease.ID, "/", h, "/", i), "", clientv3.WithLease(lease.ID)))
			}
			s.succeeds(client.Txn(ctx).Then(puts...).Commit())
		}
		return lease.ID
	}
	s.awaitMetric(n, "swapline_cluster_version", 2)
	s.administer(n, "", "leases", "hold", "1h")
	for range 12 {
		grant(2, 1)
	}
	large := grant(600, 10)
	before := s.put(n, "last", "")
	s.administer(n, "", "leases", "release")
	s.awaitLog(n, fmt.Sprint(`"leases ended with many keys" leases=12 keys=1200 revision=`, before+1))

	revoked, err := client.Revoke(ctx, large)
	s.must(err)
	s.awaitLog(n, "call=LeaseRevoke")
	s.matches(n.Log(), fmt.Sprintf(`"deleted many keys" call=LeaseRevoke by="" from=\S+ lease=%x revision=%d$`, int64(large), revoked.Header.Revision))
}
