package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

type fixture struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	// operator is etcd's own client.
	operator *clientv3.Client
}

func start(t *testing.T, options cluster.Options) fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := clustertest.Start(t, options)
	return fixture{c, t, ctx, clustertest.Client(t, clientv3.Config{Endpoints: c.Endpoints(), TLS: c.ClientTLS()})}
}

func (f fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f fixture) client(config client.Config) *client.Client {
	if config.Endpoints == nil {
		config.Endpoints = f.Endpoints()
	}
	config.TLS, config.Logger = f.ClientTLS(), slog.New(slog.DiscardHandler)
	c, err := client.New(config)
	f.check(err)
	f.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (f fixture) put(key, value string) (revision int64) {
	f.t.Helper()
	reply, err := f.operator.Put(f.ctx, key, value)
	f.check(err)
	return reply.Header.Revision
}

func (f fixture) enableAuth() {
	for _, step := range []func() error{
		func() error { _, err := f.operator.UserAdd(f.ctx, "root", "secret"); return err },
		func() error { _, err := f.operator.RoleAdd(f.ctx, "root"); return err },
		func() error { _, err := f.operator.UserGrantRole(f.ctx, "root", "root"); return err },
		func() error { _, err := f.operator.AuthEnable(f.ctx); return err },
	} {
		f.check(step())
	}
}

// A wire is a network between a client and its replicas that can lose what they answer.
type wire struct {
	mu    sync.Mutex
	conns []*wireConn
	// down refuses dials.
	down atomic.Bool
}

type wireConn struct {
	net.Conn
	deaf atomic.Bool
}

func (w *wire) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if w.down.Load() {
		return nil, errors.New("the network is down")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns = append(w.conns, &wireConn{Conn: conn})
	return w.conns[len(w.conns)-1], nil
}

// deafen has the open connections go on carrying requests, and lose all answers.
func (w *wire) deafen() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, conn := range w.conns {
		conn.deaf.Store(true)
	}
}

// cut closes the open connections, and refuses new ones.
func (w *wire) cut() {
	w.down.Store(true)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, conn := range w.conns {
		_ = conn.Close()
	}
}

func (c *wireConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

// Promises: write-5.
func TestAWriteWhoseReplyIsLostIsAppliedOnce(t *testing.T) {
	f := start(t, cluster.Options{Size: 3, TLS: true})
	var w wire
	c := f.client(client.Config{Dial: w.dial})
	lose := func() {
		_, err := c.Put(f.ctx, "other", "") // so that the next write is the first thing to be sent
		f.check(err)
		w.deafen()
	}
	f.put("k", "first")

	lose()
	put, err := c.Put(f.ctx, "k", "second", clientv3.WithPrevKV())
	f.check(err)
	now, err := f.operator.Get(f.ctx, "k")
	f.check(err)
	if kv := now.Kvs[0]; kv.Version != 2 || kv.ModRevision != put.Header.Revision || string(put.PrevKv.Value) != "first" {
		t.Errorf("the key is %v after %v", kv, put)
	}

	lose()
	second := clientv3.Compare(clientv3.Value("k"), "=", "second")
	swap, err := c.Txn(f.ctx).If(second).Then(clientv3.OpDelete("k", clientv3.WithPrefix())).Commit()
	f.check(err)
	if !swap.Succeeded || swap.Responses[0].GetResponseDeleteRange().Deleted != 1 {
		t.Errorf("the transaction got %v", swap)
	}

	lose()
	grant, err := c.Grant(f.ctx, 100)
	f.check(err)
	leases, err := f.operator.Leases(f.ctx)
	f.check(err)
	if len(leases.Leases) != 1 || leases.Leases[0].ID != grant.ID {
		t.Errorf("the leases are %v after %v", leases, grant)
	}

	lose()
	_, err = c.Revoke(f.ctx, grant.ID)
	f.check(err)

	lose()
	_, err = c.Put(f.ctx, "k", "", clientv3.WithLease(grant.ID))
	if !errors.Is(err, rpctypes.ErrLeaseNotFound) || client.OutcomeUnknown(err) {
		t.Errorf("a refused write got %v", err)
	}
}

func TestALostReplyOutlastsACompaction(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	var w wire
	c := f.client(client.Config{Dial: w.dial, NoDiscovery: true})
	first, err := c.Put(f.ctx, "k", "first")
	f.check(err)
	w.deafen()
	w.down.Store(true)
	var compactor sync.WaitGroup
	defer compactor.Wait()
	compactor.Go(func() {
		defer w.down.Store(false)
		applied := <-f.operator.Watch(f.ctx, "k", clientv3.WithRev(first.Header.Revision+1))
		if _, err := f.operator.Compact(f.ctx, applied.Header.Revision); err != nil {
			t.Error(err)
		}
	})
	put, err := c.Put(f.ctx, "k", "second", clientv3.WithPrevKV())
	f.check(err)
	if string(put.PrevKv.Value) != "first" || put.Header.Revision != first.Header.Revision+1 {
		t.Errorf("got %v", put)
	}
}

func TestAWriteIsNotSentAgainToAnotherCluster(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	other := clustertest.Start(t, cluster.Options{Size: 1})
	var w wire
	var replaced atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if replaced.Load() {
			address = strings.TrimPrefix(other.Endpoints()[0], "http://")
		}
		return w.dial(ctx, network, address)
	}
	c := f.client(client.Config{NoDiscovery: true, Dial: dial})
	changes := c.Watch(f.ctx, "w", clientv3.WithCreatedNotify())
	<-changes
	_, err := c.Put(f.ctx, "other", "")
	f.check(err)
	replaced.Store(true)
	w.deafen()
	if _, err := c.Put(f.ctx, "k", ""); !client.OutcomeUnknown(err) || f.ctx.Err() != nil {
		t.Errorf("the write got %v", err)
	}
	if found, err := c.Get(f.ctx, "k"); err != nil || found.Count != 0 {
		t.Errorf("the other cluster has %v, with %v", found, err)
	}
	if change := <-changes; !errors.Is(change.Err(), rpctypes.ErrCompacted) {
		t.Errorf("the watch got %+v", change)
	}
	_, err = c.Put(f.ctx, "k", "")
	f.check(err)
}

