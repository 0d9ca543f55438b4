//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const fillerValues, fillerBytes = 48, 256 << 10

// A fetching is a cluster in which one follower takes over a minute to fetch a file, unless the links are healed.
type fetching struct {
	*stage
	leader, behind *node
}

// startFetching calls away while that follower is cut off. Its file has the key "k", with the value "old".
func startFetching(t *testing.T, prepare, away func(fetching)) fetching {
	return start(t, 5, wholeFiles...).beginFetching(prepare, away)
}

func (s *stage) beginFetching(prepare, away func(fetching)) fetching {
	leader, followers := s.roles()
	f := fetching{s, leader, followers[0]}
	s.put(leader, "k", "old")
	s.fill(leader, "filler/", fillerValues, fillerBytes)
	prepare(f)
	s.expectApplied("k", "old", f.behind)
	s.lag(f.behind)
	away(f)
	f.trickle()
	return f
}

// trickle connects the follower over slow links, and waits until the file has begun to arrive.
func (f fetching) trickle() {
	f.SetLinks(f.Others(f.behind), []*node{f.behind}, cluster.Link{BytesPerSecond: 128 << 10})
	f.SetLinks([]*node{f.behind}, f.Others(f.behind), cluster.Link{})
	f.awaitMetric(f.behind, "swapline_snapshot_transfer_received_bytes", 1)
}

// lagAs is lag for a cluster that needs a login.
func (f fetching) lagAs(root *clientv3.Client) {
	f.t.Helper()
	f.lagBy(func(entries int) {
		for range entries {
			f.succeeds(root.Put(f.within(patience), "lag", ""))
		}
	}, f.behind)
}

func nothing(fetching) {}

// finish lets the file arrive, which it must not have yet.
func (f fetching) finish() {
	f.t.Helper()
	if f.metric(f.behind, installs) > 0 {
		f.t.Fatal("the file arrived before the test had used the old one")
	}
	f.Heal()
	f.awaitMetric(f.behind, installs, 1)
}

// as returns etcd's client for one node, logged in unless user is empty. Each user's password is its name.
func (s *stage) as(user string, n *node) *clientv3.Client {
	return clustertest.Client(s.t, clientv3.Config{Endpoints: []string{n.ClientURL}, Username: user, Password: user, DialTimeout: patience})
}

// admit adds a user with a role of its own, which may read the key "k".
func (s *stage) admit(root *clientv3.Client, user string) {
	ctx := s.within(patience)
	_, added := root.UserAdd(ctx, user, user)
	_, role := root.RoleAdd(ctx, user)
	_, permitted := root.RoleGrantPermission(ctx, user, "k", "", clientv3.PermissionType(clientv3.PermRead))
	_, granted := root.UserGrantRole(ctx, user, user)
	s.must(errors.Join(added, role, permitted, granted))
}

func (f fetching) requireLogins() {
	client := f.as("", f.leader)
	f.admit(client, "root")
	_, err := client.AuthEnable(f.within(patience))
	f.must(err)
}

// Promises: read-3.
func TestFetchingReplicaReadsNothingOlderThanItHasShown(t *testing.T) {
	for name, show := range map[string]func(f fetching, value string){
		"a write": func(f fetching, value string) { f.put(f.behind, "k", value) },
		"a read": func(f fetching, value string) {
			f.put(f.leader, "k", value)
			f.expect("k", value, f.behind)
		},
		"an event": func(f fetching, value string) {
			revision := f.put(f.leader, "k", value)
			f.revisionsUpTo(f.watch(f.behind, &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: revision}), revision)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFetching(t, nothing, nothing)
			client := f.as("", f.behind)
			for i := range 5 {
				want := fmt.Sprint("new ", i)
				show(f, want)
				for _, scope := range []clientv3.OpOption{clientv3.WithRange(""), clientv3.WithPrefix()} {
					got, err := client.Get(f.within(patience), "k", scope, clientv3.WithSerializable())
					if f.must(err); string(got.Kvs[0].Value) != want {
						t.Fatalf("it showed %q, and then read %q", want, got.Kvs[0].Value)
					}
				}
			}
			f.finish()
		})
	}
}

