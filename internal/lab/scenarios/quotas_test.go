package scenarios

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

// tryAdminister runs a subcommand against one node, and returns what it printed with single spaces.
func (s *stage) tryAdminister(n *node, args ...string) (string, error) {
	output, err := exec.Command(clustertest.Binary(s.t), append(args, "--endpoints", n.ClientURL, "--timeout", patience.String())...).CombinedOutput()
	return strings.Join(strings.Fields(string(output)), " "), err
}

// administer requires a subcommand to succeed and to print some text.
func (s *stage) administer(n *node, want string, args ...string) string {
	s.t.Helper()
	output, err := s.tryAdminister(n, args...)
	if err != nil || !strings.Contains(output, want) {
		s.t.Fatalf("%q at %s: %v: it printed %.500q, want %q", args, n.Name, err, output, want)
	}
	return output
}

func (s *stage) misadminister(n *node, want string, args ...string) {
	s.t.Helper()
	if output, err := s.tryAdminister(n, args...); err == nil || !strings.Contains(output, want) {
		s.t.Errorf("%q: %v: it printed %q, want an error with %q", args, err, output, want)
	}
}

// expectFull requires each node to refuse a new key under a prefix, alone and in a transaction, and to name the prefix.
func (s *stage) expectFull(prefix string, nodes ...*node) {
	s.t.Helper()
	put := &pb.PutRequest{Key: []byte(prefix + "more")}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("beside"), Value: []byte("half a transaction")}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: put}},
	}}
	for _, n := range nodes {
		s.eventually(n.Name+" refuses", func() error {
			_, alone := s.tryPut(n, put)
			_, within := pb.NewKVClient(n.Conn()).Txn(s.within(requestTimeout), txn)
			for _, err := range []error{alone, within} {
				if err == nil {
					s.t.Fatalf("%s took a write under %s", n.Name, prefix)
				} else if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), `"`+prefix+`"`) {
					return err
				}
			}
			return nil
		})
		s.expect("beside", "", n)
	}
}

func TestQuotaOutlastsASwapAFailoverAndARestore(t *testing.T) {
	s := start(t, 3, append([]string{"--corrupt-check-time=300ms"}, shortLog...)...)
	leader, followers := s.roles()
	behind := followers[0]
	s.put(leader, "/status/greedy/before", "v")
	s.administer(behind, "", "quota", "set", "/status/*/", "--keys", "3", "--bytes", "1KiB")
	s.put(leader, "/status/greedy/a", "v") // which the follower counts before it is cut off
	s.expect("/status/greedy/a", "v", behind)
	s.lag(behind)
	s.put(leader, "/status/greedy/b", "v")
	s.lag(behind)
	s.Heal()
	s.awaitMetric(behind, installs, 1)
	s.expectFull("/status/greedy/", s.Nodes()...)
	s.put(behind, "/status/greedy/a", "overwritten")
	s.put(behind, "/status/modest/a", "v")

	s.lead(behind)
	leader.Kill()
	s.expectFull("/status/greedy/", followers...)
	s.administer(behind, "/status/greedy/ /status/*/ 100% 66 B 1.0 KiB 3 3 /status/modest/", "quota", "list")
	s.run(leader)
	s.converged(s.Nodes()...)
	for _, n := range s.Nodes() {
		if differed := s.metric(n, "swapline_audit_mismatches_total"); differed > 0 {
			t.Errorf("%s found %v mismatches in its audits", n.Name, differed)
		}
	}

	s.administer(behind, "", "leases", "hold", "1h")
	backup := s.saveBackup(behind)
	s.KillAll()
	for _, n := range s.Nodes() {
		s.restore(n, backup)
	}
	s.must(s.StartAll())
	s.whole(s.Nodes()...)
	s.expectFull("/status/greedy/", s.Nodes()...)
	s.awaitMetric(behind, holdSeconds, 3000)
	s.administer(behind, "", "quota", "remove", "/status/*/")
	s.put(leader, "/status/greedy/more", "v")
}

