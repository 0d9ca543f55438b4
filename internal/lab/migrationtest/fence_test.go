//go:build external

package migrationtest

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

func TestAnEtcd35WithRoomIsFencedByOneAlarm(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}})
	m.follow(1)
	m.cut()
	reply, err := m.client(m.etcd).AlarmList(m.ctx)
	if m.check(err); len(reply.Alarms) != 1 || !m.etcdIsFenced() {
		t.Errorf("etcd has the alarms %v", reply.Alarms)
	}
}

// crashUnderHalfAFence has a cut from etcd 3.5 fail, and a put and a crash of etcd come between the clearings of its two alarms.
// It returns an error if the put was acknowledged and lost.
func crashUnderHalfAFence(t *testing.T, through func(*move) *cluster.Cluster) error {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, Flags: []string{"--backend-batch-interval=1h"}})
	between := m.intercept(1) // which hides etcd's quota
	last, clears := between.hold(triesFence), isAlarm(pb.AlarmRequest_DEACTIVATE)
	first, second := between.hold(clears), between.hold(clears)
	var retries []*trap
	for range 20 {
		retries = append(retries, between.hold(clears))
	}
	cut := m.startCut("3s")
	m.await(last)
	m.await(first)
	first.release()
	<-first.ended
	m.await(second)
	brief, cancel := context.WithTimeout(m.ctx, 3*time.Second)
	defer cancel()
	_, failure := m.client(through(m)).Put(brief, "between", "")
	m.check(m.etcd.Node(0).Restart())
	got, err := m.client(m.etcd).Get(m.ctx, "between")
	if m.check(err); failure == nil && got.Count == 0 {
		m.check(cut.Process.Kill())
		_ = cut.Wait()
		return errors.New("etcd has lost an acknowledged put")
	}
	for _, held := range append(retries, second) {
		held.release()
	}
	m.requireFailure(cut, "the cut")
	m.requireEtcdGoesOn()
	return nil
}

// Promises: move-2.
func TestNoWriteIsPassedOnWhileHalfOfAFenceIsLeft(t *testing.T) {
	if err := crashUnderHalfAFence(t, func(m *move) *cluster.Cluster { return m.ours }); err != nil {
		t.Error(err)
	}
}

func TestEtcd35KeepsItsOwnClientsPutUnderHalfAFence(t *testing.T) {
	knownbug.Fails(t, crashUnderHalfAFence(t, func(m *move) *cluster.Cluster { return m.etcd }))
}
