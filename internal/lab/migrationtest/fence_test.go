//go:build external

package migrationtest

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	if through(m) == m.ours { // with no deadline, the replica's own error comes
		if _, err := pb.NewKVClient(m.ours.Node(0).Conn()).Put(m.ctx, &pb.PutRequest{Key: []byte("between")}); err == nil || errors.Is(err, rpctypes.ErrGRPCCorrupt) {
			t.Errorf("a put that waited for the fence gave %v", err)
		}
	}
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

// Promises: move-2.
func TestALateAlarmOfAFailedCutGivesNoErrorOfSpace(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, Flags: []string{"--quota-backend-bytes=1000000"}})
	between := m.intercept(1)
	ours, raise := pb.NewKVClient(m.ours.Node(0).Conn()), between.hold(isAlarm(pb.AlarmRequest_ACTIVATE))
	m.requireFailure(m.startCut("3s"), "etcd goes on as before")
	m.await(raise)
	var lifts []*trap
	for range 20 {
		lifts = append(lifts, between.hold(isAlarm(pb.AlarmRequest_DEACTIVATE)))
	}
	raise.release()
	<-raise.ended
	if _, err := ours.Put(m.ctx, &pb.PutRequest{Key: []byte("small")}); status.Code(err) != codes.Unavailable {
		t.Errorf("a put under that alarm gave %v", err)
	}
	for _, held := range lifts {
		held.release()
	}
	m.requireEtcdGoesOn()
	if _, err := ours.Put(m.ctx, &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 1_000_000)}); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		t.Errorf("a put over the quota gave %v", err)
	}
}
