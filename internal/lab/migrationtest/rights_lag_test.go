//go:build external

package migrationtest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// Promises: read-4.
func TestARightThatIsRevokedOnEtcdEndsAtOnceBeforeTheCut(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.addUsers(m.client(m.etcd))
	m.followAsRoot()
	root, app := m.client(m.etcd, "root", "r"), m.client(m.ours, "app", "a")
	writer := m.client(m.ours, "root", "r")
	revoke := func() {
		m.ok(root.RoleRevokePermission(m.ctx, "keys", "k", "l"))
		m.ok(writer.Put(m.ctx, "k", "secret"))
	}
	for name, use := range map[string]func() error{
		"read": func() (answer error) {
			revoke()
			m.soon(func(ctx context.Context) error {
				if _, answer = app.Get(ctx, "k"); errors.Is(answer, rpctypes.ErrPermissionDenied) {
					return nil
				}
				return answer // a read is refused if the rights take long to copy
			})
			return answer
		},
		"write": func() error { revoke(); _, err := app.Put(m.ctx, "k", ""); return err },
		"watch": func() error {
			watch, err := pb.NewWatchClient(app.ActiveConnection()).Watch(m.ctx)
			m.check(err)
			m.check(watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
			m.ok(watch.Recv())
			revoke()
			for {
				if next, err := watch.Recv(); len(next.GetEvents()) > 0 {
					return nil
				} else if err != nil { // which tells Go's client to log in again, and not why
					return rpctypes.ErrPermissionDenied
				}
			}
		},
	} {
		m.ok(root.RoleGrantPermission(m.ctx, "keys", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite)))
		m.soon(func(ctx context.Context) error { _, err := app.Get(ctx, "k"); return err })
		if err := use(); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("after the revocation, a %s gave %v", name, err)
		}
	}
}

// newMoveWithoutSnapshots follows an etcd that has users, and holds its later snapshots back until release is called.
func newMoveWithoutSnapshots(t *testing.T, size int) (_ *move, release func()) {
	m := newMoveWithCheapHashes(t)
	m.addUsers(m.client(m.etcd))
	held, release := context.WithCancel(m.ctx)
	m.intercept(size, m.asRoot()...).afterSnapshot.Store(new(func() { <-held.Done() }))
	for _, n := range m.ours.Nodes() {
		m.eventually(func() error {
			if version, err := n.Metric(m.ctx, "swapline_cluster_version"); version < float64(compat.Fifth) {
				return errors.Join(errors.New("the version has yet to rise"), err)
			}
			return nil
		})
	}
	return m, release
}

// Promises: move-2.
func TestAPasswordThatIsChangedOnEtcdEndsAtOnceBeforeTheCut(t *testing.T) {
	m, release := newMoveWithoutSnapshots(t, 3)
	m.ok(m.client(m.etcd, "root", "r").UserChangePassword(m.ctx, "app", "new"))
	for _, n := range m.ours.Nodes() {
		for password, want := range map[string]string{"a": "authentication failed", "new": "yet to be copied"} {
			m.soon(func(context.Context) error {
				err := m.logIn(n, "app", password)
				if strings.Contains(fmt.Sprint(err), want) {
					return nil
				} else if status.Code(err) != codes.Unavailable {
					t.Fatalf("the password %q gave %v", password, err)
				}
				return err
			})
		}
		m.soon(func(context.Context) error { return m.logIn(n, "leaver", "l") })
	}
	release()
	m.soon(func(context.Context) error { return m.logIn(m.ours.Node(0), "app", "new") })
}

// Promises: move-2.
func TestWritesNeedNoSnapshotWhileRolesKeepChanging(t *testing.T) {
	m, _ := newMoveWithoutSnapshots(t, 1)
	root, app := m.client(m.etcd, "root", "r"), m.client(m.ours, "app", "a")
	var changer sync.WaitGroup
	defer changer.Wait()
	changing, stop := context.WithCancel(m.ctx)
	defer stop()
	changer.Go(func() {
		for changing.Err() == nil {
			_, _ = root.RoleAdd(changing, "brief")
			_, _ = root.RoleDelete(changing, "brief")
		}
	})
	for range 10 {
		m.soon(func(ctx context.Context) error { _, err := app.Put(ctx, "k", ""); return err })
	}
}

// Promises: move-2, read-4.
func TestAUserWhoKeepsChangingRolesOnEtcdIsNeverDenied(t *testing.T) {
	m, _ := newMoveWithoutSnapshots(t, 1)
	root, app := m.client(m.etcd, "root", "r"), m.client(m.ours, "app", "a")
	m.ok(root.RoleAdd(m.ctx, "same"))
	m.ok(root.RoleGrantPermission(m.ctx, "same", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite)))
	var changer sync.WaitGroup
	defer changer.Wait()
	changing, stop := context.WithCancel(m.ctx)
	defer stop()
	changer.Go(func() {
		for from, to := "keys", "same"; changing.Err() == nil; from, to = to, from {
			if _, err := root.UserGrantRole(changing, "app", to); err == nil {
				_, _ = root.UserRevokeRole(changing, "app", from)
			}
		}
	})
	for range 40 {
		m.soon(func(ctx context.Context) error {
			_, err := app.Put(ctx, "k", "")
			if errors.Is(err, rpctypes.ErrPermissionDenied) {
				t.Fatal("a user who had the right at every moment was denied")
			}
			return err
		})
	}
}

