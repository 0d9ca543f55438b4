package api_test

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/torture"
)

const password = "correct horse"

// enableAuth makes the users root and machine. The second may use only keys under "mine/".
// Their hashes are the cheapest: at the usual cost each takes seconds of CPU under the race detector.
func (h harness) enableAuth(client *clientv3.Client) {
	hash := base64.StdEncoding.EncodeToString(must(bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)))
	h.enableAuthWith(client, func(name string) {
		must(pb.NewAuthClient(client.ActiveConnection()).UserAdd(h.ctx, &pb.AuthUserAddRequest{Name: name, HashedPassword: hash}))
	})
}

// enableAuthAtFullCost has the server hash the passwords.
func (h harness) enableAuthAtFullCost(client *clientv3.Client) {
	h.enableAuthWith(client, func(name string) { must(client.UserAdd(h.ctx, name, password)) })
}

func (h harness) enableAuthWith(client *clientv3.Client, addUser func(name string)) {
	for _, name := range []string{"root", "machine"} {
		addUser(name)
		must(client.RoleAdd(h.ctx, name))
		must(client.UserGrantRole(h.ctx, name, name))
	}
	must(client.RoleGrantPermission(h.ctx, "machine", "mine/", "mine0", clientv3.PermissionType(clientv3.PermReadWrite)))
	must(client.AuthEnable(h.ctx))
}

func (h harness) login(user string, nodes ...*cluster.Node) *clientv3.Client {
	return h.clientWith(clientv3.Config{Username: user, Password: password}, nodes...)
}

// awaitAuth returns once the node's own file has authentication on.
func (h harness) awaitAuth(n *cluster.Node) {
	h.t.Helper()
	h.expect("wait for auth", cluster.Poll(h.ctx, func() error {
		if _, err := n.Status(h.ctx); status.Code(err) != codes.InvalidArgument {
			return status.Errorf(codes.Unknown, "status as nobody: %v", err)
		}
		return nil
	}), nil)
}

// expectConfined tries each way for the user machine to reach past its own keys on one node.
func (h harness) expectConfined(n *cluster.Node, root *clientv3.Client) {
	h.t.Helper()
	ctx, machine := h.ctx, h.login("machine", n)
	theirs, mine := must(root.Grant(ctx, 600)).ID, must(machine.Grant(ctx, 600)).ID
	must(root.Put(ctx, "theirs", "secret", clientv3.WithLease(theirs)))
	written := must(machine.Put(ctx, "mine/a", "v", clientv3.WithLease(mine))).Header.Revision
	must(machine.KeepAliveOnce(ctx, mine))
	h.expectValues(h.watch(machine, "mine/a", clientv3.WithRev(written)), "v") // so the node has applied all that

	txn := func(op clientv3.Op) error { return second(machine.Txn(ctx).Then(op).Commit()) }
	conn := machine.ActiveConnection()
	refusedWatch := <-machine.Watch(ctx, "theirs", clientv3.WithRev(1))
	if err := refusedWatch.Err(); err == nil || err.Error() != rpctypes.ErrGRPCPermissionDenied.Error() {
		h.t.Errorf("watch: got %v, %v", refusedWatch.Events, err)
	}
	for what, err := range map[string]error{
		"get":               second(machine.Get(ctx, "theirs")),
		"serializable get":  second(machine.Get(ctx, "theirs", clientv3.WithSerializable())),
		"count":             second(machine.Get(ctx, "mine/", clientv3.WithFromKey(), clientv3.WithCountOnly())),
		"range stream":      second(must(pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("theirs")})).Recv()),
		"put":               second(machine.Put(ctx, "theirs", "")),
		"delete":            second(machine.Delete(ctx, "mine/", clientv3.WithFromKey())),
		"compare":           second(machine.Txn(ctx).If(clientv3.Compare(clientv3.Value("theirs"), "=", "guess")).Commit()),
		"read in a txn":     txn(clientv3.OpGet("theirs")),
		"nested, not taken": txn(clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpPut("theirs", "")})),
		"attach to a lease": second(machine.Put(ctx, "mine/b", "", clientv3.WithLease(theirs))),
		"attach in a txn":   txn(clientv3.OpPut("mine/b", "", clientv3.WithLease(theirs))),
		"revoke":            second(machine.Revoke(ctx, theirs)),
		"renew":             second(machine.KeepAliveOnce(ctx, theirs)),
		"a lease's keys":    second(machine.TimeToLive(ctx, theirs, clientv3.WithAttachedKeys())),
		"compact":           second(machine.Compact(ctx, 1)),
		"snapshot":          second(must(pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})).Recv()),
		"defragment":        second(machine.Defragment(ctx, n.ClientURL)),
		"hash":              second(machine.HashKV(ctx, n.ClientURL, 0)),
		"move the leader":   second(machine.MoveLeader(ctx, 42)),
		"disarm":            second(machine.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: 42, Alarm: pb.AlarmType_NOSPACE})),
		"add a member":      second(machine.MemberAddAsLearner(ctx, []string{n.PeerURL})),
		"remove a member":   second(machine.MemberRemove(ctx, 42)),
		"grant itself root": second(machine.UserGrantRole(ctx, "machine", "root")),
		"root's password":   second(machine.UserChangePassword(ctx, "root", "mine")),
		"disable auth":      second(machine.AuthDisable(ctx)),
	} {
		if rpctypes.ErrorDesc(err) != rpctypes.ErrPermissionDenied.Error() {
			h.t.Errorf("%s on %s: got %v, want permission denied", what, n.Name, err)
		}
	}
}

