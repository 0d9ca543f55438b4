package api_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestASyncDuringARestartLeavesAClientBothItsReadReplicas(t *testing.T) {
	if err := syncWithoutOne(t, func(h harness, n *cluster.Node) { h.expect("stop", n.Terminate(h.ctx), nil) }); err != nil {
		t.Error(err)
	}
}

func TestASyncAfterACrashLeavesAClientBothItsReadReplicas(t *testing.T) {
	knownbug.Fails(t, syncWithoutOne(t, func(_ harness, n *cluster.Node) { n.Kill() }))
}

func syncWithoutOne(t *testing.T, takeAway func(harness, *cluster.Node)) error {
	h := start(t, cluster.Options{Size: 1})
	first, other := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	client := h.client(first, other)
	must(client.Get(h.ctx, "k"))
	takeAway(h, first)
	h.awaitListed(other, 1)
	must(client.Get(h.ctx, "k"))
	time.Sleep(time.Second) // a connection that has just opened is answered
	if err := client.Sync(h.ctx); len(client.Endpoints()) != 2 {
		return errors.Join(err, fmt.Errorf("after a sync, the client has only %v", client.Endpoints()))
	}
	return nil
}

func TestMemberListIsAnsweredAfterTheOtherReadReplicaIsStopped(t *testing.T) {
	h := start(t, cluster.Options{Size: 1})
	first, other := must(h.AddReadReplica()), must(h.AddReadReplica())
	h.awaitListed(other, 2)
	client := h.client(other)
	must(client.MemberList(h.ctx))
	h.expect("stop", first.Terminate(h.ctx), nil)
	h.awaitListed(other, 1)
	time.Sleep(time.Second) // a connection that has just opened is answered
	_, err := client.MemberList(h.ctx)
	knownbug.Fails(t, err)
}

// awaitListed waits until a node names that many members.
func (h harness) awaitListed(n *cluster.Node, want int) {
	h.t.Helper()
	h.expect("list", cluster.Poll(h.ctx, func() error {
		if list, err := pb.NewClusterClient(n.Conn()).MemberList(h.ctx, new(pb.MemberListRequest)); len(list.GetMembers()) != want {
			return fmt.Errorf("got %v: %w", list, err)
		}
		return nil
	}), nil)
}