func TestQuotaListShowsFortyThousandMachines(t *testing.T) {
	const machines, together = 40_000, 125
	s := start(t, 1)
	n := s.Node(0)
	s.administer(n, "", "quota", "set", "/status/*/", "--bytes", "100")
	client := s.as("", n)
	for first := 0; first < machines; first += together {
		var puts []clientv3.Op
		for i := range together {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("/status/%05d/k", first+i), "v"))
		}
		_, err := client.Txn(s.within(patience)).Then(puts...).Commit()
		s.must(err)
	}
	s.put(n, "/status/31234/large", strings.Repeat("v", 50))
	began := time.Now()
	listed := s.administer(n, "KEYS OF /status/31234/ /status/*/ 85%", "quota", "list")
	if t.Log("the list took", time.Since(began)); strings.Count(listed, "/status/*/") != machines {
		t.Errorf("it has %d rows", strings.Count(listed, "/status/*/"))
	}
}

func TestUsersLeasesAndWatchesAreCapped(t *testing.T) {
	s := start(t, 3)
	leader, followers := s.roles()
	anyone := s.as("", leader)
	for _, user := range []string{"root", "greedy", "modest"} {
		s.admit(anyone, user)
	}
	_, err := anyone.AuthEnable(s.within(patience))
	s.must(err)
	const asRoot = "--user=root:root"
	for _, command := range [][]string{{"quota", "set", "/a", "--keys=1"}, {"quota", "list"}, {"quota", "remove-user", "*"}, {"leases", "hold", "1m"}} {
		s.misadminister(leader, "permission denied", append(command, "--user=greedy:greedy")...)
		s.misadminister(leader, "user name is empty", command...)
	}
	s.administer(followers[0], "", "quota", "set-user", "*", "--leases=2", "--watches=2", asRoot)

	grant := func(c *clientv3.Client) error { _, err := c.Grant(s.within(patience), 600); return err }
	greedy := s.as("greedy", followers[0])
	first, err := greedy.Grant(s.within(patience), 600)
	s.must(errors.Join(err, grant(s.as("greedy", followers[1])), grant(s.as("modest", leader))))
	refused := func(err error, what string) {
		t.Helper()
		if want := `the user "greedy" may hold 2 ` + what; err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	refused(grant(s.as("greedy", leader)), "leases")
	s.administer(leader, "greedy * 2 2 2 modest * 1 2 2", "quota", "list", asRoot)
	_, err = greedy.Revoke(s.within(patience), first.ID)
	s.must(errors.Join(err, grant(greedy)))

	watch := func(c *clientv3.Client) error {
		created := <-c.Watch(s.within(patience), "k", clientv3.WithCreatedNotify())
		return created.Err()
	}
	second := s.as("greedy", followers[0])
	s.must(errors.Join(watch(greedy), watch(second), watch(s.as("modest", followers[0]))))
	refused(watch(greedy), "watches")
	_ = second.Close()
	s.eventually("a closed watch makes room", func() error { return watch(greedy) })
}

func TestMistakenLimitsAndHoldsAreRefused(t *testing.T) {
	s := start(t, 1)
	for want, command := range map[string]string{
		"as in /status/*/":      "quota set /status/* --keys=1",
		"a whole segment":       "quota set /status/m*/ --keys=1",
		"1 to 512 bytes":        "quota set --keys=1 /" + strings.Repeat("a", 512),
		"give --bytes, --keys":  "quota set /a",
		"not a whole number":    "quota set /a --keys=-1",
		"not a size":            "quota set /a --bytes=9EiB",
		"no quota is set for":   "quota remove /a",
		"user name not found":   "quota set-user nobody --leases=1",
		"give --leases":         "quota set-user *",
		"give both --user":      "quota list --user=root",
		"missing unit":          "leases hold 30",
		"give a time from 1s":   "leases hold 0s",
		"cannot last 10000h0m0": "leases hold 10000h",
		"leases are not held":   "leases release",
	} {
		s.misadminister(s.Node(0), want, strings.Fields(command)...)
	}
}

func TestQuotasAndHoldsUnderLoadThroughASwapAndAFailover(t *testing.T) {
	s := startAlone(t, 3, shortLog...)
	s.underLoad(torture.Load{Seed: 1, Rate: 300, Guards: true}, func() {
		leader, followers := s.roles()
		s.lag(followers[0])
		s.Heal()
		s.awaitMetric(followers[0], installs, 1)
		s.awaitMetric(leader, holdSeconds, 1)
		leader.Kill()
		s.put(followers[0], "after", "the failover")
		s.run(leader)
		s.whole(leader)
	})
}