func TestMachineIsConfinedOnEveryReplica(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	follower, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuthAtFullCost(h.client(leader))
	root := h.login("root", leader)
	h.expectConfined(leader, root)
	h.expectConfined(follower, root)
	readReplica := must(h.AddReadReplica())
	h.expect("start a read replica", readReplica.WaitHealthy(h.ctx), nil)
	h.expectConfined(readReplica, root)
	h.expect("health with auth on", h.WaitHealthy(h.ctx), nil)
	for _, n := range h.Nodes() {
		if strings.Contains(n.Log(), password) || strings.Contains(n.Log(), "secret") {
			t.Errorf("the log of %s has a password or a value", n.Name)
		}
	}
}

// Walking the descriptions covers any method that a later API adds.
func TestEveryCallIsRefusedToNobody(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	n := h.follower()
	h.enableAuth(h.client(n))
	h.awaitAuth(n)
	for _, service := range []grpc.ServiceDesc{pb.KV_ServiceDesc, pb.Lease_ServiceDesc, pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc} {
		for _, method := range service.Methods {
			request, ok := validRequests[method.MethodName]
			if !ok {
				request = &emptypb.Empty{}
			}
			err := n.Conn().Invoke(h.ctx, "/"+service.ServiceName+"/"+method.MethodName, request, &emptypb.Empty{})
			want := rpctypes.ErrUserEmpty
			switch method.MethodName {
			case "Authenticate":
				want = rpctypes.ErrAuthFailed
			case "AuthStatus": // tells anyone that they must log in, as etcd does
				want = nil
			}
			if !errors.Is(rpctypes.Error(err), want) {
				t.Errorf("%s: got %v, want %v", method.MethodName, err, want)
			}
		}
	}
}

// validRequests are for the methods that refuse an empty request before they look at its credential.
var validRequests = map[string]proto.Message{
	"Range":        &pb.RangeRequest{Key: []byte("k")},
	"Put":          &pb.PutRequest{Key: []byte("k")},
	"DeleteRange":  &pb.DeleteRangeRequest{Key: []byte("k")},
	"Txn":          &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k")}}},
	"UserGet":      &pb.AuthUserGetRequest{Name: "root"},
	"MemberAdd":    &pb.MemberAddRequest{PeerURLs: []string{"http://127.0.0.1:1"}},
	"MemberUpdate": &pb.MemberUpdateRequest{PeerURLs: []string{"http://127.0.0.1:1"}},
}

// Promises: watch-12.
func TestAuthChangesReachOpenWatchesAndSurviveASwap(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, Flags: shortLog})
	lagging, leader := h.follower(), must(h.Leader(h.ctx))
	anonymous := readAhead(h.watch(h.client(lagging), "theirs"))
	root := h.login("root", leader)
	h.throughSwap(lagging, root, func() {
		h.enableAuth(h.client(leader))
		must(root.Put(h.ctx, "theirs", "secret"))
	})
	h.expectEnd(anonymous, rpctypes.ErrGRPCUserEmpty)
	h.expectConfined(lagging, root)

	machine := h.login("machine", lagging)
	responses := readAhead(h.watch(machine, "mine/b"))
	must(root.UserChangePassword(h.ctx, "machine", password)) // voids the stream's token; the client gets another
	must(root.Put(h.ctx, "mine/b", "allowed"))
	h.expectValues(responses, "allowed")

	must(root.RoleGrantPermission(h.ctx, "machine", "quiet", "", clientv3.PermissionType(clientv3.PermRead)))
	must(machine.Get(h.ctx, "quiet")) // so the node has applied that
	beside := h.watch(machine, "quiet")
	h.compactAll(root)
	must(root.RoleRevokePermission(h.ctx, "machine", "mine/", "mine0"))
	must(root.Put(h.ctx, "mine/b", "forbidden"))
	must(root.Put(h.ctx, "quiet", "still allowed"))
	h.expectEnd(responses, rpctypes.ErrGRPCPermissionDenied)
	h.expectValues(beside, "still allowed")
}

