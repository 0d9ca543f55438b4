//go:build external

package migrationtest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

func newMoveWithCheapHashes(t *testing.T) *move {
	return newMove(t, cluster.Options{Size: 1, Flags: []string{"--bcrypt-cost=4"}})
}

// followWithReader starts three voters and a read replica, on links that can be cut.
func (m *move) followWithReader(flags ...string) (reader *cluster.Node) {
	flags = append(append(m.asRoot(), from(m.etcd.Endpoints()...)), flags...)
	m.ours = clustertest.Start(m.t, cluster.Options{Size: 3, Proxy: true, NodeFlags: func(index int) []string {
		if index >= 3 {
			return nil
		}
		return flags
	}})
	reader, err := m.ours.AddReadReplica()
	m.check(errors.Join(err, m.ours.WaitHealthy(m.ctx)))
	return reader
}

func (m *move) requireLogins(at ...*cluster.Node) {
	m.t.Helper()
	for _, n := range at {
		m.soon(func(context.Context) error { return m.logIn(n, "app", "a") })
	}
}

// enableLogins comes after any search for the leader, which has no credential.
func (m *move) enableLogins() {
	m.addUsers(m.client(m.etcd))
	m.requireLogins(m.ours.Nodes()...)
}

func (m *move) stopTheCopy() {
	m.ok(m.client(m.etcd, "root", "r").Put(m.ctx, strings.Repeat("k", 40_000), ""))
}

// newMoveBehindUnderAnOldLeader has one upgraded voter, which is the first.
func newMoveBehindUnderAnOldLeader(t *testing.T) *move {
	m := newMoveWithCheapHashes(t)
	m.followMixed(1, m.asRoot()...)
	m.lead(m.ours.Node(1))
	m.soon(func(context.Context) error { // which must not reach that leader as a request for etcd
		if err := m.logIn(m.ours.Node(0), "app", "a"); !errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) {
			return fmt.Errorf("a login with authentication off gave %s", fmt.Sprint(err))
		}
		return nil
	})
	m.enableLogins()
	m.stopTheCopy()
	return m
}

// Promises: move-2, lease-3.
func TestUnderALeaderOfTheLastReleaseALoginDoesNotWaitForTheCopyOfKeys(t *testing.T) {
	m := newMoveBehindUnderAnOldLeader(t)
	m.requireLogins(m.ours.Node(0))
}

// Go's client tries its next endpoint only then, and its keep-alives wait.
//
// Promises: move-2, lease-5.
func TestACutOffReplicaSoonRefusesALoginBeforeTheCut(t *testing.T) {
	m := newMoveWithCheapHashes(t)
	reader := m.followWithReader()
	m.enableLogins()
	for _, n := range []*cluster.Node{reader, m.ours.Node(0)} {
		m.ours.Partition(cluster.Reset, n)
		m.soon(func(context.Context) error {
			began := time.Now()
			if err := m.logIn(n, "app", "a"); status.Code(err) != codes.Unavailable || time.Since(began) > time.Second {
				return fmt.Errorf("after %v, a login at %s gave %s", time.Since(began), n.Name, fmt.Sprint(err))
			}
			return nil
		})
	}
}

// Promises: move-2, lease-6.
func TestLoginsAndReadsGoRoundABrokenLinkBeforeTheCut(t *testing.T) {
	m := newMoveWithCheapHashes(t)
	m.followWithReader()
	leader, err := m.ours.Leader(m.ctx)
	m.check(err)
	m.enableLogins()
	n := m.ours.Others(leader)[0]
	m.ours.SetLink(leader, n, cluster.Link{Cut: cluster.Reset})
	m.ours.SetLink(n, leader, cluster.Link{Cut: cluster.Reset})
	m.ok(m.client(m.etcd, "root", "r").Put(m.ctx, "k", ""))
	m.soon(func(ctx context.Context) error {
		login, err := pb.NewAuthClient(n.Conn()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "app", Password: "a"})
		if err != nil {
			return err
		}
		read, err := pb.NewKVClient(n.Conn()).Range(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, login.Token), &pb.RangeRequest{Key: []byte("k")})
		if err == nil && read.Count == 0 {
			t.Fatal("a read missed a write that etcd had acknowledged")
		}
		return err
	})
}

// etcd is not asked about such a login, since replicas use one to ask whether the passwords lag.
func TestALoginWithNoNameFailsWhileThePasswordsLag(t *testing.T) {
	m, _ := newMoveWithoutSnapshots(t, 3)
	root := m.client(m.etcd, "root", "r")
	if _, err := root.UserAdd(m.ctx, "", "a"); err == nil {
		t.Fatal("etcd has a user with no name")
	}
	m.ok(root.UserChangePassword(m.ctx, "app", "new"))
	for _, n := range append(m.ours.Nodes(), m.etcd.Node(0)) {
		for _, password := range []string{"", "a", "new", "r"} {
			m.soon(func(context.Context) error {
				err := m.logIn(n, "", password)
				if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
					return nil
				} else if status.Code(err) != codes.Unavailable {
					t.Fatalf("the password %q gave %v", password, err)
				}
				return err
			})
		}
	}
}
