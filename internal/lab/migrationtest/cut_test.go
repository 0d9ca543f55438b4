//go:build external

package migrationtest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
	"github.com/swapline/swapline/internal/migrate"
)

// An interceptor passes calls on to etcd, and can hold one back.
type interceptor struct {
	etcd *grpc.ClientConn
	life context.Context
	// afterSnapshot is called when etcd has sent one, before its caller learns that it is whole.
	afterSnapshot atomic.Pointer[func()]
	// alter changes each reply.
	alter atomic.Pointer[func([]byte) []byte]

	mu    sync.Mutex
	traps []*trap
}

// A trap holds the next call that matches. That reaches etcd once it is released, even if its caller is gone by then.
type trap struct {
	matches       func(method string, request []byte) bool
	caught, ended chan struct{}
	released      context.Context
	release       func()
	// reply, if there is one, is sent in place of etcd's.
	reply proto.Message
}

func newInterceptedMove(t *testing.T, size int) (*move, *interceptor) {
	m := newMove(t, cluster.Options{Size: 1})
	return m, m.intercept(size)
}

// intercept starts the new cluster, with an interceptor on its way to etcd.
func (m *move) intercept(size int, flags ...string) *interceptor {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.check(err)
	return m.interceptOn(listener, size, flags...)
}

func (m *move) interceptOn(listener net.Listener, size int, flags ...string) *interceptor {
	between := &interceptor{etcd: m.etcd.Node(0).Conn(), life: m.ctx}
	server := grpc.NewServer(grpc.UnknownServiceHandler(between.pass))
	go func() { _ = server.Serve(listener) }()
	m.t.Cleanup(server.Stop)
	m.ours = clustertest.Start(m.t, cluster.Options{Size: size, Flags: append(flags, from("http://"+listener.Addr().String()))})
	return between
}

func (i *interceptor) hold(matches func(string, []byte) bool) *trap { return i.answer(matches, nil) }

func (i *interceptor) answer(matches func(string, []byte) bool, reply proto.Message) *trap {
	i.mu.Lock()
	defer i.mu.Unlock()
	t := &trap{matches: matches, reply: reply, caught: make(chan struct{}), ended: make(chan struct{})}
	t.released, t.release = context.WithCancel(i.life)
	i.traps = append(i.traps, t)
	return t
}

func (i *interceptor) spring(method string, request []byte) *trap {
	i.mu.Lock()
	defer i.mu.Unlock()
	for at, t := range i.traps {
		if t.matches(method, request) {
			i.traps = slices.Delete(i.traps, at, at+1)
			return t
		}
	}
	return nil
}