func TestEtcdsRecipesWorkWithAPasswordThroughSilentConnections(t *testing.T) {
	f := start(t, cluster.Options{Size: 3})
	f.enableAuth()
	var w wire
	c := f.client(client.Config{Username: "root", Password: "secret", Dial: w.dial})
	var locks [2]*concurrency.Mutex
	for i := range locks {
		session, err := concurrency.NewSession(c.Client, concurrency.WithTTL(30))
		f.check(err)
		locks[i] = concurrency.NewMutex(session, "/lock")
	}
	f.check(locks[0].Lock(f.ctx))
	locked := make(chan error)
	go func() { locked <- locks[1].Lock(f.ctx) }()
	w.deafen()
	_, err := c.UserList(f.ctx)
	f.check(err)
	_, err = c.UserChangePassword(f.ctx, "root", "secret") // which ends the token
	f.check(err)
	f.check(locks[0].Unlock(f.ctx))
	f.check(<-locked)

	var members []uint64
	for _, endpoint := range f.Endpoints()[:2] {
		status, err := c.Status(f.ctx, endpoint)
		f.check(err)
		members = append(members, status.Header.MemberId)
	}
	if members[0] == members[1] {
		t.Error("one replica gave the status of two")
	}
	wrong := f.client(client.Config{Username: "root", Password: "wrong"})
	if _, err := wrong.Get(f.ctx, "k"); !errors.Is(err, rpctypes.ErrAuthFailed) {
		t.Errorf("a wrong password got %v", err)
	}
}

func TestAWatchGetsEachEventOnceThroughMoves(t *testing.T) {
	f := start(t, cluster.Options{Size: 3})
	var w wire
	c := f.client(client.Config{Dial: w.dial, IdleProbe: 200 * time.Millisecond})
	changes := c.Watch(f.ctx, "k", clientv3.WithCreatedNotify(), clientv3.WithFragment())
	<-changes
	for round := range 3 {
		w.deafen()
		want := []int64{f.put("k", fmt.Sprint(round)), f.put("k", strings.Repeat("v", 1<<20))}
		for len(want) > 0 {
			change := <-changes
			f.check(change.Err())
			for _, event := range change.Events {
				if len(want) == 0 || event.Kv.ModRevision != want[0] {
					t.Fatalf("got revision %d, want %v", event.Kv.ModRevision, want)
				}
				want = want[1:]
			}
		}
	}
}

