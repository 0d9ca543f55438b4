package api_test

import (
	"context"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/serve/identity/identitytest"
)

// A fleet is a cluster that takes JWTs, with the role fleet, whose holders may write under /s/NAME/.
type fleet struct {
	harness
	key      identitytest.Key
	keysFile string
}

func startFleet(t *testing.T, size int) fleet {
	f := fleet{key: identitytest.NewKey("one"), keysFile: filepath.Join(t.TempDir(), "keys")}
	identitytest.Publish(t, f.keysFile, f.key)
	f.harness = start(t, cluster.Options{Size: size, Flags: []string{
		"--jwt-keys-file", f.keysFile, "--jwt-issuer", identitytest.Issuer, "--jwt-audience", identitytest.Audience,
	}})
	root := f.client(f.Node(0))
	must(root.RoleAdd(f.ctx, "fleet"))
	f.enableAuth(root)
	f.access("bind", "fleet", "jwt:m-*")
	f.access("grant", "fleet", "readwrite", "/s/{user}/")
	return f
}

func (f fleet) access(args ...string) string {
	f.t.Helper()
	return f.operate(append([]string{"access"}, args...)...)
}

func (f fleet) operate(args ...string) string {
	f.t.Helper()
	args = append(args, "--endpoints", f.Node(0).ClientURL, "--user", "root:"+password)
	output, err := exec.CommandContext(f.ctx, clustertest.Binary(f.t), args...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%q: %v: %s", args, err, output)
	}
	return string(output)
}

func (f fleet) jwt(subject string, life time.Duration) string {
	return f.key.Sign(identitytest.Claims(subject, life))
}

func (f fleet) bearing(token string) context.Context {
	return metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, token)
}

func (f fleet) put(n *cluster.Node, token, key string) error {
	return second(pb.NewKVClient(n.Conn()).Put(f.bearing(token), &pb.PutRequest{Key: []byte(key), Value: []byte("v")}))
}

func TestAJWTReachesOnlyItsOwnPrefixAtEveryKindOfReplica(t *testing.T) {
	f := startFleet(t, 3)
	reader, partial := must(f.AddReadReplica()), must(f.AddPartialReplica("/s/"))
	one, two := f.jwt("m-1", time.Hour), f.jwt("m-2", time.Hour)
	forged := identitytest.NewKey("one").Sign(identitytest.Claims("m-1", time.Hour))
	for _, n := range []*cluster.Node{f.Node(1), f.Node(2), reader, partial} {
		f.expect("start", n.WaitHealthy(f.ctx), nil)
		client := f.clientWith(clientv3.Config{Token: one}, n)
		events := f.watch(client, "/s/jwt:m-1/", clientv3.WithPrefix())
		lease := must(client.Grant(f.ctx, 60)).ID
		must(client.Put(f.ctx, "/s/jwt:m-1/k", "leased", clientv3.WithLease(lease)))
		must(client.KeepAliveOnce(f.ctx, lease))
		must(client.Get(f.ctx, "/s/jwt:m-1/", clientv3.WithPrefix()))
		f.expectValues(events, "leased")
		f.expect("list all", second(client.Get(f.ctx, "/s/", clientv3.WithPrefix())), rpctypes.ErrPermissionDenied)

		// These share one connection.
		f.expect("own", f.put(n, one, "/s/jwt:m-1/k"), nil)
		f.expect("another's", f.put(n, two, "/s/jwt:m-1/k"), rpctypes.ErrPermissionDenied)
		f.expect("forged", f.put(n, forged, "/s/jwt:m-1/k"), rpctypes.ErrInvalidAuthToken)
		f.expect("a bare name", f.put(n, "4.jwt:m-1", "/s/jwt:m-1/k"), rpctypes.ErrInvalidAuthToken)
		f.expect("root", f.put(n, f.jwt("root", time.Hour), "k"), rpctypes.ErrPermissionDenied)
		if list := must(admin.ListRules.Call(f.ctx, f.login("root", n).ActiveConnection(), "")); len(list.Rules) != 2 {
			t.Errorf("%s lists %v", n.Name, list)
		}
	}
	if listed := f.access("list", "jwt:m-1"); !strings.Contains(listed, "readwrite  /s/jwt:m-1/") {
		t.Errorf("the list is %s", listed)
	}
}

// Promises: access-21.
func TestOpenStreamsEndWithTheirJWTItsKeyOrItsName(t *testing.T) {
	for name, end := range map[string]func(fleet){
		"expiry":  func(fleet) {},
		"key":     func(f fleet) { identitytest.Publish(f.t, f.keysFile, identitytest.NewKey("next")) },
		"block":   func(f fleet) { f.access("block", "jwt:m-1") },
		"pattern": func(f fleet) { f.access("unbind", "fleet", "jwt:m-*") },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1)
			n, token := f.Node(0), f.jwt("m-1", time.Hour)
			if name == "expiry" {
				token = f.jwt("m-1", 8*time.Second)
			}
			ctx := f.bearing(token)
			lease := must(pb.NewLeaseClient(n.Conn()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})).ID
			renewals := must(pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(ctx))
			renew := func() error {
				_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}) // Recv says why not
				return second(renewals.Recv())
			}
			f.expect("renew", renew(), nil)
			events := f.watch(f.clientWith(clientv3.Config{Token: token}, n), "/s/jwt:m-1/k")

			ended := make(chan clientv3.WatchResponse, 1)
			go func() { // the client drops an error that is not read within 250 ms
				var last clientv3.WatchResponse
				for last = range events { // it may first be told how far it got
				}
				ended <- last
			}()

			end(f)
			if last := <-ended; last.Err() == nil || f.ctx.Err() != nil {
				t.Fatalf("the watch went on to %+v", last)
			}
			if renew() == nil || f.put(n, token, "/s/jwt:m-1/k") == nil {
				t.Error("a keep-alive or a write passed afterwards")
			}
		})
	}
}

