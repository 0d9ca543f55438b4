//go:build external

package clienttest

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/lab/knownbug"
	"github.com/swapline/swapline/internal/wait/waittest"
)

// A resend is a cluster with little memory and some large values, and a follower of it if it has one.
type resend struct {
	*swap
	client   *clientv3.Client
	endpoint string
}

func startResend(t *testing.T, replicas, mebibytes int) resend {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := &swap{t: t, ctx: ctx, Cluster: clustertest.Start(t, cluster.Options{Size: replicas, Env: []string{"GOMEMLIMIT=128MiB"}})}
	r := resend{s, clustertest.Client(t, clientv3.Config{Endpoints: s.Endpoints()}), s.Node(0).ClientURL}
	for i := range mebibytes {
		_, err := r.client.Put(ctx, fmt.Sprint("large/", i), strings.Repeat("x", 1<<20))
		s.check(err)
	}
	status, err := r.client.Status(ctx, r.endpoint)
	if s.check(err); status.Leader == status.Header.MemberId {
		r.endpoint = s.Node(replicas - 1).ClientURL
	}
	return r
}

// write has Node put a key in a transaction that also lists the large values. It returns an error if that was applied twice.
func (r resend) write(ending string, args ...string) error {
	r.start(r.withModules(exec.CommandContext(r.ctx, "node", append([]string{"testdata/resend.js", r.endpoint}, args...)...))).await("ended: " + ending)
	reply, err := r.client.Get(r.ctx, "once")
	r.check(err)
	if len(reply.Kvs) == 0 {
		r.t.Fatal("the write was never applied")
	}
	if times := reply.Kvs[0].Version; times > 1 {
		return fmt.Errorf("one transaction was applied %d times", times)
	}
	return nil
}

// listSlowly returns once the replica holds a reply with all the large values, for a client that takes half a minute over it.
// The replica can open no file until then, so that the reply stays in memory, as it does when the disk is full.
func (r resend) listSlowly() {
	arrived := new(atomic.Int64)
	slow := clustertest.Client(r.t, clientv3.Config{Endpoints: []string{r.endpoint}, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return trickle{conn, arrived}, err
		}),
	}})
	_, err := slow.Get(r.ctx, "other")
	r.check(err)
	var files unix.Rlimit
	r.check(unix.Prlimit(r.Node(0).PID(), unix.RLIMIT_NOFILE, nil, &files))
	r.check(unix.Prlimit(r.Node(0).PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Max: files.Max}, nil))
	defer func() { r.check(unix.Prlimit(r.Node(0).PID(), unix.RLIMIT_NOFILE, &files, nil)) }()
	go func() {
		_, _ = slow.Txn(r.ctx).Then(clientv3.OpPut("other", ""), clientv3.OpGet("large/", clientv3.WithPrefix())).Commit()
	}()
	waittest.Until(r.t, "the reply to begin", func() bool { return arrived.Load() > 64<<10 })
}

type trickle struct {
	net.Conn
	arrived *atomic.Int64
}

func (c trickle) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.arrived.Add(int64(n))
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

// npm's etcd3 sends any call again after Unavailable. The applier has a quarter of the heap's limit for replies.
func TestNodesWriteAppliesOnceThoughItsReplyHasNoRoom(t *testing.T) {
	t.Parallel()
	const applied = "15 DATA_LOSS: swapline: the write was applied"
	t.Run("in the applier", func(t *testing.T) {
		r := startResend(t, 1, 40)
		r.check(r.write(applied))
	})
	t.Run("in the leader's applier", func(t *testing.T) {
		r := startResend(t, 2, 40)
		r.check(r.write(applied))
	})
	t.Run("in the connection", func(t *testing.T) {
		r := startResend(t, 1, 28)
		r.listSlowly()
		r.check(r.write(applied))
	})
}

// The client makes up both errors itself. By default it takes no reply of over 4 MiB.
func TestNodesWriteAppliesOnceThoughItsReplyDoesNotArrive(t *testing.T) {
	t.Parallel()
	t.Run("the connection breaks", func(t *testing.T) { knownbug.Fails(t, startResend(t, 1, 1).write("", "break")) })
	t.Run("the client refuses it", func(t *testing.T) { knownbug.Fails(t, startResend(t, 1, 5).write("")) })
}