// readAhead takes each response as it comes. Go's client drops a watch's last error if an
// earlier response, such as the progress before a move, lies unread for 250 ms.
func readAhead(responses clientv3.WatchChan) clientv3.WatchChan {
	taken := make(chan clientv3.WatchResponse, 100)
	go func() {
		defer close(taken)
		for response := range responses {
			taken <- response
		}
	}()
	return taken
}

// expectEnd requires a watch to end with an error, and with no event before it.
func (h harness) expectEnd(responses clientv3.WatchChan, want error) {
	h.t.Helper()
	var got error
	for response := range responses {
		if got = response.Err(); len(response.Events) > 0 {
			h.t.Errorf("a watch without permission got %v", response.Events)
		}
	}
	if got == nil || got.Error() != want.Error() {
		h.t.Fatalf("the watch ended with %v, want %v", got, want)
	}
}

// Promises: access-13.
func TestCertificateNamesAUser(t *testing.T) {
	t.Parallel()
	authority := certstest.Authority(t, "clients")
	c := clustertest.New(t, cluster.Options{Size: 1, TLS: true, Flags: []string{"--client-cert-auth", "--trusted-ca-file=" + authority.CertFile}})
	h := harnessOf(t, c)
	h.expect("start", c.StartAll(), nil)
	as := func(name string) *clientv3.Client {
		config := h.ClientTLS().Clone()
		config.Certificates = []tls.Certificate{authority.Issue(t, name).Certificate}
		return h.clientWith(clientv3.Config{TLS: config}, h.Node(0))
	}
	root, machine := as("root"), as("machine")
	h.expect("first read", cluster.Poll(h.ctx, func() error { return second(root.Get(h.ctx, "key")) }), nil)
	h.enableAuth(root)
	must(root.Put(h.ctx, "theirs", "secret"))
	must(machine.Put(h.ctx, "mine/a", "v"))
	h.expect("another's key", second(machine.Get(h.ctx, "theirs")), rpctypes.ErrPermissionDenied)
	h.expect("an unknown name", second(as("stranger").Get(h.ctx, "mine/a")), rpctypes.ErrPermissionDenied)

	lease := must(machine.Grant(h.ctx, 600)).ID
	must(root.UserDelete(h.ctx, "machine"))
	h.expect("a deleted user's grant", second(machine.Grant(h.ctx, 600)), rpctypes.ErrPermissionDenied)
	h.expect("its renewal", second(machine.KeepAliveOnce(h.ctx, lease)), rpctypes.ErrPermissionDenied)
	h.expect("its list of members", second(machine.MemberList(h.ctx)), rpctypes.ErrUserNotFound)
	h.expect("its status", second(machine.Status(h.ctx, h.Node(0).ClientURL)), rpctypes.ErrUserNotFound)
}

// A blank file has authentication off, and the request outlasts it.
//
// Promises: read-10.
func TestAReplicaThatLostItsDiskTellsNobodyWhatItFetches(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	n := h.follower()
	h.enableAuth(h.client(n))
	n.Kill()
	h.expect("start empty", errors.Join(n.Wipe(), n.Start()), nil)

	listMembers := func(linearizable bool) func() error {
		return func() error {
			return second(pb.NewClusterClient(n.Conn()).MemberList(h.ctx, &pb.MemberListRequest{Linearizable: linearizable}))
		}
	}
	var askers sync.WaitGroup
	for what, ask := range map[string]func() error{
		"the members":       listMembers(true),
		"its local members": listMembers(false),
		"a backup": func() error {
			stream, err := pb.NewMaintenanceClient(n.Conn()).Snapshot(h.ctx, &pb.SnapshotRequest{})
			if err != nil {
				return err
			}
			return second(stream.Recv())
		},
	} {
		askers.Go(func() {
			err := ask()
			for status.Code(err) == codes.Unavailable {
				err = ask()
			}
			if !errors.Is(rpctypes.Error(err), rpctypes.ErrUserEmpty) {
				t.Errorf("asking for %s as nobody gave %v, want a refusal", what, err)
			}
		})
	}
	askers.Wait()
}

