package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/knownbug"
)

// registerKey returns a registration of "k", for 10 s. Its later transactions are answered only if decide lets them be.
func (p *play) registerKey(decide func(grpc.ServerStream) error) *client.Registration {
	var claimed atomic.Bool
	p.parts[pb.KV_Txn_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
		if claimed.Load() {
			if err := decide(call); err != nil {
				return err
			}
		}
		none := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: new(pb.RangeResponse)}}
		return call.SendMsg(&pb.TxnResponse{Header: header(2), Succeeded: true, Responses: []*pb.ResponseOp{none}})
	}
	options := client.RegisterOptions{TTL: 10 * time.Second, Keys: map[string]string{"k": ""}}
	held, err := p.connect().Register(p.Context(), options)
	p.check(err)
	p.Cleanup(held.Close)
	claimed.Store(true)
	return held
}

func TestARegistrationWhoseReadsAreAllRefusedLearnsThatItsKeyIsGone(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var gone atomic.Bool
		var listings atomic.Int32
		p.grantsLeases(10, func() error { return nil })
		p.parts[pb.Lease_LeaseTimeToLive_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
			reply := &pb.LeaseTimeToLiveResponse{Header: header(2), ID: 7, TTL: 9, GrantedTTL: 10}
			if !gone.Load() {
				reply.Keys = [][]byte{[]byte("k")}
			}
			listings.Add(1)
			return call.SendMsg(reply)
		}
		held := p.registerKey(func(grpc.ServerStream) error { return rpctypes.ErrGRPCRequestTooManyRequests })
		time.Sleep(100 * time.Second)
		if held.Err() != nil || listings.Load() > 10 {
			p.Fatalf("after ten TTLs with its key, it has %v, and has asked %d times", held.Err(), listings.Load())
		}
		gone.Store(true)
		time.Sleep(30 * time.Second)
		if !errors.Is(held.Err(), client.ErrLeaseLost) {
			p.Errorf("three TTLs after its key has gone, it has %v", held.Err())
		}
	})
}

// loseReadRight registers keys, takes away the right to read them, and deletes the first.
func loseReadRight(f fixture, keys map[string]string) *client.Registration {
	step := func(_ any, err error) { f.check(err) }
	step(f.operator.RoleAdd(f.ctx, "app"))
	step(f.operator.RoleGrantPermission(f.ctx, "app", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite)))
	step(f.operator.UserAdd(f.ctx, "app", "secret"))
	step(f.operator.UserGrantRole(f.ctx, "app", "app"))
	f.enableAuth()
	app := f.client(client.Config{Username: "app", Password: "secret"})
	root := f.client(client.Config{Username: "root", Password: "secret"})
	held, err := app.Register(f.ctx, client.RegisterOptions{TTL: 5 * time.Second, Keys: keys})
	f.check(err)
	f.t.Cleanup(held.Close)
	step(root.RoleGrantPermission(f.ctx, "app", "k", "l", clientv3.PermissionType(clientv3.PermWrite)))
	step(root.Delete(f.ctx, "k"))
	return held
}

func TestARegistrationThatMayNoLongerReadLearnsThatItsKeyIsGone(t *testing.T) {
	f := start(t, cluster.Options{Size: 1})
	held := loseReadRight(f, map[string]string{"k": ""})
	select {
	case <-held.Done():
	case <-f.ctx.Done():
	}
	if !errors.Is(held.Err(), client.ErrLeaseLost) {
		t.Errorf("it has %v", held.Err())
	}
}

// A lease that ends on a starved machine would pass for the news.
func TestARegistrationThatMayNoLongerReadLearnsThatOneOfItsKeysIsGone(t *testing.T) {
	held := loseReadRight(start(t, cluster.Options{Size: 1}), map[string]string{"k": "", "k2": ""})
	var fault error
	select {
	case <-held.Done():
	case <-time.After(12 * time.Second):
		fault = errors.New("it goes on")
	}
	knownbug.FailsAtTimes(t, fault)
}

// After a restore, a renewal counts only once the keys have been seen. The replica answers pings all the while.
func TestARegistrationLearnsOfItsLossThoughTheLookAfterARestoreHangs(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var restored, expired atomic.Bool
		p.grantsLeases(10, nil)
		p.parts[pb.Lease_LeaseKeepAlive_FullMethodName] = eachRequest(
			func(_ *actor, call grpc.ServerStream, request *pb.LeaseKeepAliveRequest) error {
				reply := &pb.LeaseKeepAliveResponse{Header: header(2), ID: request.ID, TTL: 10}
				if restored.Load() {
					reply.Header.ClusterId++
				}
				if expired.Load() {
					reply.TTL = 0
				}
				return call.SendMsg(reply)
			})
		held := p.registerKey(func(call grpc.ServerStream) error {
			<-call.Context().Done()
			return call.Context().Err()
		})
		restored.Store(true)
		time.Sleep(time.Minute)
		if held.Err() != nil {
			p.Fatalf("before the store has said anything, it has %v", held.Err())
		}
		expired.Store(true)
		time.Sleep(10 * time.Second)
		if !errors.Is(held.Err(), client.ErrLeaseLost) {
			p.Errorf("a TTL after its lease has expired, it has %v", held.Err())
		}
	})
}