func TestTheClientFindsTheReadReplicaOfItsZone(t *testing.T) {
	f := start(t, cluster.Options{Size: 1, NodeFlags: func(i int) []string { return []string{fmt.Sprint("--zone=z", i)} }})
	for range 2 {
		_, err := f.AddReadReplica()
		f.check(err)
	}
	f.check(f.WaitHealthy(f.ctx))
	for i, node := range f.Nodes() {
		f.clientAt(node, client.Config{Endpoints: f.Endpoints()[:1], Zone: fmt.Sprint("z", i)})
	}
}

// clientAt returns a client that has found its way to a node.
func (f fixture) clientAt(node *cluster.Node, config client.Config) (c *client.Client) {
	status, err := node.Status(f.ctx)
	f.check(err)
	f.check(cluster.Poll(f.ctx, func() error { // a census is some seconds old
		c = f.client(config)
		brief, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		return cluster.Poll(brief, func() error {
			if got, err := c.Get(f.ctx, "k"); err != nil || got.Header.MemberId != status.Header.MemberId {
				return fmt.Errorf("%s did not answer: %w", node.Name, err)
			}
			return nil
		})
	}))
	return c
}

func TestADiscoveredAddressThatPassesToAnotherClusterIsNotUsed(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	found, err := f.AddReadReplica()
	f.check(err)
	f.check(f.WaitHealthy(f.ctx))
	other := clustertest.Start(t, cluster.Options{Size: 1})
	var w wire
	var reused atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if reused.Load() && "http://"+address == found.ClientURL {
			address = strings.TrimPrefix(other.Endpoints()[0], "http://")
		} else if reused.Load() {
			return nil, errors.New("the voter is down")
		}
		return w.dial(ctx, network, address)
	}
	c := f.clientAt(found, client.Config{Endpoints: f.Endpoints()[:1], Dial: dial})
	reused.Store(true)
	w.cut()
	w.down.Store(false)
	brief, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	if reply, err := c.Get(brief, "k"); err == nil {
		t.Errorf("cluster %x has answered", reply.Header.ClusterId)
	}
}

func TestARegistrationOutlastsARestartAndSaysWhenItIsLost(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c := f.client(client.Config{})
	keys := map[string]string{"a": "1", "b": "2"}
	options := client.RegisterOptions{TTL: time.Minute, Keys: keys, File: filepath.Join(t.TempDir(), "lease")}
	first, err := c.Register(f.ctx, options)
	f.check(err)
	if _, err := c.Register(f.ctx, options); err == nil {
		t.Error("two registrations share a file")
	}
	first.Close()
	again, err := c.Register(f.ctx, options)
	f.check(err)
	if again.Lease() != first.Lease() || time.Until(again.HeldUntil()) > time.Minute || again.Err() != nil {
		t.Errorf("lease %x follows %x, until %v, with %v", again.Lease(), first.Lease(), again.HeldUntil(), again.Err())
	}

	rival := client.RegisterOptions{TTL: 3 * time.Second, Keys: map[string]string{"b": "3"}}
	brief, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := c.Register(brief, rival); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a rival got %v while the keys were held", err)
	}
	_, err = f.operator.Revoke(f.ctx, again.Lease())
	f.check(err)
	successor, err := c.Register(f.ctx, rival)
	f.check(err)
	if err := again.Put(f.ctx, "b", "stale"); !errors.Is(err, client.ErrLeaseLost) || successor.Token() <= again.Token() {
		t.Errorf("the old holder got %v, and token %d follows %d", err, successor.Token(), again.Token())
	}
	_, err = f.operator.Revoke(f.ctx, successor.Lease())
	f.check(err)
	<-successor.Done()
	if !errors.Is(successor.Err(), client.ErrLeaseLost) {
		t.Errorf("it ended with %v", successor.Err())
	}
}