// The STM reads serializably, at the revision of its first read.
//
// Promises: read-3.
func TestSTMWorksOnAFetchingReplica(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	client := f.as("", f.behind)
	const transactions = 5
	for range transactions {
		_, err := concurrency.NewSTM(client, func(stm concurrency.STM) error {
			stm.Get("k")
			count, _ := strconv.Atoi(stm.Get("count")) // absent at first
			stm.Put("count", fmt.Sprint(count+1))
			return nil
		}, concurrency.WithAbortContext(f.within(patience)))
		f.must(err)
	}
	f.expect("count", fmt.Sprint(transactions), f.leader)
	f.finish()
}

func TestRevisionFromAnotherReplicaIsNotCalledFuture(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	got, err := f.as("", f.behind).Get(f.within(patience), "k", clientv3.WithSerializable(), clientv3.WithRev(f.put(f.leader, "k", "new")))
	if f.must(err); string(got.Kvs[0].Value) != "new" {
		t.Errorf("it read %q", got.Kvs[0].Value)
	}
	f.finish()
}

func TestCutOffReplicaReadsSerializablyUnlessItHasShownMore(t *testing.T) {
	f := startFetching(t, nothing, nothing)
	f.Partition(cluster.Reset, f.behind)
	f.throughout(time.Second, func() error {
		if value, err := f.tryGet(f.behind, "k", true); value != "old" {
			return fmt.Errorf("it has shown nothing newer than its file, but read %q: %w", value, err)
		}
		return nil
	})
	f.trickle()
	f.put(f.behind, "k", "new")
	f.Partition(cluster.Reset, f.behind)
	if value, err := f.tryGet(f.behind, "k", true); status.Code(err) != codes.Unavailable {
		t.Errorf("it has acknowledged a write that its file lacks, and read %q: %v", value, err)
	}
	f.finish()
}

// Promises: read-4.
func TestFetchingReplicaJudgesRightsByThePresent(t *testing.T) {
	f := startFetching(t, func(f fetching) { f.admit(f.as("", f.leader), "leaver") }, fetching.requireLogins)
	root, ctx := f.as("root", f.behind), f.within(patience)
	_, err := root.UserRevokeRole(ctx, "leaver", "leaver")
	f.must(err)
	f.admit(f.as("root", f.leader), "newcomer")
	leaver, newcomer := f.as("leaver", f.behind), f.as("newcomer", f.behind)

	if _, err := leaver.Get(ctx, "k", clientv3.WithSerializable()); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a read after the revocation: %v", err)
	}
	if refusal := <-leaver.Watch(ctx, "k", clientv3.WithCreatedNotify()); !refusal.Canceled {
		t.Errorf("a watch after the revocation: %+v", refusal)
	}
	got, err := newcomer.Get(ctx, "k", clientv3.WithSerializable())
	f.must(err)

	// The file is only let in once it has had the time to be refused.
	heard := make(chan clientv3.WatchResponse, 1)
	go func() { heard <- <-newcomer.Watch(ctx, "k", clientv3.WithRev(got.Header.Revision+1)) }()
	_, err = root.Put(ctx, "k", "new")
	f.must(err)
	time.Sleep(time.Second)
	f.finish()
	if response := <-heard; len(response.Events) != 1 {
		t.Errorf("the new user's watch got %+v: %v", response, response.Err())
	}
}

// The Go client logs in for each stream, so the old file has never heard of the watch's token.
func TestWatchOpensOnAFetchingReplicaAfterALogin(t *testing.T) {
	s := start(t, 5, wholeFiles...)
	leader, followers := s.roles()
	f := fetching{s, leader, followers[0]}
	f.fill(leader, "filler/", fillerValues, fillerBytes)
	f.requireLogins()
	root, ctx := f.as("root", f.leader), f.within(patience)
	_, err := f.as("root", f.behind).Get(ctx, "k")
	f.must(err)
	f.lagAs(root)
	f.trickle()
	events := f.as("root", f.behind).Watch(ctx, "k")
	_, err = root.Put(ctx, "k", "new")
	f.must(err)
	if response := <-events; len(response.Events) != 1 || f.metric(f.behind, installs) > 0 {
		t.Errorf("the watch got %+v (%v), after %v installs", response, response.Err(), f.metric(f.behind, installs))
	}
}

