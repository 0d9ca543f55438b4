package api_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// A tenancy is three voters, a read replica and a partial one, with TLS and the users of enableAuth.
type tenancy struct {
	harness
	root *clientv3.Client
}

func startTenancy(t *testing.T) tenancy {
	h := start(t, cluster.Options{Size: 3, TLS: true, Proxy: true, Flags: shortLog})
	h.enableAuth(h.client(h.Node(0)))
	must(h.AddReadReplica())
	must(h.AddPartialReplica("mine/"))
	h.expect("start", h.WaitHealthy(h.ctx), nil)
	y := tenancy{harness: h}
	y.root = y.as("root", h.Voters()...)
	return y
}

func (y tenancy) as(user string, nodes ...*cluster.Node) *clientv3.Client {
	return y.clientWith(clientv3.Config{Username: user, Password: password, TLS: y.ClientTLS()}, nodes...)
}

// leader and follower ask as root, which the harness's own cannot.
func (y tenancy) leader() (found *cluster.Node) {
	y.expect("find the leader", cluster.Poll(y.ctx, func() error {
		for _, found = range y.Voters() {
			if status, err := y.root.Status(y.ctx, found.ClientURL); err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return rpctypes.ErrNoLeader
	}), nil)
	return found
}

func (y tenancy) follower() *cluster.Node { return y.Others(y.leader())[0] }

// run runs a command at one node, and returns all that it printed.
func (y tenancy) run(user string, n *cluster.Node, line string) (string, error) {
	command := exec.CommandContext(y.ctx, clustertest.Binary(y.t), strings.Fields(line)...)
	command.Env = append(os.Environ(), "SWAPLINE_ENDPOINTS="+n.ClientURL, "SWAPLINE_CACERT="+y.CAFile(), "SWAPLINE_USER="+user+":"+password)
	printed, err := command.CombinedOutput()
	return string(printed), err
}

func (y tenancy) succeeds(n *cluster.Node, line string, patterns ...string) {
	y.t.Helper()
	printed, err := y.run("root", n, line)
	if err != nil {
		y.t.Fatalf("swapline %s at %s: %v\n%s", line, n.Name, err, printed)
	}
	y.shows(printed, patterns...)
}

func (y tenancy) fails(user, line, pattern string) {
	y.t.Helper()
	printed, err := y.run(user, y.Node(0), line)
	if y.shows(printed, pattern); err == nil {
		y.t.Errorf("swapline %s succeeded", line)
	}
}

func (y tenancy) shows(text string, patterns ...string) {
	y.t.Helper()
	if err := lacks(text, patterns...); err != nil {
		y.t.Fatal(err)
	}
}

func lacks(text string, patterns ...string) error {
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("no %s in:\n%s", pattern, text)
		}
	}
	return nil
}

// failsAfter requires that a command which reports on one moment fails from some time on. A busy machine may first give another reason.
func (y tenancy) failsAfter(delay time.Duration, line, pattern string) {
	y.t.Helper()
	y.http(y.Node(0), http.MethodGet, "/status", "", "") // the delay counts only once that replica has run
	time.Sleep(delay)
	y.expect(line, cluster.Poll(y.ctx, func() error {
		printed, err := y.run("root", y.Node(0), line)
		if err == nil {
			y.t.Fatalf("swapline %s succeeded:\n%s", line, printed)
		}
		return lacks(printed, pattern)
	}), nil)
}

// usage waits out refusals, as the status page does.
func (y tenancy) usage(n *cluster.Node, authorization string) (code int, body string) {
	y.expect("get the usage", cluster.Poll(y.ctx, func() error {
		if code, body = y.http(n, http.MethodGet, "/status/usage", authorization, ""); code == http.StatusServiceUnavailable {
			return errors.New(body)
		}
		return nil
	}), nil)
	return code, body
}

func (y tenancy) logs(n *cluster.Node, pattern string) {
	y.t.Helper()
	y.expect("find "+pattern, cluster.Poll(y.ctx, func() error {
		if !regexp.MustCompile(pattern).MatchString(n.Log()) {
			return errors.New(n.LogTail(10))
		}
		return nil
	}), nil)
}