// pass relies on an Empty keeping all the fields that it does not know.
func (i *interceptor) pass(_ any, caller grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(caller)
	ctx, request := caller.Context(), new(emptypb.Empty)
	if err := caller.RecvMsg(request); err != nil {
		return err
	}
	if t := i.spring(method, request.ProtoReflect().GetUnknown()); t != nil {
		close(t.caught)
		defer close(t.ended)
		if <-t.released.Done(); t.reply != nil {
			return caller.SendMsg(t.reply)
		}
		ctx = i.life
	}
	for _, token := range metadata.ValueFromIncomingContext(caller.Context(), rpctypes.TokenFieldNameGRPC) {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	etcd, err := i.etcd.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
	if err != nil {
		return err
	}
	go func() {
		for more := true; more; {
			more = etcd.SendMsg(request) == nil && caller.RecvMsg(request) == nil
		}
		_ = etcd.CloseSend()
	}()
	for reply := new(emptypb.Empty); err == nil; {
		if err = etcd.RecvMsg(reply); err == nil {
			if alter := i.alter.Load(); alter != nil {
				reply.ProtoReflect().SetUnknown((*alter)(reply.ProtoReflect().GetUnknown()))
			}
			err = caller.SendMsg(reply)
		}
	}
	if after := i.afterSnapshot.Load(); after != nil && method == pb.Maintenance_Snapshot_FullMethodName {
		(*after)()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func isAlarm(action pb.AlarmRequest_AlarmAction) func(string, []byte) bool {
	return func(method string, request []byte) bool {
		var alarm pb.AlarmRequest
		return method == pb.Maintenance_Alarm_FullMethodName && proto.Unmarshal(request, &alarm) == nil && alarm.Action == action
	}
}

func isCall(wanted string) func(string, []byte) bool {
	return func(method string, _ []byte) bool { return method == wanted }
}

// triesFence matches one of a cut's last calls, if no client sends a transaction.
var triesFence = isCall(pb.KV_Txn_FullMethodName)

func (m *move) await(t *trap) {
	m.t.Helper()
	select {
	case <-t.caught:
	case <-m.ctx.Done():
		m.t.Fatal("the call never came")
	}
}

type runningCut struct {
	*exec.Cmd
	output bytes.Buffer
}

func (m *move) startCut(maxPause string) *runningCut {
	cut := &runningCut{Cmd: m.command("cut", "--ignore-clients", "--max-pause", maxPause)}
	cut.Stdout, cut.Stderr = &cut.output, &cut.output
	m.check(cut.Start())
	return cut
}

func (m *move) requireFailure(cut *runningCut, want string) {
	if m.t.Helper(); cut.Wait() == nil || !strings.Contains(cut.output.String(), want) {
		m.t.Fatalf("want a failure with %q, and the cut printed:\n%s", want, &cut.output)
	}
}

func (m *move) etcdIsFenced() bool {
	_, err := pb.NewKVClient(m.etcd.Node(0).Conn()).Put(m.ctx, &pb.PutRequest{Key: []byte("probe")}, grpc.WaitForReady(true))
	if !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
		m.check(err)
	}
	return err != nil
}

// requireEtcdGoesOn waits until a write to the new cluster is in etcd.
func (m *move) requireEtcdGoesOn() {
	m.t.Helper()
	ours := m.client(m.ours)
	m.eventually(func() error { _, err := ours.Put(m.ctx, "went on", ""); return err })
	m.requireKey(m.client(m.etcd), "went on")
	m.ok(ours.Delete(m.ctx, "went on"))
}

// Promises: move-3.
func TestACutThatFailsLiftsItsFence(t *testing.T) {
	m, between := newInterceptedMove(t, 3)
	m.check(m.run(false, "cannot tell whether etcd has other clients", "cut")) // the interceptor has no metrics
	fenced := func(maxPause string) (*runningCut, *trap) {
		last := between.hold(triesFence)
		cut := m.startCut(maxPause)
		if m.await(last); !m.etcdIsFenced() {
			t.Fatal("etcd is not fenced")
		}
		return cut, last
	}

	cut, _ := fenced("3s")
	m.ok(m.client(m.ours).Put(m.ctx, "waited", ""))
	m.requireKey(m.client(m.etcd), "waited")
	m.requireFailure(cut, "--max-pause")

	fence := between.hold(isAlarm(pb.AlarmRequest_ACTIVATE))
	cut = m.startCut("5s")
	m.await(fence)
	// By either of these, the role might be copied in time.
	listing, snapshot := between.hold(isCall(pb.Auth_RoleGet_FullMethodName)), between.hold(isCall(pb.Maintenance_Snapshot_FullMethodName))
	m.ok(m.client(m.etcd).RoleAdd(m.ctx, "late"))
	fence.release()
	m.requireFailure(cut, "users or roles have just changed")
	listing.release()
	snapshot.release()
	m.requireEtcdGoesOn()

	cut, last := fenced("5s")
	m.ok(m.client(m.etcd).AlarmDisarm(m.ctx, &clientv3.AlarmMember{}))
	last.release()
	m.requireFailure(cut, "fence")
	m.requireEtcdGoesOn()

	for _, crash := range []func(){
		func() { leader, err := m.ours.Leader(m.ctx); m.check(err); leader.Kill() },
		m.ours.KillAll,
		m.etcd.KillAll,
	} {
		cut, _ = fenced("5s")
		crash()
		m.check(cut.Process.Kill()) // or it might ask the next leader
		_ = cut.Wait()
		m.check(errors.Join(m.ours.StartAll(), m.etcd.StartAll()))
		m.requireEtcdGoesOn()
		m.check(m.ours.WaitHealthy(m.ctx))
	}

	cut, last = fenced("5s")
	m.check(cut.Process.Kill())
	_ = cut.Wait()
	last.release()
	if m.awaitReport(migrate.Report.Done); !m.etcdIsFenced() {
		t.Fatal("both stores take writes")
	}
	m.ok(m.client(m.ours).RoleGet(m.ctx, "late"))
}

// Promises: move-3.
func TestLateCallsOfAFailedCutDoNoHarm(t *testing.T) {
	m, between := newInterceptedMove(t, 1)
	raise := between.hold(isAlarm(pb.AlarmRequest_ACTIVATE))
	m.requireFailure(m.startCut("1s"), "etcd goes on as before")
	m.await(raise)
	lift := between.hold(isAlarm(pb.AlarmRequest_DEACTIVATE))
	raise.release()
	m.await(lift)
	m.requireEtcdGoesOn() // by a second try

	m.cut("--ignore-clients")
	lift.release()
	if <-lift.ended; !m.etcdIsFenced() {
		t.Fatal("both stores take writes")
	}

	m.follow(1)
	m.check(m.run(false, "the fence of another migration", "cut", "--ignore-clients"))
}
