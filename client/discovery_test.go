package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/clientwire"
)

func TestReadReplicasBehindAFirewallSlowNoMove(t *testing.T) {
	for _, after := range []time.Duration{time.Millisecond, 45 * time.Second, time.Hour} {
		perform(t, []string{"a:1", "b:1"}, func(p *play) {
			p.NoDiscovery = false
			for i := range 8 {
				address := fmt.Sprintf("walled:%d", i+1)
				p.hire(address)
				p.actors[address].dark.Store(true)
				replica := clientwire.Replica{Cluster: 1, URLs: []string{address}, ReadReplica: true}
				p.welcome.Replicas = append(p.welcome.Replicas, replica)
			}
			c := p.connect()
			time.Sleep(31*time.Second + after) // the second voter was down at first
			if dials := len(p.dialled()); dials > 6+int(after/(30*time.Second)) {
				p.Errorf("in %v it has dialled %d times", after, dials)
			}
			p.actors["a:1"].kill()
			began := time.Now()
			if _, err := c.Get(p.Context(), "k"); err != nil || time.Since(began) > time.Second {
				p.Errorf("after %v a move took %v, with %v", after, time.Since(began), err)
			}
		})
	}
}

func TestOneReadReplicaDrawsNoMoreClientsThanAVoterHad(t *testing.T) {
	perform(t, []string{"a:1", "b:1", "c:1"}, func(p *play) {
		p.NoDiscovery = false
		p.hire("reader:1")
		for address := range p.actors {
			replica := clientwire.Replica{Cluster: 1, URLs: []string{address}, ReadReplica: address == "reader:1"}
			p.welcome.Replicas = append(p.welcome.Replicas, replica)
		}
		const fleet = 150
		for range fleet {
			p.newConn()
		}
		time.Sleep(time.Second)
		if drawn := len(p.dialled()) - fleet; drawn < 15 || drawn > 90 { // 50 on average, give or take 6
			p.Errorf("%d of %d clients have moved", drawn, fleet)
		}
	})
}

// Each voter is replaced, and stopped a few seconds after the last.
func TestAnIdleClientFollowsTheVotersAsTheyAreReplaced(t *testing.T) {
	perform(t, []string{"0:1"}, func(p *play) {
		p.NoDiscovery = false
		for i := range 5 {
			p.hire(fmt.Sprintf("%d:1", i+1))
		}
		var oldest atomic.Int32
		p.parts[clientwire.GreetPath] = func(_ *actor, call grpc.ServerStream) error {
			var voters []clientwire.Replica
			for i := range int32(2) {
				voters = append(voters, clientwire.Replica{Cluster: 1, URLs: []string{fmt.Sprintf("%d:1", oldest.Load()+i)}})
			}
			welcome, _ := json.Marshal(clientwire.Welcome{Replicas: voters})
			return call.SendMsg(wrapperspb.Bytes(welcome))
		}
		c := p.connect()
		for range 4 {
			time.Sleep(5 * time.Second)
			p.actors[fmt.Sprintf("%d:1", oldest.Add(1)-1)].kill()
		}
		ctx, cancel := context.WithTimeout(p.Context(), 5*time.Second)
		defer cancel()
		_, err := c.Get(ctx, "k")
		p.check(err)
	})
}

// It is a proxy with no certificate, and only its callers have tokens.
func TestAClientWithNoNameDiscoversOnACallersToken(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		p.NoDiscovery = false
		p.hire("b:1")
		p.welcome.Replicas = []clientwire.Replica{{Cluster: 1, URLs: []string{"b:1"}}}
		p.answers(pb.KV_Put_FullMethodName, always)
		greet := p.parts[clientwire.GreetPath]
		p.parts[clientwire.GreetPath] = func(a *actor, call grpc.ServerStream) error {
			if len(metadata.ValueFromIncomingContext(call.Context(), rpctypes.TokenFieldNameGRPC)) == 0 {
				return rpctypes.ErrGRPCUserEmpty
			}
			return greet(a, call)
		}
		c := p.connect()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(p.Context(), 5*time.Second)
		defer cancel()
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, "t")
		p.check(put(c)(ctx))
		p.actors["a:1"].kill()
		p.check(put(c)(ctx))
	})
}