func (y tenancy) http(n *cluster.Node, verb, path, authorization, body string) (int, string) {
	request := must(http.NewRequestWithContext(y.ctx, verb, n.ClientURL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", authorization)
	response, err := (&http.Transport{TLSClientConfig: y.ClientTLS(), DisableKeepAlives: true}).RoundTrip(request)
	y.expect(path, err, nil)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (y tenancy) token(user string) string {
	return must(y.root.Authenticate(y.ctx, user, password)).Token
}

func (y tenancy) putAsJSON(n *cluster.Node, token, key string) string {
	_, reply := y.http(n, http.MethodPost, "/v3/kv/put", token, fmt.Sprintf(`{"key":%q}`, base64.StdEncoding.EncodeToString([]byte(key))))
	return reply
}

// spareTheLog requires that the log grows by far less than the 200 or more requests that refused makes.
func (y tenancy) spareTheLog(refused func()) {
	y.t.Helper()
	index := func() uint64 { return must(y.root.Status(y.ctx, y.leader().ClientURL)).RaftIndex }
	before := index()
	if refused(); index() > before+30 {
		y.t.Errorf("refused writes added %d entries to the log", index()-before)
	}
}

// afterSwapAndElection makes a change that a follower gets only with a file, and then has that follower lead.
func (y tenancy) afterSwapAndElection(change func(at *cluster.Node)) {
	leader, lagging := y.leader(), y.follower()
	atLeader := y.as("root", leader)
	y.throughSwap(lagging, atLeader, func() { change(leader) })
	must(atLeader.MoveLeader(y.ctx, must(y.root.Status(y.ctx, lagging.ClientURL)).Header.MemberId))
	y.expect("settle", y.WaitHealthy(y.ctx), nil)
}

// Promises: access-15.
func TestDeniedWritesStayOutOfTheLogAndAGrantWorksAtOnce(t *testing.T) {
	y := startTenancy(t)
	theirs, token := must(y.root.Grant(y.ctx, 600)).ID, y.token("machine")
	must(y.root.Put(y.ctx, "theirs", "v", clientv3.WithLease(theirs)))
	for _, n := range y.Nodes() {
		machine := y.as("machine", n)
		y.spareTheLog(func() {
			for range 35 {
				y.expect("put", second(machine.Put(y.ctx, "other", "v")), rpctypes.ErrPermissionDenied)
				y.expect("delete", second(machine.Delete(y.ctx, "m", clientv3.WithPrefix())), rpctypes.ErrPermissionDenied)
				y.expect("txn", second(machine.Txn(y.ctx).Else(clientv3.OpPut("other", "v")).Commit()), rpctypes.ErrPermissionDenied)
				y.expect("attach", second(machine.Put(y.ctx, "mine/a", "v", clientv3.WithLease(theirs))), rpctypes.ErrPermissionDenied)
				y.expect("as nobody", second(pb.NewKVClient(n.Conn()).Put(y.ctx, &pb.PutRequest{Key: []byte("k")})), rpctypes.ErrUserEmpty)
				y.shows(y.putAsJSON(n, token, "other"), "permission denied")
			}
		})
		for range 5 {
			must(y.root.RoleGrantPermission(y.ctx, "machine", "other", "", clientv3.PermissionType(clientv3.PermWrite)))
			y.expect("after a grant", second(machine.Put(y.ctx, "other", "v")), nil)
			must(y.root.RoleRevokePermission(y.ctx, "machine", "other", ""))
			y.expect("after a revocation", second(machine.Put(y.ctx, "other", "v")), rpctypes.ErrPermissionDenied)
		}
		y.logs(n, `rejected a call" .*call=Put by=machine from=127\S+ key=other`)
	}

	leader, cutOff := y.leader(), y.follower()
	machine, root := y.as("machine", cutOff), y.as("root", leader)
	y.Partition(cluster.Reset, cutOff)
	must(root.RoleGrantPermission(y.ctx, "machine", "other", "", clientv3.PermissionType(clientv3.PermWrite)))
	time.AfterFunc(time.Second, y.Heal)
	if _, err := machine.Put(y.ctx, "other", "v"); errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Error("a replica that had missed the grant denied the write")
	}
}

// Promises: access-17.
func TestQuotasBindEveryReplicaAndSpareTheLog(t *testing.T) {
	y := startTenancy(t)
	y.afterSwapAndElection(func(at *cluster.Node) {
		y.succeeds(at, "quota set mine/*/ --keys 2 --bytes 1KiB")
		y.succeeds(at, "quota set-user * --leases 1 --watches 1")
		y.logs(at, `made a change" .*call=ChangeQuota by=root .*mine/\*/`)
	})
	must(y.as("machine", y.Node(0)).Grant(y.ctx, 600))
	token := y.token("machine")
	for _, n := range y.Nodes() {
		machine, prefix := y.as("machine", n), "mine/"+n.Name+"/"
		must(machine.Put(y.ctx, prefix+"a", "v"))
		must(machine.Put(y.ctx, prefix+"b", "v"))
		y.spareTheLog(func() {
			for range 70 {
				y.shows(fmt.Sprint(second(machine.Put(y.ctx, prefix+"c", "v"))), "quota exceeded.*"+prefix+".* 2 keys")
				y.shows(fmt.Sprint(second(machine.Txn(y.ctx).Then(clientv3.OpPut(prefix+"a", strings.Repeat("v", 1024))).Commit())), "1024 bytes")
			}
			y.shows(y.putAsJSON(n, token, prefix+"c"), "quota exceeded")
		})
		must(machine.Txn(y.ctx).Then(clientv3.OpPut(prefix+"c", "v"), clientv3.OpDelete(prefix+"a")).Commit())
		must(y.root.Delete(y.ctx, prefix+"b"))
		must(machine.Put(y.ctx, prefix+"d", "v"))
		y.shows(fmt.Sprint(second(machine.Grant(y.ctx, 600))), "may hold 1 leases")
		y.watch(machine, "mine/a")
		refused := <-machine.Watch(y.ctx, "mine/b")
		y.shows(fmt.Sprint(refused.Err()), "may hold 1 watches")
		y.succeeds(n, "quota list", prefix+` +mine/\*/ +100% .* 2 +2\n`, `machine +\* +1 +1 +1\n`)
	}
	y.fails("machine", "quota remove mine/*/", "permission denied")
	y.fails("machine", "quota list", "permission denied")
	y.fails("root", "quota set mine/* --keys 1", "whole segment")
	y.fails("root", "quota set mine/ --bytes 1,5MB", "not a size")
	y.fails("root", "quota set-user nobody --leases 1", "user name not found")
	y.succeeds(y.Node(4), "quota remove mine/*/")
	y.fails("root", "quota remove mine/*/", "no limit is set")
	must(y.as("machine", y.Node(3)).Put(y.ctx, "mine/"+y.Node(3).Name+"/e", "v"))
}

func TestRateLimitsBindEveryReplica(t *testing.T) {
	y := startTenancy(t)
	y.afterSwapAndElection(func(at *cluster.Node) {
		y.succeeds(at, "rate set-user machine --writes 5")
		y.succeeds(at, "rate set mine/*/ --reads 5")
		y.succeeds(at, "rate set frozen/ --writes 0 --reads 1")
	})
	// limited requires that call passes at first, and then no more often than five times a second.
	limited := func(call func() error, pattern string) {
		t.Helper()
		began, passed, err := time.Now(), 0, call()
		for ; err == nil; err = call() {
			if passed++; float64(passed) > 5+5*time.Since(began).Seconds() {
				t.Fatalf("%d calls passed in %v", passed, time.Since(began))
			}
		}
		if y.shows(err.Error(), "rate limit exceeded: the "+pattern); passed < 5 {
			t.Errorf("only %d calls passed", passed)
		}
	}
	token := y.token("root")
	for _, n := range y.Nodes() {
		machine, root := y.as("machine", n), y.as("root", n)
		limited(func() error { return second(machine.Put(y.ctx, "mine/a/k", "v")) }, `user "machine" may have 5 writes`)
		limited(func() error { return second(machine.Get(y.ctx, "mine/a/k")) }, `prefix "mine/a/" may have 5 reads`)
		limited(func() error {
			return second(root.Txn(y.ctx).Then(clientv3.OpGet("mine/b/", clientv3.WithPrefix())).Commit())
		}, `prefix "mine/b/"`)
		for range 10 {
			must(root.Put(y.ctx, "mine/a/k", "v"))
			y.expect("a stranger's read", second(machine.Get(y.ctx, "frozen/k")), rpctypes.ErrPermissionDenied)
		}
		must(root.Get(y.ctx, "frozen/k"))
		y.shows(y.putAsJSON(n, token, "frozen/k"), "rate limit exceeded")
		y.succeeds(n, "rate list", `frozen/ +- +0 +1\n`, `- +machine +5 +-\n`)
	}
	y.fails("machine", "rate remove-user machine", "permission denied")
	y.fails("root", "rate set mine/", "give --writes")
	y.fails("root", "rate set mine/ --reads=-1", "whole number")
	y.succeeds(y.Node(3), "rate remove frozen/")
	for _, n := range y.Nodes() {
		root := y.as("root", n)
		y.expect("write again", cluster.Poll(y.ctx, func() error { return second(root.Put(y.ctx, "frozen/k", "v")) }), nil)
	}
}

// Promises: access-17.
func TestHeldLeasesOutlastASwapAndAnElection(t *testing.T) {
	y := startTenancy(t)
	y.afterSwapAndElection(func(at *cluster.Node) {
		y.succeeds(at, "leases hold 10m", "No lease will expire")
		root := y.as("root", at)
		must(root.Put(y.ctx, "mine/held", "v", clientv3.WithLease(must(root.Grant(y.ctx, 2)).ID)))
	})
	events := y.watch(y.root, "mine/held")
	time.Sleep(3 * time.Second)
	if must(y.root.Get(y.ctx, "mine/held")).Count == 0 {
		t.Fatal("a lease expired during the hold")
	}
	y.succeeds(y.Node(4), "status", `No lease expires for 9m`)
	y.fails("machine", "leases release", "permission denied")
	y.fails("root", "leases hold 200h", "from 1s to 168h")
	y.succeeds(y.Node(4), "leases release")
	y.succeeds(y.Node(3), "leases hold 1s") // which runs out by itself
	y.expectValues(events, "")
	y.fails("root", "leases release", "not held")
}

// Promises: access-16.
func TestAFloodWaitsAndIsNamed(t *testing.T) {
	const delayed = "swapline_flood_delayed_writes_total"
	y := startTenancy(t)
	y.succeeds(y.Node(0), "quota set mine/*/ --keys 1000")
	y.SetLinks(y.Nodes(), y.Nodes(), cluster.Link{Delay: 25 * time.Millisecond}) // so that the flood queues there, and not in this process
	flooding, stop := context.WithCancel(y.ctx)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for _, n := range y.Nodes()[2:] {
		machine := y.as("machine", n)
		y.watch(machine, "mine/watched/k")
		for i := range 200 {
			flood.Go(func() {
				for flooding.Err() == nil {
					_, _ = machine.Put(flooding, fmt.Sprint("mine/hot/", i), "v")
				}
			})
		}
	}
	token := y.token("machine")
	forged := metadata.AppendToOutgoingContext(flooding, rpctypes.TokenFieldNameGRPC,
		strings.Replace(token, base64.RawURLEncoding.EncodeToString([]byte("machine")), base64.RawURLEncoding.EncodeToString([]byte("framed")), 1))
	flood.Go(func() {
		for ; flooding.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = pb.NewKVClient(y.Node(0).Conn()).Range(forged, &pb.RangeRequest{Key: []byte("k")})
		}
	})
	modest := y.as("root", y.Node(0))
	for _, n := range y.Nodes()[2:] {
		// The small puts are slow only for the distance, which harms nobody. 16 MiB at once are a flood at any speed.
		for machine := y.as("machine", n); must(n.Metric(y.ctx, delayed)) == 0; {
			must(modest.Put(y.ctx, "modest", "v"))
			var burst sync.WaitGroup
			for range 18 {
				burst.Go(func() { _, _ = machine.Put(y.ctx, "mine/hot/large", strings.Repeat("v", 1<<20)) })
			}
			burst.Wait()
		}
	}
	if must(y.Node(0).Metric(y.ctx, delayed)) > 0 {
		t.Error("the modest user had to wait")
	}
	y.expect("top", cluster.Poll(y.ctx, func() error { // the machine may stand still for all of one sample
		printed, _ := y.run("root", y.Node(4), "top --cluster --for 1s")
		if strings.Contains(printed, "framed") {
			t.Errorf("top believed a forged token:\n%s", printed)
		}
		return lacks(printed, `RANGE MS/S\n5 `, `USER.*\nmachine .* 3 +[\d.]+\n`, `PREFIX.*\nmine/hot/ `)
	}), nil)

	basic := func(user, secret string) string {
		return "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+secret))
	}
	y.expect("the page", cluster.Poll(y.ctx, func() error {
		var usage admin.Usage
		_, body := y.usage(y.Node(3), basic("root", password))
		if json.Unmarshal([]byte(body), &usage) != nil || usage.Quotas[0].Keys.Used == 0 || strings.Contains(body, "mine/hot") {
			t.Fatalf("the page got %s", body)
		}
		if len(usage.Users) == 0 || usage.Users[0].Name != "machine" {
			return errors.New(body)
		}
		return nil
	}), nil)
	stop()
	flood.Wait()
	for _, authorization := range []string{"", token, basic("machine", password), basic("root", "wrong")} {
		if code, body := y.usage(y.Node(3), authorization); code != http.StatusForbidden {
			t.Errorf("without the root role, the page got %d %s", code, body)
		}
	}
	y.fails("machine", "top", "permission denied")
	y.fails("root", "top --for 1h", "from 100ms to 5m")
}

// Promises: access-18.
func TestAFloodOfListsWaits(t *testing.T) {
	y := startTenancy(t)
	at := y.Node(3)
	machine, modest := y.as("machine", at), y.as("root", at)
	y.SetLinks(y.Nodes(), y.Nodes(), cluster.Link{Delay: 25 * time.Millisecond}) // so that many are under way at once
	for _, list := range []func(context.Context){
		func(ctx context.Context) {
			_, _ = machine.Txn(ctx).Then(clientv3.OpGet("mine/", clientv3.WithPrefix())).Commit()
		},
		func(ctx context.Context) {
			stream, err := pb.NewKVClient(machine.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte("mine/"), RangeEnd: []byte("mine0")})
			for err == nil {
				_, err = stream.Recv()
			}
		},
	} {
		delayed := func() float64 { return must(at.Metric(y.ctx, "swapline_flood_delayed_lists_total")) }
		for before, lists := delayed(), 200; delayed() == before; lists = min(2*lists, 3200) {
			y.expect("read beside the flood", cluster.Poll(y.ctx, func() error { _, err := modest.Get(y.ctx, "k"); return err }), nil)
			var flood sync.WaitGroup
			for range lists {
				flood.Go(func() { list(y.ctx) })
			}
			flood.Wait()
		}
	}
}

