//go:build faults

package scenarios

import (
	"context"
	"encoding/base64"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/torture"
)

// A restart forgets which passwords have matched, so the lease's holder is behind seconds of hashing.
func TestLoginsThatQueueAfterARestartEndNoLease(t *testing.T) {
	const users, lease, ttl = 150, 1, 4
	s := newStage(t, cluster.Options{Size: 1, Env: []string{"GOMAXPROCS=2"}})
	s.must(s.StartAll())
	n := s.Nodes()[0]
	s.whole(n)
	var adding errgroup.Group
	adding.SetLimit(runtime.GOMAXPROCS(0))
	for user := range users {
		adding.Go(func() error {
			hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.DefaultCost)
			if err == nil {
				request := &pb.AuthUserAddRequest{Name: fmt.Sprint(user), HashedPassword: base64.StdEncoding.EncodeToString(hash)}
				_, err = pb.NewAuthClient(n.Conn()).UserAdd(s.within(patience), request)
			}
			return err
		})
	}
	s.must(adding.Wait())
	s.enableRootLogin(n)
	token := s.rootToken(n)
	_, err := pb.NewLeaseClient(n.Conn()).LeaseGrant(token, &pb.LeaseGrantRequest{ID: lease, TTL: ttl})
	s.must(err)
	n.Kill()
	s.run(n)
	s.expectToken(token, nil, n)

	var logins sync.WaitGroup
	queue, cancel := context.WithTimeout(t.Context(), 2*ttl*time.Second)
	defer cancel()
	for user := range users {
		logins.Go(func() {
			_, _ = pb.NewAuthClient(n.Conn()).Authenticate(queue, &pb.AuthenticateRequest{Name: fmt.Sprint(user), Password: "secret"})
		})
	}
	logins.Wait()
	if reply, err := torture.Renew(token, pb.NewLeaseClient(n.Conn()), lease); reply.GetTTL() != ttl {
		t.Errorf("once the logins were through, the lease's renewal got %v and %v", reply, err)
	}
}
