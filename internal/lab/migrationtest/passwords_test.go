//go:build external

package migrationtest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/knownbug"
)

// A metricsListener passes each connection that begins with a GET on to etcd, and accepts the others.
type metricsListener struct {
	net.Listener
	etcd string
}

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

func (l metricsListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		peeked := peekedConn{conn, bufio.NewReader(conn)}
		if start, _ := peeked.reader.Peek(3); string(start) != "GET" {
			return peeked, nil
		}
		go l.pass(peeked)
	}
}

func (l metricsListener) pass(caller net.Conn) {
	defer caller.Close()
	etcd, err := net.Dial("tcp", l.etcd)
	if err != nil {
		return
	}
	go func() {
		defer etcd.Close()
		_, _ = io.Copy(etcd, caller)
	}()
	_, _ = io.Copy(caller, etcd)
}

// newMoveWithMetrics follows an etcd with users, whose metrics can be read. Its later snapshots wait for release.
func newMoveWithMetrics(t *testing.T) (_ *move, release func()) {
	m := newMoveWithCheapHashes(t)
	m.addUsers(m.client(m.etcd))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.check(err)
	both := metricsListener{listener, strings.TrimPrefix(m.etcd.Node(0).ClientURL, "http://")}
	held, release := context.WithCancel(m.ctx)
	m.interceptOn(both, 1, m.asRoot()...).afterSnapshot.Store(new(func() { <-held.Done() }))
	return m, release
}

// Promises: move-2.
func TestChangesThatNoListingShowsHoldUpNobodyUnlessTheyAreOfPasswords(t *testing.T) {
	m, _ := newMoveWithMetrics(t)
	app, onEtcd := m.client(m.ours, "app", "a"), m.client(m.etcd, "root", "r")
	for _, root := range []*clientv3.Client{onEtcd, m.client(m.ours, "root", "r")} {
		m.soon(func(ctx context.Context) error {
			_, err := root.RoleGrantPermission(ctx, "keys", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite))
			return err
		})
		m.ok(onEtcd.RoleAdd(m.ctx, "brief"))
		m.ok(onEtcd.RoleDelete(m.ctx, "brief"))
		if _, err := onEtcd.UserDelete(m.ctx, "nobody"); err == nil {
			t.Fatal("etcd has deleted a user that it never had")
		}
		m.soon(func(ctx context.Context) error { _, err := app.Put(ctx, "k", ""); return err })
	}
}

func TestATokenEndsAtOnceThoughEtcdsMetricsCannotBeRead(t *testing.T) {
	m, _ := newMoveWithoutSnapshots(t, 1)
	app := m.withToken("app", "a")
	m.ok(m.client(m.etcd, "root", "r").UserChangePassword(m.ctx, "app", "new"))
	var fault error
	if _, err := pb.NewKVClient(m.ours.Node(0).Conn()).Put(app, &pb.PutRequest{Key: []byte("k")}); err == nil {
		fault = errors.New("a token of the old password still writes")
	}
	knownbug.FailsAtTimes(t, fault)
}

// Promises: move-2.
func TestATokenEndsAtOnceWhenItsPasswordIsChangedOnEtcd(t *testing.T) {
	m, release := newMoveWithMetrics(t)
	app, other := m.withToken("app", "a"), m.withToken("root", "r")
	kv := pb.NewKVClient(m.ours.Node(0).Conn())
	m.ok(m.client(m.etcd, "root", "r").UserChangePassword(m.ctx, "app", "new"))
	for range 3 {
		if _, err := kv.Range(app, &pb.RangeRequest{Key: []byte("k")}); err == nil {
			t.Fatal("a token of the old password still reads")
		}
	}
	if _, err := kv.Put(app, &pb.PutRequest{Key: []byte("k")}); err == nil {
		t.Fatal("a token of the old password still writes")
	}
	release()
	m.eventually(func() error { _, err := kv.Put(other, &pb.PutRequest{Key: []byte("k")}); return err })
	if _, err := kv.Put(app, &pb.PutRequest{Key: []byte("k")}); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("after the snapshot, the old token got %v", err)
	}
}

// Promises: move-2.
func TestAPasswordThatIsChangedThroughSwaplineHoldsUpNobodyElse(t *testing.T) {
	m, _ := newMoveWithMetrics(t)
	app, root, onEtcd := m.client(m.ours, "app", "a"), m.client(m.ours, "root", "r"), m.client(m.etcd, "root", "r")
	var changer sync.WaitGroup
	defer changer.Wait()
	changing, stop := context.WithCancel(m.ctx)
	defer stop()
	changer.Go(func() { _, _ = root.UserChangePassword(changing, "leaver", "new") }) // which waits for the snapshot
	m.eventually(func() error { _, err := onEtcd.Authenticate(m.ctx, "leaver", "new"); return err })
	m.soon(func(ctx context.Context) error { _, err := app.Put(ctx, "k", ""); return err })
}

func TestATokenRenewsNoLeaseOnceItsPasswordIsChangedOnEtcd(t *testing.T) {
	m, _ := newMoveWithMetrics(t)
	lease, err := m.client(m.ours, "app", "a").Grant(m.ctx, 600)
	m.check(err)
	app := m.withToken("app", "a")
	m.ok(m.client(m.etcd, "root", "r").UserChangePassword(m.ctx, "app", "new"))
	stream, err := pb.NewLeaseClient(m.ours.Node(0).Conn()).LeaseKeepAlive(app)
	m.check(err)
	m.check(stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}))
	var fault error
	if _, err := stream.Recv(); err == nil {
		fault = errors.New("a token of the old password still renews")
	}
	knownbug.FailsAtTimes(t, fault)
}

// withToken logs in once, where etcd's client would do so again after a refusal.
func (m *move) withToken(name, password string) (ctx context.Context) {
	m.soon(func(context.Context) error {
		request := &pb.AuthenticateRequest{Name: name, Password: password}
		login, err := pb.NewAuthClient(m.ours.Node(0).Conn()).Authenticate(m.ctx, request)
		ctx = metadata.AppendToOutgoingContext(m.ctx, rpctypes.TokenFieldNameGRPC, login.GetToken())
		return err
	})
	return ctx
}
