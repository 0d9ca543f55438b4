//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/revert"
)

// losesATxn breaks the first transaction, before or after it is applied, and then calls meanwhile.
type losesATxn struct {
	grpc.ClientConnInterface
	applied   bool
	meanwhile func() error
	lost      atomic.Bool
}

func (c *losesATxn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	lose := method == admin.ExtendedTxnPath && !c.lost.Swap(true)
	if !lose || c.applied {
		if err := c.ClientConnInterface.Invoke(ctx, method, request, reply, options...); err != nil || !lose {
			return err
		}
	}
	if err := c.meanwhile(); err != nil {
		return err
	}
	return status.Error(codes.Unavailable, "connection reset")
}

// Promises: restore-9.
func TestRevertKeepsADeletionThatFollowsALostReply(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	for _, applied := range []bool{true, false} {
		prefix := fmt.Sprint("/", applied, "/")
		s.put(n, prefix+"taken", "work")
		good := s.put(n, prefix+"waiting", "work")
		s.succeeds(client.Delete(ctx, prefix, clientv3.WithPrefix()))
		conn := &losesATxn{ClientConnInterface: client.ActiveConnection(), applied: applied, meanwhile: func() error {
			_, err := client.Delete(ctx, prefix+"taken")
			return err
		}}
		plan := revert.Plan{Prefix: []byte(prefix), To: good, Seen: good + 1, Present: good + 1, Write: true}
		s.must(plan.Run(ctx, conn, func(revert.Change) error { return nil }))
		s.expect(prefix+"waiting", "work", n)
		s.expect(prefix+"taken", map[bool]string{true: "", false: "work"}[applied], n)
	}
}

func TestRevertShowsTheKeysThatItWillSkip(t *testing.T) {
	s := start(t, 1)
	n := s.Node(0)
	to, seen := fmt.Sprint("--to=", s.put(n, "/app/key", "old")), fmt.Sprint("--seen=", s.put(n, "/app/key", "bad"))
	s.put(n, "/app/key", "later")
	s.matches(s.revert(n, to, seen), `^skip +/app/key .*changed meanwhile`, `Would put back: 0. Would skip: 1.`)
	s.matches(s.revert(n, to, seen, "--yes"), `^skip +/app/key .*changed meanwhile`, `: 0. Skipped: 1.`)
}

// oneTxnInTwo is a rate limit that has just let a call pass whenever the next one comes.
type oneTxnInTwo struct {
	grpc.ClientConnInterface
	txns atomic.Int64
}

func (c *oneTxnInTwo) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if method == admin.ExtendedTxnPath && c.txns.Add(1)%2 == 1 {
		return status.Error(codes.ResourceExhausted, "swapline: rate limit exceeded")
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func TestRevertSpendsARateLimitOnItsWrites(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	good := s.put(n, "/app/key", "old")
	plan := revert.Plan{Prefix: []byte("/app/"), To: good, Seen: s.put(n, "/app/key", "bad"), Present: good + 1, Write: true}
	s.must(plan.Run(ctx, &oneTxnInTwo{ClientConnInterface: client.ActiveConnection()}, func(revert.Change) error { return nil }))
	s.expect("/app/key", "old", n)
}

// Promises: restore-9.
func TestRevertRecreatesNoKeyOnceACompactionHidesItsDeletion(t *testing.T) {
	s := start(t, 1)
	n, ctx := s.Node(0), s.within(patience)
	client := clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()})
	good := s.put(n, "/app/key", "old")
	s.succeeds(client.Delete(ctx, "/app/key"))
	conn := &losesATxn{ClientConnInterface: client.ActiveConnection(), meanwhile: func() error {
		s.put(n, "/app/key", "newer")
		s.succeeds(client.Delete(ctx, "/app/key"))
		_, err := client.Compact(ctx, s.put(n, "/other", ""))
		return err
	}}
	plan := revert.Plan{Prefix: []byte("/app/"), To: good, Seen: good + 1, Present: good + 1, Write: true}
	err := plan.Run(ctx, conn, func(revert.Change) error { return nil })
	if !errors.Is(err, revert.ErrCompacted) {
		t.Errorf("the revert gave %v", err)
	}
	s.expect("/app/key", "", n)
}
