package client_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/serve/identity/identitytest"
)

func TestARestartWithOtherOptionsGivesUpTheOldLease(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c, file := f.client(client.Config{}), filepath.Join(t.TempDir(), "lease")
	register := func(key string, ttl time.Duration) *client.Registration {
		r, err := c.Register(f.ctx, client.RegisterOptions{TTL: ttl, Keys: map[string]string{key: ""}, File: file})
		f.check(err)
		r.Close()
		return r
	}
	register("old", time.Hour)
	register("new", time.Hour)
	if found, err := c.Get(f.ctx, "old"); err != nil || found.Count != 0 {
		t.Errorf("the old key is %v, with %v", found, err)
	}
	if left := time.Until(register("new", time.Minute).HeldUntil()); left > time.Minute {
		t.Errorf("a lease of a minute has %v left", left)
	}
}

// The backup has both leases, but only the first's key.
func TestARestoreEndsOnlyTheRegistrationWhoseKeysItTakes(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c, n, backup := f.client(client.Config{}), f.Node(0), filepath.Join(t.TempDir(), "backup")
	options := func(key string) client.RegisterOptions {
		return client.RegisterOptions{TTL: 10 * time.Second, Keys: map[string]string{key: ""}}
	}
	kept, err := c.Register(f.ctx, options("kept"))
	f.check(err)
	first, err := c.Register(f.ctx, options("leader"))
	f.check(err)
	var second *client.Registration
	registered := make(chan error, 1)
	go func() {
		var err error
		second, err = c.Register(f.ctx, options("leader"))
		registered <- err
	}()
	f.check(cluster.Poll(f.ctx, func() error {
		all, err := c.Leases(f.ctx)
		if err == nil && len(all.Leases) < 3 {
			return errors.New("the second has no lease yet")
		}
		return err
	}))
	f.check(n.SaveBackup(f.ctx, backup))
	f.check(first.Revoke(f.ctx))
	f.check(<-registered)

	f.check(n.Wipe())
	keptUntil, secondUntil := kept.HeldUntil(), second.HeldUntil()
	f.restore(backup)
	awaitRenewalOrEnd := func(r *client.Registration, before time.Time) {
		f.check(cluster.Poll(f.ctx, func() error {
			if r.Err() == nil && !r.HeldUntil().After(before) {
				return errors.New("it has not been renewed")
			}
			return nil
		}))
	}
	awaitRenewalOrEnd(kept, keptUntil)
	awaitRenewalOrEnd(second, secondUntil)
	if kept.Err() != nil || !errors.Is(second.Err(), client.ErrLeaseLost) {
		t.Errorf("the one with its key has %v, and the one without has %v", kept.Err(), second.Err())
	}
}

func TestAStreamEndsWithItsCallersJWTAsAtAReplica(t *testing.T) {
	key, keys := identitytest.NewKey("one"), filepath.Join(t.TempDir(), "keys")
	identitytest.Publish(t, keys, key)
	f := start(t, cluster.Options{Size: 1, Flags: []string{
		"--jwt-keys-file", keys, "--jwt-issuer", identitytest.Issuer, "--jwt-audience", identitytest.Audience,
	}})
	conn, err := client.NewConn(client.Config{Endpoints: f.Endpoints()})
	f.check(err)
	defer conn.Close()
	token := key.Sign(identitytest.Claims("m", time.Hour))
	ctx := metadata.AppendToOutgoingContext(f.ctx, rpctypes.TokenFieldNameGRPC, token)
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	f.check(err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}
	f.check(stream.Send(&pb.WatchRequest{RequestUnion: create}))
	_, err = stream.Recv()
	f.check(err)
	identitytest.Publish(t, keys, identitytest.NewKey("next"))
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
}
