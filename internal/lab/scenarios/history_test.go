//go:build faults || external

package scenarios

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// failure returns the error of a call whose reply does not matter.
func failure[T any](_ T, err error) error { return err }

// history returns what the command prints, without the revisions and times that begin its lines.
func (a archiving) history(args ...string) string {
	a.t.Helper()
	output, err := a.swapline(append([]string{"history"}, args...)...)
	if err != nil {
		a.t.Fatalf("history %q: %v: %s", args, err, output)
	}
	output = regexp.MustCompile(`(?m)^\d+s: .*\n`).ReplaceAllString(output, "") // its progress
	return regexp.MustCompile(`(?m)^\d+  \S+  `).ReplaceAllString(output, "")
}

func TestHistorySaysWhoChangedWhat(t *testing.T) {
	const manyKeys = 9000 // so that their deletion is a job
	a := startArchiving(t, 1, nil)
	voter, ctx := a.Node(0), a.within(3*patience)
	login := func(user string) *clientv3.Client {
		return clustertest.Client(t, clientv3.Config{Endpoints: []string{voter.ClientURL}, Username: user, Password: "pw"})
	}
	a.fill(voter, "many/", manyKeys, 10)
	a.put(voter, "app/a", "first")
	root := login("root")
	a.must(failure(root.UserAdd(ctx, "root", "pw")))
	a.must(failure(root.UserGrantRole(ctx, "root", "root")))
	a.must(failure(root.UserAdd(ctx, "eve", "pw")))
	a.must(failure(root.RoleAdd(ctx, "dev")))
	a.must(failure(root.UserGrantRole(ctx, "eve", "dev")))
	a.must(failure(root.AuthEnable(ctx)))
	root = login("root")
	a.must(failure(root.RoleGrantPermission(ctx, "dev", "app/", "n", clientv3.PermissionType(clientv3.PermReadWrite))))
	a.must(failure(root.UserGrantRole(ctx, "eve", "dev"))) // which changes nothing

	eve := login("eve")
	if failure(eve.RoleDelete(ctx, "dev")) == nil {
		t.Fatal("eve deleted a role")
	}
	wrong := clientv3.Compare(clientv3.Value("app/a"), "=", "other")
	txn := eve.Txn(ctx).If(wrong).Then(clientv3.OpDelete("app/a")).Else(clientv3.OpPut("app/a", "second"))
	a.must(failure(txn.Commit()))
	lease, err := root.Grant(ctx, 600)
	a.must(err)
	leased, err := root.Put(ctx, "app/b", "leased", clientv3.WithLease(lease.ID))
	a.must(err)
	a.must(failure(root.Compact(ctx, leased.Header.Revision)))
	a.must(failure(eve.Revoke(ctx, lease.ID)))
	a.must(failure(eve.Delete(ctx, "many/", clientv3.WithPrefix())))
	a.must(failure(root.RoleDelete(ctx, "dev")))
	last, err := pb.NewKVClient(root.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte("app/a")})
	a.must(err)
	a.archived(last.Header.Revision)

	const want = `-  put app/a "first"
-  user add root
-  user grant-role root root
-  user add eve
-  role add dev
-  user grant-role eve dev
-  auth enable
root  role grant-permission dev readwrite app/ n
eve  put app/a "second"  was "first"
root  put app/b "leased"
eve  delete app/b  was "leased"  (lease revoked)
root  role delete dev
root  put app/a ""  was "second"
Changes listed: 13.`
	if got := a.history("app/", "--archive", a.dir); !strings.HasPrefix(got, want) {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	deletions := a.history("many/", "--archive", a.dir, "--by", "eve", "--json")
	if got := strings.Count(deletions, `"by":"eve","action":"delete"`); got != manyKeys {
		t.Errorf("eve deleted %d keys, want %d: %.500s", got, manyKeys, deletions)
	}

	if said, err := a.swapline("history", "app/", "--archive", a.dir, "--until", "24h"); err == nil {
		t.Errorf("a time before the archive began passed for one with no changes: %s", said)
	}

	kept := a.history("app/", "--endpoints", voter.ClientURL, "--user", "root:pw")
	for _, want := range []string{`-  delete app/b  was "leased"`, "listed: 3,", "have been compacted", "only --archive"} {
		if !strings.Contains(kept, want) {
			t.Errorf("without an archive, got\n%s\nwant %q in it", kept, want)
		}
	}
	if said, err := a.swapline("history", "app/", "--endpoints", voter.ClientURL, "--user", "eve:pw"); err == nil {
		t.Errorf("a user with no rights was told %s", said)
	}
}

// The log and the file hold such rewrites as differences.
func TestHistoryGivesWholeValuesOfSmallRewrites(t *testing.T) {
	a := startArchiving(t, 1, nil)
	client := clustertest.Client(t, clientv3.Config{Endpoints: []string{a.Node(0).ClientURL}})
	var common strings.Builder
	for common.Len() < 600 {
		common.WriteString(rand.Text())
	}
	value := func(n int) string { return fmt.Sprint(common.String(), n) }
	revision := a.put(a.Node(0), "k", value(0))
	const rewrites = 20
	for n := 1; n <= rewrites; n++ {
		unchanged := clientv3.Compare(clientv3.ModRevision("k"), "=", revision)
		reply, err := client.Txn(a.within(patience)).If(unchanged).Then(clientv3.OpPut("k", value(n))).Commit()
		a.must(err)
		revision = reply.Header.Revision
	}
	a.archived(revision)
	listed := a.history("k", "--archive", a.dir, "--json")
	for n := 1; n <= rewrites; n++ {
		if !strings.Contains(listed, fmt.Sprintf(`"value":%q,"previous":%q`, value(n), value(n-1))) {
			t.Fatalf("rewrite %d is not in %.2000s", n, listed)
		}
	}
}
