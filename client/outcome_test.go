package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/lab/cluster"
)

func TestAWriteIsNotCalledRefusedOverTheSizeOfItsReply(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	c := f.client(client.Config{})
	for name, through := range map[string]*clientv3.Client{"own": c.Client, "etcd's": f.operator} {
		f.put("k", strings.Repeat("v", 2000))
		deletion := &pb.DeleteRangeRequest{Key: []byte("k"), PrevKv: true}
		_, err := pb.NewKVClient(through.ActiveConnection()).DeleteRange(f.ctx, deletion, grpc.MaxCallRecvMsgSize(1000))
		if !client.OutcomeUnknown(err) {
			t.Errorf("through the %s client, a deletion that was applied got %v", name, err)
		}
	}
	large := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 3<<20)}
	_, err := pb.NewKVClient(c.ActiveConnection()).Put(f.ctx, large, grpc.MaxCallSendMsgSize(2<<20))
	if client.OutcomeUnknown(err) || status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a write that was too large to send got %v", err)
	}
	if _, err := c.Put(f.ctx, "k", strings.Repeat("v", 1600<<10)); !errors.Is(err, rpctypes.ErrRequestTooLarge) {
		t.Errorf("a write that was too large for the replica got %v", err)
	}
}

func TestAWriteMayBeAsLargeAsTheReplicasAllow(t *testing.T) {
	f := start(t, cluster.Options{Size: 1, Flags: []string{"--max-request-bytes=10485760"}})
	_, err := f.client(client.Config{}).Put(f.ctx, "k", strings.Repeat("v", 3<<20))
	f.check(err)
}

func TestOnlyTheMarkRulesOutAWriteAtAReplicaThatSendsIt(t *testing.T) {
	for _, marks := range []bool{true, false} {
		perform(t, []string{"a:1"}, func(p *play) {
			if marks {
				p.health.Set(clientwire.MarksHeader, "1")
			}
			p.answers(pb.KV_Put_FullMethodName, func(*actor, context.Context) error {
				return status.Error(codes.PermissionDenied, "a proxy has lost the reply")
			})
			if _, err := p.connect().Put(p.Context(), "k", "v"); client.OutcomeUnknown(err) != marks {
				p.Errorf("with marks %v, the write got %v", marks, err)
			}
		})
	}
}

// The cluster takes no IDs. The first try is still greeting its replica when the hedge sends the only copy.
func TestTheFirstTrysRefusalSaysNothingOfTheHedge(t *testing.T) {
	perform(t, []string{"a:1", "b:1"}, func(p *play) {
		p.IdleProbe = time.Second
		p.parts[clientwire.GreetPath] = func(a *actor, call grpc.ServerStream) error {
			if a.address == "a:1" {
				time.Sleep(600 * time.Millisecond)
				return rpctypes.ErrGRPCNoLeader
			}
			return call.SendMsg(wrapperspb.Bytes([]byte("{}")))
		}
		p.answers(pb.KV_Put_FullMethodName, func(*actor, context.Context) error {
			time.Sleep(300 * time.Millisecond)
			return rpctypes.ErrGRPCTimeout
		})
		if _, err := p.connect().Put(clientv3.WithRequireLeader(p.Context()), "k", "v"); !client.OutcomeUnknown(err) {
			p.Errorf("a write that may have been applied got %v", err)
		}
	})
}

func TestAWriteThatFindsEtcdFullMayBeApplied(t *testing.T) {
	perform(t, []string{"etcd:1"}, func(p *play) {
		p.health, p.welcome = nil, clientwire.Welcome{}
		p.answers(pb.KV_Put_FullMethodName, func(*actor, context.Context) error { return rpctypes.ErrGRPCNoSpace })
		if _, err := p.connect().Put(p.Context(), "k", "v"); !client.OutcomeUnknown(err) {
			p.Errorf("the write got %v", err)
		}
	})
}