func TestTheLogNamesWhoDeletedManyKeys(t *testing.T) {
	y := startTenancy(t)
	machine := y.as("machine", y.Node(3))
	for batch := range 10 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("mine/%d/%d", batch, i), "a secret value"))
		}
		must(machine.Txn(y.ctx).Then(puts...).Commit())
	}
	revision := must(machine.Delete(y.ctx, "mine/", clientv3.WithPrefix())).Header.Revision
	must(y.as("root", y.Node(3)).UserAdd(y.ctx, "new\nline", "a secret password"))
	y.logs(y.Node(3), fmt.Sprintf(`deleted many keys" .*call=DeleteRange by=machine from=\S+ key=mine/ end=mine0 keys=1000 revision=%d`, revision))
	y.logs(y.Node(3), `made a change" .*call=UserAdd by=root from=\S+ user="new\\nline"`)
	if strings.Contains(y.Node(3).Log(), "a secret") {
		t.Error("the log has a value or a password")
	}
}

func TestStatusListsReadReplicasAndFailsWithoutWrites(t *testing.T) {
	y := startTenancy(t)
	for _, n := range y.Nodes() {
		y.expect("list both", cluster.Poll(y.ctx, func() error {
			printed, err := y.run("root", n, "status --check")
			for _, kind := range []string{"read", "partial"} {
				if len(regexp.MustCompile(kind+` replica +\d+ +\d+`).FindAllString(printed, -1)) != 1 {
					return errors.Join(err, errors.New(printed))
				}
			}
			return err
		}), nil)
	}
	alarms := pb.NewMaintenanceClient(y.root.ActiveConnection())
	must(alarms.Alarm(y.ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_CORRUPT}))
	y.failsAfter(500*time.Millisecond, "status --check --json", "cannot take writes: there is a CORRUPT alarm")
	must(alarms.Alarm(y.ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: 1, Alarm: pb.AlarmType_CORRUPT}))
	y.Node(1).Kill()
	y.Node(2).Kill()
	y.failsAfter(time.Second, "status --check", "cannot take writes: (no leader|the leader does not hear)")
	y.succeeds(y.Node(0), "status")
}