// newMoveWithStaleRights follows an etcd whose next change of users or roles waits for the listing's release.
func newMoveWithStaleRights(t *testing.T) (_ *move, root, app *clientv3.Client, listing *trap) {
	m := newMoveWithCheapHashes(t)
	m.addUsers(m.client(m.etcd))
	between := m.intercept(1, m.asRoot()...)
	root, app = m.client(m.etcd, "root", "r"), m.client(m.ours, "app", "a")
	m.ok(app.Put(m.ctx, "k", "old"))
	between.afterSnapshot.Store(new(func() { <-m.ctx.Done() }))
	return m, root, app, between.hold(isCall(pb.Auth_UserList_FullMethodName))
}

// Promises: move-2.
func TestReadsAreRefusedOnlyUntilEtcdsUsersAreListed(t *testing.T) {
	m, root, app, listing := newMoveWithStaleRights(t)
	m.ok(root.RoleAdd(m.ctx, "other"))
	m.ok(root.Put(m.ctx, "k", "new"))
	kv, request := pb.NewKVClient(app.ActiveConnection()), &pb.RangeRequest{Key: []byte("k")}
	if _, err := kv.Range(m.ctx, request); status.Code(err) != codes.Unavailable { // which clients retry
		t.Errorf("during the listing, a read gave %v", err)
	}
	listing.release()
	read, err := app.Get(m.ctx, "k")
	m.check(err)
	if string(read.Kvs[0].Value) != "new" {
		t.Errorf("read %v", read.Kvs)
	}
}

// Promises: move-2, read-4.
func TestARightThatIsRevokedOnEtcdReadsNoLaterWriteMadeThere(t *testing.T) {
	m, root, app, listing := newMoveWithStaleRights(t)
	events := app.Watch(m.ctx, "k", clientv3.WithCreatedNotify())
	<-events
	m.ok(root.RoleRevokePermission(m.ctx, "keys", "k", "l"))
	m.ok(root.Put(m.ctx, "k", "secret"))
	m.await(listing)
	kv := pb.NewKVClient(app.ActiveConnection())
	for _, serializable := range []bool{false, true} { // the first gives the copy time
		read, _ := kv.Range(m.ctx, &pb.RangeRequest{Key: []byte("k"), Serializable: serializable})
		if len(read.GetKvs()) > 0 && string(read.Kvs[0].Value) == "secret" {
			t.Errorf("with serializable=%v, the user read %v", serializable, read.Kvs)
		}
	}
	listing.release()
	if heard := <-events; len(heard.Events) > 0 {
		t.Errorf("the user heard %v", heard.Events)
	}
}

// Promises: move-2, read-4.
func TestATokenEndsAtOnceWhenItsUserIsDeletedOnEtcd(t *testing.T) {
	m, _ := newMoveWithoutSnapshots(t, 1)
	app := m.client(m.ours, "app", "a")
	m.ok(m.client(m.etcd, "root", "r").UserDelete(m.ctx, "app"))
	if _, err := app.Get(m.ctx, "k"); err == nil {
		t.Error("a token of the deleted user still works")
	}
}

// Promises: move-2, read-4.
func TestARightThatIsRevokedOnEtcdReadsNoOldValueEither(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1})
	m.addUsers(m.client(m.etcd))
	m.followAsRoot()
	app := m.client(m.ours, "app", "a")
	m.ok(m.client(m.etcd, "root", "r").RoleRevokePermission(m.ctx, "keys", "k", "l"))
	if _, err := app.Get(m.ctx, "k"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("the user's read gave %v", err)
	}
}

// Go's client logs in again before it reopens its stream of keep-alives, and etcd goes on timing its leases.
//
// Promises: move-2, lease-3.
func TestALoginAndItsKeepAliveDoNotWaitForTheCopyOfKeys(t *testing.T) {
	m := newMoveWithCheapHashes(t)
	m.addUsers(m.client(m.etcd))
	m.follow(3, m.asRoot()...)
	_, err := m.ours.AddReadReplica()
	m.check(errors.Join(err, m.ours.WaitHealthy(m.ctx)))
	lease, err := m.client(m.ours, "app", "a").Grant(m.ctx, 600)
	m.check(err)
	m.stopTheCopy()
	for _, n := range m.ours.Nodes() {
		m.soon(func(context.Context) error { return m.logIn(n, "app", "a") })
		m.soon(func(context.Context) error {
			if err := m.logIn(n, "app", "wrong"); !errors.Is(rpctypes.Error(err), rpctypes.ErrAuthFailed) {
				return fmt.Errorf("a wrong password gave: %s", fmt.Sprint(err))
			}
			return nil
		})
	}
	m.soon(func(ctx context.Context) error {
		_, err := m.client(m.ours, "app", "a").KeepAliveOnce(ctx, lease.ID)
		return err
	})
}

func (m *move) logIn(n *cluster.Node, name, password string) error {
	_, err := pb.NewAuthClient(n.Conn()).Authenticate(m.ctx, &pb.AuthenticateRequest{Name: name, Password: password})
	return err
}
