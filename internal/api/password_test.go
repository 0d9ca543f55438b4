package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/internal/lab/cluster"
)

func tokenIn(ctx context.Context) string {
	sent, _ := metadata.FromOutgoingContext(ctx)
	return sent.Get(rpctypes.TokenFieldNameGRPC)[0]
}

func (h harness) tryLogin(ctx context.Context, n *cluster.Node, user, password string) (token string, _ error) {
	h.t.Helper()
	err := h.answered(func() error {
		reply, err := pb.NewAuthClient(n.Conn()).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
		token = reply.GetToken()
		return err
	})
	return token, err
}

// Promises: access-11.
func TestLoginWithItsOwnLiveTokenWritesNothing(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	n := h.Node(0)
	h.enableAuth(h.client(n))
	held := h.loginOnce(n, "machine")
	if again := must(h.tryLogin(held, n, "machine", password)); again != tokenIn(held) {
		t.Error("the login opened another session")
	}
	h.expect("a wrong password with the token", second(h.tryLogin(held, n, "machine", "wrong")), rpctypes.ErrAuthFailed)
	h.expect("root with a wrong password", second(h.tryLogin(held, n, "root", "wrong")), rpctypes.ErrAuthFailed)
	if other := must(h.tryLogin(held, n, "root", password)); other == tokenIn(held) {
		t.Error("root was given the machine's token")
	}
	must(h.login("root", n).UserChangePassword(h.ctx, "machine", "new"))
	h.expect("the token's password after a change", second(h.tryLogin(held, n, "machine", password)), rpctypes.ErrAuthFailed)
	if fresh := must(h.tryLogin(held, n, "machine", "new")); fresh == tokenIn(held) {
		t.Error("the login returned a token that has ended")
	}
}

// Each wrong password that is answered while root waits has been hashed ahead of it.
//
// Promises: access-10.
func TestWrongPasswordsHoldUpNoOtherUser(t *testing.T) {
	const guessers = 100
	h := start(t, cluster.Options{Size: 1, Env: []string{"GOMAXPROCS=2"}})
	n := h.Node(0)
	h.enableAuthAtFullCost(h.client(n))
	ctx, stop := context.WithCancel(h.ctx)
	var refused atomic.Int64
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	for i := range guessers {
		all.Go(func() {
			for ctx.Err() == nil {
				_, err := pb.NewAuthClient(n.Conn()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "machine", Password: fmt.Sprint(i)})
				if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
					refused.Add(1)
				}
			}
		})
	}
	for refused.Load() < 3 && h.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	before := refused.Load()
	h.loginOnce(n, "root")
	if ahead := refused.Load() - before; ahead > guessers/2 {
		t.Errorf("root's first login waited for %d wrong passwords", ahead)
	}
}

// Promises: access-9.
func TestNoDataDirectoryHoldsAToken(t *testing.T) {
	h := start(t, cluster.Options{Size: 3})
	n := h.follower()
	h.enableAuth(h.client(n))
	root := h.loginOnce(n, "root")
	lease := must(pb.NewLeaseClient(n.Conn()).LeaseGrant(root, &pb.LeaseGrantRequest{TTL: 600})).ID
	renewals := must(pb.NewLeaseClient(n.Conn()).LeaseKeepAlive(root))
	h.expect("renew", errors.Join(renewals.Send(&pb.LeaseKeepAliveRequest{ID: lease}), second(renewals.Recv())), nil)
	must(pb.NewClusterClient(n.Conn()).MemberAdd(root, &pb.MemberAddRequest{PeerURLs: []string{h.Node(0).ClientURL}, IsLearner: true}))
	must(pb.NewKVClient(n.Conn()).Put(root, &pb.PutRequest{Key: []byte("the last key")}))

	random, logged := strings.Split(tokenIn(root), ".")[2], false
	for _, n := range h.Nodes() {
		n.Kill()
		h.expect("read the files", filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			if logged = logged || bytes.Contains(content, []byte("the last key")); bytes.Contains(content, []byte(random)) {
				t.Errorf("%s holds root's token", path)
			}
			return err
		}), nil)
	}
	if !logged {
		t.Error("the search did not even find the last write")
	}
}

// The timeouts are so long that the silence brings no election, and the follower does not take itself for cut off.
func TestCallsThatClientsDoNotRepeatOutlastALeadersSilence(t *testing.T) {
	const refusals = "swapline_refused_reads_total"
	h := start(t, cluster.Options{Size: 2, Proxy: true, Flags: []string{"--heartbeat-interval=500", "--election-timeout=5000"}})
	follower, leader := h.follower(), must(h.Leader(h.ctx))
	client := h.client(follower)
	h.enableAuth(client)
	for name, call := range map[string]func() error{
		"log in":      func() error { return second(client.Authenticate(h.ctx, "machine", password)) },
		"auth status": func() error { return second(client.AuthStatus(h.ctx)) },
	} {
		before, done := must(follower.Metric(h.ctx, refusals)), make(chan error, 1)
		h.Partition(cluster.BlackHole, leader)
		go func() { done <- call() }()
		h.expect("give a round up", follower.WaitMetric(h.ctx, refusals, before+1), nil)
		h.Heal()
		h.expect(name, <-done, nil)
	}
}

func TestEveryReplicaStoresTheKeyOfProofsAndNoBackupHasIt(t *testing.T) {
	h := start(t, cluster.Options{Size: 2})
	issuer, reader := h.Node(0), must(h.AddReadReplica())
	h.enableAuth(h.client(issuer))
	held := h.loginOnce(issuer, "machine")
	must(h.tryLogin(held, reader, "machine", password))
	keys := map[string]bool{}
	for _, n := range []*cluster.Node{issuer, h.Node(1), reader} {
		var stored []byte
		h.expect("store", cluster.Poll(h.ctx, func() (err error) {
			stored, err = os.ReadFile(filepath.Join(n.DataDir, "replica", "proof-keys"))
			return err
		}), nil)
		keys[string(stored)] = true
	}
	stream := must(h.login("root", issuer).SnapshotWithVersion(h.ctx)).Snapshot
	defer stream.Close()
	backup := must(io.ReadAll(stream))
	for key := range keys {
		if leaked := bytes.Contains(backup, []byte(key)); leaked || len(keys) != 1 {
			t.Errorf("there are %d keys, and the backup has this one: %t", len(keys), leaked)
		}
	}
}