func TestAMirrorStartsFromItsFileAndCatchesUp(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	options := client.FollowOptions{File: filepath.Join(t.TempDir(), "mirror")}
	expect := func(m *client.Mirror, want string) {
		t.Helper()
		var got []string
		pairs, _ := m.List()
		for _, kv := range pairs {
			got = append(got, fmt.Sprintf("%s=%s", kv.Key, kv.Value))
		}
		if strings.Join(got, " ") != want {
			t.Fatalf("the mirror has %q, want %q", got, want)
		}
	}
	f.put("p/a", "1")
	m, err := f.client(client.Config{}).Follow(f.ctx, "p/", options)
	f.check(err)
	changed := m.Changed()
	f.put("p/b", "2")
	<-changed
	f.check(m.WaitFor(f.ctx, f.put("elsewhere", "")))
	expect(m, "p/a=1 p/b=2")
	m.Close()

	closed := time.Now()
	_, err = f.operator.Delete(f.ctx, "p/a")
	f.check(err)
	_, err = f.operator.Compact(f.ctx, f.put("p/c", "3"))
	f.check(err)
	var w wire
	w.cut()
	c := f.client(client.Config{Dial: w.dial})
	m, err = c.Follow(f.ctx, "p/", options)
	f.check(err)
	expect(m, "p/a=1 p/b=2")
	if away := time.Since(closed); m.Age() < away {
		t.Errorf("it claims an age of %v after %v away", m.Age(), away)
	}
	w.down.Store(false)
	asked := time.Now()
	f.check(m.Sync(f.ctx))
	expect(m, "p/b=2 p/c=3")
	if age := m.Age(); age > time.Since(asked) {
		t.Errorf("its age is %v after a sync", age)
	}
	m.Close()

	stored, err := os.ReadFile(options.File)
	f.check(err)
	stored[len(stored)-1] ^= 1
	f.check(os.WriteFile(options.File, stored, 0o600))
	m, err = c.Follow(f.ctx, "p/", options)
	f.check(err)
	defer m.Close()
	expect(m, "p/b=2 p/c=3")
}

func TestARegistrationRenewsWithItsTokenAndEndsOnceThatIsRefused(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	f.enableAuth()
	login, err := f.operator.Authenticate(f.ctx, "root", "secret")
	f.check(err)
	options := client.RegisterOptions{TTL: 5 * time.Second, Keys: map[string]string{"k": ""}}
	withToken := metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, login.Token)
	if _, err := f.client(client.Config{}).Register(withToken, options); err == nil {
		t.Error("a token that would not reach the renewals was accepted")
	}
	c := f.client(client.Config{Token: func(context.Context) (string, error) { return login.Token, nil }})
	held, err := c.Register(f.ctx, options)
	f.check(err)
	granted := held.HeldUntil()
	f.check(cluster.Poll(f.ctx, func() error {
		if held.Err() == nil && !held.HeldUntil().After(granted) {
			return errors.New("it has not been renewed")
		}
		return nil
	}))
	if held.Err() != nil {
		t.Fatalf("it ended while its token was good: %v", held.Err())
	}
	_, err = c.UserChangePassword(f.ctx, "root", "other") // which ends the token
	f.check(err)
	select {
	case <-held.Done():
	case <-f.ctx.Done():
		f.check(pprof.Lookup("goroutine").WriteTo(t.Output(), 1))
		t.Fatal("it has not ended: the stacks above show where it waits")
	}
	if !errors.Is(held.Err(), client.ErrLeaseLost) {
		t.Errorf("it ended with %v", held.Err())
	}
}

func TestAMirrorFromAnotherClusterWaitsForTheOwnWrite(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	for range 10 {
		f.put("k", "old")
	}
	options := client.FollowOptions{File: filepath.Join(t.TempDir(), "mirror")}
	m, err := f.client(client.Config{}).Follow(f.ctx, "k", options)
	f.check(err)
	m.Close()

	c := f.client(client.Config{Endpoints: clustertest.Start(t, cluster.Options{Size: 1}).Endpoints()})
	put, err := c.Put(f.ctx, "k", "new")
	f.check(err)
	m, err = c.Follow(f.ctx, "k", options)
	f.check(err)
	defer m.Close()
	f.check(m.WaitFor(f.ctx, put.Header.Revision))
	if kv, _ := m.Get("k"); string(kv.Value) != "new" {
		t.Errorf("it has %v", kv)
	}
}

func TestBadEndpointsAreRefused(t *testing.T) {
	for _, endpoints := range [][]string{nil, {"ftp://a:1"}, {"a"}, {"http://a:1/v3"}, {"unix://"}} {
		if _, err := client.New(client.Config{Endpoints: endpoints}); err == nil {
			t.Errorf("%q was accepted", endpoints)
		}
	}
}