// startCertifiedFleet also returns a way to make a client whose certificate has a common name and URIs.
func startCertifiedFleet(t *testing.T, flags ...string) (fleet, func(string, ...string) *clientv3.Client) {
	f := fleet{harness: start(t, cluster.Options{Size: 1})}
	return f, f.restartWithCertificates(nil, flags...)
}

func (f fleet) restartWithCertificates(env []string, flags ...string) func(string, ...string) *clientv3.Client {
	t := f.t
	authority, address := certstest.Authority(t, "authority"), "https://"+clustertest.FreeAddress(t)
	own := authority.Issue(t, "replica")
	root := f.client(f.Node(0))
	must(root.RoleAdd(f.ctx, "fleet"))
	f.enableAuth(root)
	f.access("bind", "fleet", "uri:spiffe://corp/m/*")
	f.access("grant", "fleet", "readwrite", "/s/{user}/")
	n := f.Node(0)
	n.Kill()
	f.expect("start", n.StartWith(append(flags,
		"--listen-client-urls", n.ClientURL+","+address, "--cert-file", own.CertFile, "--key-file", own.KeyFile,
		"--trusted-ca-file", authority.CertFile, "--client-cert-auth",
	), env), nil)
	f.expect("start", n.WaitHealthy(f.ctx), nil)
	return func(name string, uris ...string) *clientv3.Client {
		secure := authority.Issue(t, name, uris...).Trusting(authority)
		return f.clientWith(clientv3.Config{Endpoints: []string{address}, TLS: secure})
	}
}

// Promises: access-21.
func TestABlockedURIIsShutOutWhereItGoesByItsCommonName(t *testing.T) {
	f, certified := startCertifiedFleet(t)
	f.access("bind", "fleet", "machine")
	stolen, other := certified("machine", "spiffe://corp/m/1"), certified("machine", "spiffe://corp/m/2")
	const key = "/s/machine/k"
	must(stolen.Put(f.ctx, key, "before", clientv3.WithLease(must(stolen.Grant(f.ctx, 600)).ID)))
	heard := stolen.Watch(f.ctx, key, clientv3.WithCreatedNotify())
	<-heard
	ended := make(chan int)
	go func() {
		events := 0
		for response := range heard {
			events += len(response.Events)
		}
		ended <- events
	}()

	f.access("block", "uri:spiffe://corp/m/1")
	f.expect("its write", second(stolen.Put(f.ctx, key, "v")), rpctypes.ErrPermissionDenied)
	f.expect("its read", second(stolen.Get(f.ctx, key)), rpctypes.ErrPermissionDenied)
	f.expect("another's write", second(other.Put(f.ctx, key, "after")), nil)
	if events := <-ended; events > 0 || f.ctx.Err() != nil {
		t.Errorf("its watch went on, and got %d events", events)
	}
}

func TestACertificatesURINamesItsHolder(t *testing.T) {
	f, certified := startCertifiedFleet(t, "--client-cert-uri-auth")
	put := func(ctx context.Context, name string, uris ...string) error {
		return second(certified(name, uris...).Put(ctx, "/s/uri:spiffe:%2F%2Fcorp%2Fm%2F1/k", "v"))
	}
	const first, next = "spiffe://corp/m/1", "spiffe://corp/m/2"
	f.expect("its own", put(f.ctx, "", first), nil)
	f.expect("another's", put(f.ctx, "", next), rpctypes.ErrPermissionDenied)
	f.expect("root as its common name", put(f.ctx, "root", next), rpctypes.ErrPermissionDenied)
	f.expect("the URI as its common name", put(f.ctx, "uri:"+first), rpctypes.ErrPermissionDenied)
	f.expect("two URIs", put(f.ctx, "root", first, next), rpctypes.ErrInvalidAuthToken)
	f.expect("no URI", put(f.ctx, "root"), nil)
	viaGateway := metadata.AppendToOutgoingContext(f.ctx, "grpcgateway-accept", "*/*")
	f.expect("a gateway's", put(viaGateway, "", first), rpctypes.ErrUserEmpty)
}

func TestAPowerGivesItsOwnCallsAndNoOthers(t *testing.T) {
	f := startFleet(t, 1)
	conn, ctx := f.Node(0).Conn(), f.bearing(f.jwt("m-1", time.Hour))
	backUp := func() error {
		stream := must(pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{}))
		for {
			if _, err := stream.Recv(); err == io.EOF { //nolint:errorlint // gRPC does not wrap it
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	expect := func(backup, monitor error) {
		t.Helper()
		f.expect("snapshot", backUp(), backup)
		f.expect("top", second(admin.Top.Call(ctx, conn, admin.TopRequest{For: admin.MinSample, Depth: 1})), monitor)
		f.expect("endpoints", second(admin.ListEndpoints.Call(ctx, conn, admin.None{})), monitor)
		f.expect("quotas", second(admin.ListQuotas.Call(ctx, conn, admin.None{})), monitor)
		f.expect("rules", second(admin.ListRules.Call(ctx, conn, "")), rpctypes.ErrPermissionDenied)
		_, err := pb.NewAuthClient(conn).UserList(ctx, &pb.AuthUserListRequest{})
		f.expect("users", err, rpctypes.ErrPermissionDenied)
	}
	expect(rpctypes.ErrPermissionDenied, rpctypes.ErrPermissionDenied)
	f.access("allow", "fleet", "backup")
	expect(nil, rpctypes.ErrPermissionDenied)
	f.access("disallow", "fleet", "backup")
	f.access("allow", "fleet", "monitor")
	expect(rpctypes.ErrPermissionDenied, nil)
}
