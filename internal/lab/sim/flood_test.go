//go:build !race

package sim

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// The flood is of too few writes to be one at once. They take 200 ms on the link to the leader.
//
// Promises: access-16.
func TestAFloodOfSmallWritesOnANarrowLinkSparesAnotherUser(t *testing.T) {
	playStory(t, 0, func(o operator) {
		load := withLogins(torture.Load{})
		o.install(load)
		o.must(torture.EnableAuth(o.ctx, o.conns(), load))
		leader, follower := o.machines[0], o.machines[1]
		o.makeLeader(leader, o.voters())
		at := follower.conn()
		users := pb.NewAuthClient(at)
		_, err := users.UserAdd(o.ctx, &pb.AuthUserAddRequest{Name: "modest", HashedPassword: load.PasswordHash})
		o.must(err)
		_, err = users.UserGrantRole(o.ctx, &pb.AuthUserGrantRoleRequest{User: "modest", Role: "root"})
		o.must(err)
		credentials := &pb.AuthenticateRequest{Name: "modest", Password: load.Password}
		login, err := pb.NewAuthClient(at.bare).Authenticate(o.ctx, credentials)
		o.must(err)
		o.network.setLink(follower, leader, cluster.Link{BytesPerSecond: 1 << 20})

		flooding, stop := context.WithCancel(o.ctx)
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stop()
		for w := range 200 {
			flood.Go(func() {
				for flooding.Err() == nil {
					put := &pb.PutRequest{Key: fmt.Append(nil, w), Value: make([]byte, 1<<10)}
					rand.Read(put.Value)
					_, _ = pb.NewKVClient(at).Put(flooding, put) // it may be refused
				}
			})
		}
		var took []time.Duration
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			_, err := pb.NewKVClient(at.bare).Put(torture.WithToken(o.ctx, login.Token), &pb.PutRequest{Key: []byte("m")})
			o.must(err)
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		median := took[len(took)/2]
		t.Logf("the other user's median put took %v", median)
		if median > 50*time.Millisecond {
			t.Fail()
		}
	})
}