// maintain makes each call that concerns one replica.
func maintain(ctx context.Context, client *clientv3.Client) map[string]error {
	maintenance, errs := pb.NewMaintenanceClient(client.ActiveConnection()), map[string]error{}
	_, errs["Status"] = maintenance.Status(ctx, &pb.StatusRequest{})
	_, errs["MemberList"] = pb.NewClusterClient(client.ActiveConnection()).MemberList(ctx, &pb.MemberListRequest{})
	_, errs["Hash"] = maintenance.Hash(ctx, &pb.HashRequest{})
	_, errs["HashKV"] = maintenance.HashKV(ctx, &pb.HashKVRequest{})
	_, errs["Defragment"] = maintenance.Defragment(ctx, &pb.DefragmentRequest{})
	return errs
}

// Promises: read-4.
func TestMaintenanceNeedsACredentialThatTheFileKnowsNothingOf(t *testing.T) {
	for name, stop := range map[string]func(*node) error{
		"restarted": func(n *node) error { n.Kill(); return nil },
		"wiped":     (*node).Wipe,
	} {
		t.Run(name, func(t *testing.T) {
			expect := func(f fetching, client *clientv3.Client, want codes.Code) {
				f.eventually(fmt.Sprint("every call ends with ", want), func() (mismatch error) {
					for call, err := range maintain(f.within(patience), client) {
						if err == nil && want != codes.OK {
							t.Fatalf("%s succeeded without a credential", call)
						} else if status.Code(err) != want {
							mismatch = fmt.Errorf("%s: %w", call, err)
						}
					}
					return mismatch
				})
			}
			f := startFetching(t, nothing, func(f fetching) {
				f.must(stop(f.behind))
				f.requireLogins()
				f.run(f.behind)
				f.status(f.behind)
				expect(f, f.as("", f.behind), codes.Unavailable) // it is still cut off
			})
			expect(f, f.as("", f.behind), codes.InvalidArgument)
			expect(f, f.as("root", f.behind), codes.OK)
			f.finish()
		})
	}
}

// healthChecks returns the verdict of each check that tools wait on.
func (s *stage) healthChecks(n *node) map[string]error {
	ctx, errs := s.within(patience), map[string]error{}
	for _, path := range []string{"/health", "/health?serializable=true", "/readyz"} {
		_, errs[path] = n.Get(ctx, path)
	}
	_, errs["the read of etcdctl endpoint health"] = s.tryGet(n, "health", false)
	reply, err := grpc_health_v1.NewHealthClient(n.Conn()).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if err == nil && reply.Status != grpc_health_v1.HealthCheckResponse_SERVING {
		err = errors.New(reply.Status.String())
	}
	errs["gRPC's health service"] = err
	return errs
}

// Promises: read-5.
func TestOnlyAReplicaThatHasCaughtUpAndVotesIsHealthy(t *testing.T) {
	for name, away := range map[string]func(fetching){
		"lagging": nothing,
		"wiped": func(f fetching) {
			f.must(f.behind.Wipe())
			f.run(f.behind)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFetching(t, nothing, away)
			for check, err := range f.healthChecks(f.behind) {
				if err == nil {
					t.Errorf("%s passes while the file is on its way", check)
				}
			}
			f.expect("k", "old", f.behind)
			f.finish()
			f.eventually("every check passes", func() (failed error) {
				passed := false
				for _, err := range f.healthChecks(f.behind) {
					failed, passed = errors.Join(failed, err), passed || err == nil
				}
				if passed && f.status(f.behind).IsLearner {
					t.Fatal("a check passed before the replica had its vote")
				}
				return failed
			})
		})
	}
}
