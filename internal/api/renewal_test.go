package api_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/api/v3lockpb"
	"github.com/swapline/swapline/internal/certs/certstest"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/serve/identity/identitytest"
	"github.com/swapline/swapline/internal/state/auth"
)

// Promises: watch-2.
func TestAWatchIsToldHowFarItGotBeforeItsJWTEnds(t *testing.T) {
	f := startFleet(t, 1)
	n := f.Node(0)
	stream := must(pb.NewWatchClient(n.Conn()).Watch(f.bearing(f.jwt("m-1", time.Hour))))
	reached, err := f.progressUntilTheEnd(stream, "/s/jwt:m-1/quiet", func() {
		f.expect("put", f.put(n, f.jwt("m-2", time.Hour), "/s/jwt:m-2/busy"), nil)
		identitytest.Publish(t, f.keysFile)
	})
	if reached != 1 || !errors.Is(err, clientwire.ErrTokenEnded) {
		t.Errorf("it ended after %d revisions of progress, with %v", reached, err)
	}
}

// connectBriefly starts a replica, and connects to it with a certificate that is soon to expire.
func connectBriefly(t *testing.T) (harness, *grpc.ClientConn) {
	authority, address := certstest.Authority(t, "authority"), clustertest.FreeAddress(t)
	own, h := authority.Issue(t, "replica"), start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	n.Kill()
	h.expect("start", n.StartWith([]string{
		"--listen-client-urls", n.ClientURL + ",https://" + address, "--cert-file", own.CertFile, "--key-file", own.KeyFile,
		"--trusted-ca-file", authority.CertFile,
	}, nil), nil)
	h.expect("start", n.WaitHealthy(h.ctx), nil)

	brief := authority.IssueUntil(t, "machine", time.Now().Add(12*time.Second)).Trusting(authority)
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(brief))))
	t.Cleanup(func() { conn.Close() })
	return h, conn
}

// The replica should end the call in good time, and keep its place for a retry on a new connection.
func TestAWaitingLockCallIsMovedBeforeItsCertificateExpires(t *testing.T) {
	h, conn := connectBriefly(t)
	holder, name := h.client(h.Node(0)), []byte("lock")
	request := func() *v3lockpb.LockRequest {
		return &v3lockpb.LockRequest{Name: name, Lease: int64(must(holder.Grant(h.ctx, 600)).ID)}
	}
	must(v3lockpb.NewLockClient(holder.ActiveConnection()).Lock(h.ctx, request()))
	_, err := v3lockpb.NewLockClient(conn).Lock(h.ctx, request())
	if status.Code(err) != codes.Unavailable {
		t.Fatalf("the call ended with %v", err)
	}
	var fault error
	if !strings.Contains(err.Error(), "about to expire") {
		fault = fmt.Errorf("the call was cut off at the expiry: %w", err)
	}
	knownbug.Fails(t, fault)
}

// Promises: access-3, watch-2.
func TestAClientIsMovedBeforeItsCertificateExpires(t *testing.T) {
	h, conn := connectBriefly(t)
	n := h.Node(0)
	reached, err := h.progressUntilTheEnd(must(pb.NewWatchClient(conn).Watch(h.ctx)), "quiet", func() {
		must(h.client(n).Put(h.ctx, "busy", "v"))
	})
	if reached != 1 || status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "about to expire") {
		t.Errorf("it ended after %d revisions of progress, with %v", reached, err)
	}
}

// progressUntilTheEnd watches a key, calls then, and returns by how many revisions the stream then advanced.
func (h harness) progressUntilTheEnd(stream pb.Watch_WatchClient, key string, then func()) (revisions int64, _ error) {
	create := &pb.WatchCreateRequest{Key: []byte(key), ProgressNotify: true}
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	h.expect("create", stream.Send(request), nil)
	first := must(stream.Recv()).Header.Revision
	then()
	for {
		response, err := stream.Recv()
		if err != nil {
			return revisions, err
		}
		revisions = response.Header.Revision - first
	}
}

func TestABlockThatMayHaveMissedItsNameFails(t *testing.T) {
	f := startFleet(t, 1)
	for _, name := range []string{"jwt:m-1\r", "jwt:m-1 ", "\ufeffjwt:m-1", "spiffe://corp/m-1", "jwt:m-*", "m-1"} {
		args := []string{"access", "block", name, "--endpoints", f.Node(0).ClientURL, "--user", "root:" + password}
		if exec.CommandContext(f.ctx, clustertest.Binary(t), args...).Run() == nil {
			t.Errorf("the block of %q succeeded", name)
		}
	}
	root := f.login("root", f.Node(0)).ActiveConnection()
	rules := []auth.Rule{{Kind: auth.Blocked, Text: "jwt:m-1\r"}, {Kind: auth.Names, Role: "fleet", Text: "jwt:n-*\r"}}
	for _, rule := range rules {
		_, err := admin.ChangeRule.Call(f.ctx, root, auth.RuleChange{Rule: rule})
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("the replica answered %+v with %v", rule, err)
		}
	}
}