func TestAReplicaThatIsBehindRenewsByTodaysPermissions(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, WholeFiles: true, Flags: shortLog})
	lagging, leader := h.follower(), must(h.Leader(h.ctx))
	h.enableAuth(h.client(leader))
	root := h.login("root", leader)
	must(root.RoleGrantPermission(h.ctx, "machine", "lent", "", clientv3.PermissionType(clientv3.PermWrite)))
	kept, lost := must(root.Grant(h.ctx, 600)).ID, must(root.Grant(h.ctx, 600)).ID
	must(root.Put(h.ctx, "mine/a", "v", clientv3.WithLease(kept)))
	must(root.Put(h.ctx, "lent", "v", clientv3.WithLease(lost)))
	machine := h.login("machine", lagging)
	must(machine.Get(h.ctx, "mine/a")) // so the node has applied all that
	must(machine.KeepAliveOnce(h.ctx, lost))

	h.Partition(cluster.Reset, lagging)
	must(root.RoleRevokePermission(h.ctx, "machine", "lent", ""))
	h.returnFarBehind(root, lagging)

	h.expect("renew a permitted lease", cluster.Poll(h.ctx, func() error { return second(machine.KeepAliveOnce(h.ctx, kept)) }), nil)
	h.expect("renew after the revocation", second(machine.KeepAliveOnce(h.ctx, lost)), rpctypes.ErrPermissionDenied)
	h.expectNoInstall(lagging)
}

func TestAReplicaThatHasNotHeardOfAuthRenewsForNoStranger(t *testing.T) {
	h := start(t, cluster.Options{Size: 3, Proxy: true, WholeFiles: true, Flags: shortLog})
	lagging, leader := h.follower(), must(h.Leader(h.ctx))
	open := h.client(leader)
	id := must(open.Grant(h.ctx, 600)).ID
	must(open.Put(h.ctx, "mine/a", "v", clientv3.WithLease(id)))
	must(h.client(lagging).Get(h.ctx, "mine/a")) // so the node has applied all that

	h.Partition(cluster.Reset, lagging)
	h.enableAuth(open)
	holder := metadata.AppendToOutgoingContext(h.ctx, rpctypes.TokenFieldNameGRPC, must(open.Authenticate(h.ctx, "machine", password)).Token)
	h.returnFarBehind(h.login("root", leader), lagging)

	leases := pb.NewLeaseClient(lagging.Conn())
	h.expect("renew as its holder", cluster.Poll(h.ctx, func() error { return second(torture.Renew(holder, leases, int64(id))) }), nil)
	h.expect("renew as nobody", second(torture.Renew(h.ctx, leases, int64(id))), rpctypes.ErrUserEmpty)
	h.expectNoInstall(lagging)
}

func TestAReadReplicaThatHasNotHeardOfAuthRenewsForNoStranger(t *testing.T) {
	h := start(t, cluster.Options{Size: 1, Proxy: true})
	open, late := h.client(h.Node(0)), must(h.AddReadReplica())
	id := int64(must(open.Grant(h.ctx, 600)).ID)
	h.expect("wait for the read replica", late.WaitHealthy(h.ctx), nil)
	leases := pb.NewLeaseClient(late.Conn())
	must(torture.Renew(h.ctx, leases, id))

	h.SetLink(h.Node(0), late, cluster.Link{Delay: 150 * time.Millisecond})
	h.enableAuth(open)
	if _, err := torture.Renew(h.ctx, leases, id); err == nil {
		t.Error("a client with no credential renewed a lease after authentication was turned on")
	}
}

// returnFarBehind ends a partition with links so slow that no file can arrive during a test.
func (h harness) returnFarBehind(root *clientv3.Client, lagging *cluster.Node) {
	noise := make([]byte, 1<<20)
	for i := range 16 {
		_, _ = rand.Read(noise)
		must(root.Put(h.ctx, "ballast/"+strconv.Itoa(i), string(noise)))
	}
	h.outrunLog(root)
	behind, others := []*cluster.Node{lagging}, h.Others(lagging)
	h.SetLinks(others, behind, cluster.Link{BytesPerSecond: 256 << 10})
	h.SetLinks(behind, others, cluster.Link{})
}

func (h harness) expectNoInstall(n *cluster.Node) {
	h.t.Helper()
	if installs := must(n.Metric(h.ctx, "swapline_snapshot_installs_total")); installs != 0 {
		h.t.Fatalf("%s caught up, so the test shows nothing", n.Name)
	}
}
