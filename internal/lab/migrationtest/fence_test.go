//go:build external

package migrationtest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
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

// requireNoCut has the check and the cut name what etcd lacks, and raise no alarm.
func (m *move) requireNoCut(want string) {
	m.t.Helper()
	m.check(m.run(false, want, "check", "--ignore-clients"))
	m.check(m.run(false, want, "cut", "--ignore-clients"))
	raised, err := m.client(m.etcd).AlarmList(m.ctx)
	m.check(err)
	if len(raised.Alarms) > 0 {
		m.t.Fatalf("etcd has the alarms %v", raised.Alarms)
	}
	m.requireEtcdGoesOn()
}

// Promises: move-1, move-3.
func TestAnEtcd35IsNotFencedUntilItHasRoom(t *testing.T) {
	quota := []string{"--quota-backend-bytes=1000000"}
	flags := func(int) []string { return quota }
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, NodeFlags: flags})
	m.ok(m.client(m.etcd).Put(m.ctx, "k/held", ""))
	m.follow(1)
	m.requireNoCut("under a quota of 1000000")

	quota = nil
	m.check(m.etcd.Node(0).Restart())
	m.requireEtcdGoesOn()
	m.cut("--ignore-clients")
	old := m.client(m.etcd)
	if _, err := old.Put(m.ctx, "large", strings.Repeat("x", 1_000_000)); !errors.Is(err, rpctypes.ErrCorrupt) {
		t.Fatalf("a large put gave %v", err)
	}
	m.requireFenced(old, 1)
}

// Promises: move-3.
func TestAnEtcd35WhoseQuotaIsOffIsFenced(t *testing.T) {
	flags := func(int) []string { return []string{"--quota-backend-bytes=-1"} }
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}, NodeFlags: flags})
	m.ok(m.client(m.etcd).Put(m.ctx, "k/held", ""))
	m.follow(1)
	m.cut("--ignore-clients")
	m.requireFenced(m.client(m.etcd), 1)
}

// Promises: move-3.
func TestAnEtcd35WithNoMetricsIsNotFenced(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 1, Command: []string{"etcd-3.5"}})
	m.intercept(1)
	m.requireNoCut("quota cannot be read")
}

// Promises: move-3.
func TestAnEtcd35WithAMemberThatWasNeverHeardIsNotFenced(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 3, Command: []string{"etcd-3.5"}})
	absent := m.etcd.Node(2)
	absent.Kill()
	m.follow(1)
	m.requireNoCut(fmt.Sprintf("member %q has not answered", absent.Name))
}

// Promises: move-3.
func TestAnEtcd35WithAMemberThatTheSettingsLeaveOutIsNotFenced(t *testing.T) {
	m := newMove(t, cluster.Options{Size: 2, Command: []string{"etcd-3.5"}})
	m.follow(1, from(m.etcd.Node(0).ClientURL))
	m.requireNoCut(fmt.Sprintf("member %q has not answered", m.etcd.Node(1).Name))
}

// A leader of release 5 may raise two alarms, and then give way to one of this build. etcd 3.5 takes puts once either
// is cleared, and a member that restarts from there refuses them as it replays its log.
//
// Promises: move-2, move-3.
func TestNoWriteIsPassedOnWhileHalfOfAFenceIsLeft(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	last, clears := between.hold(triesFence), isAlarm(pb.AlarmRequest_DEACTIVATE)
	first := between.hold(clears)
	var later []*trap
	for range 20 {
		later = append(later, between.hold(clears))
	}
	cut := m.startCut("3s")
	m.await(last)
	alarms := pb.NewMaintenanceClient(m.etcd.Node(0).Conn())
	fence, err := alarms.Alarm(m.ctx, new(pb.AlarmRequest))
	m.check(err)
	m.ok(alarms.Alarm(m.ctx, &pb.AlarmRequest{
		Action: pb.AlarmRequest_ACTIVATE, MemberID: fence.Alarms[0].MemberID, Alarm: pb.AlarmType_NOSPACE,
	}))
	m.await(first)
	first.release()
	m.await(later[0])

	sent := between.hold(isCall(pb.KV_Put_FullMethodName))
	_, err = pb.NewKVClient(m.ours.Node(0).Conn()).Put(m.ctx, &pb.PutRequest{Key: []byte("between")})
	if status.Code(err) != codes.Unavailable {
		t.Errorf("a put that waited for the fence gave %v", err)
	}
	select {
	case <-sent.caught:
		t.Error("a put was passed on")
	default:
	}
	for _, held := range append(later, sent) {
		held.release()
	}
	m.requireFailure(cut, "the cut")
	m.requireEtcdGoesOn()
	m.cut("--ignore-clients") // which any alarm would stop
}
