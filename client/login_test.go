package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/swapline/swapline/client"
	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/lab/cluster"
)

// The client has root's certificate, and the password of a user with no rights.
func TestAClientWithAPasswordNeverActsAsItsCertificate(t *testing.T) {
	f := start(t, cluster.Options{Size: 1, TLS: true, MutualTLS: true})
	_, err := f.operator.UserAdd(f.ctx, "app", "secret")
	f.check(err)
	c := f.client(client.Config{Username: "app", Password: "secret"})
	_, err = c.Put(f.ctx, "k", "")
	f.check(err)
	f.enableAuth()
	if _, err := c.Put(f.ctx, "k", ""); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("its write got %v", err)
	}
}

// An issuer gives the token that it is set to. With none it fails, or else hangs.
type issuer struct {
	current atomic.Pointer[string]
	hangs   bool
}

func (i *issuer) token(ctx context.Context) (string, error) {
	if current := i.current.Load(); current != nil {
		return *current, nil
	}
	if i.hangs {
		<-ctx.Done()
	}
	return "", errors.New("the issuer is down")
}

// grantsLeases has the actors renew any lease for so long, unless refuse fails.
func (p *play) grantsLeases(seconds int64, refuse func() error) {
	p.parts[pb.Lease_LeaseGrant_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
		return call.SendMsg(&pb.LeaseGrantResponse{Header: header(2), ID: 7, TTL: seconds})
	}
	p.parts[pb.KV_Txn_FullMethodName] = func(_ *actor, call grpc.ServerStream) error {
		return call.SendMsg(&pb.TxnResponse{Header: header(2), Succeeded: true})
	}
	p.parts[pb.Lease_LeaseKeepAlive_FullMethodName] = eachRequest(
		func(_ *actor, call grpc.ServerStream, request *pb.LeaseKeepAliveRequest) error {
			if err := refuse(); err != nil {
				return err
			}
			return call.SendMsg(&pb.LeaseKeepAliveResponse{Header: header(2), ID: request.ID, TTL: seconds})
		})
}

func (p *play) register(ttl time.Duration) *client.Registration {
	held, err := p.connect().Register(p.Context(), client.RegisterOptions{TTL: ttl})
	p.check(err)
	p.Cleanup(held.Close)
	return held
}

func TestALeaseMovesWithTheLastTokenWhileItsIssuerIsDown(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		perform(t, []string{"a:1", "b:1"}, func(p *play) {
			i := issuer{hangs: hangs}
			i.current.Store(new("good"))
			p.Token = i.token
			p.grantsLeases(5, func() error { return nil })
			held := p.register(5 * time.Second)
			time.Sleep(3 * time.Second)
			i.current.Store(nil)
			p.actors["a:1"].kill()
			for range 60 {
				time.Sleep(time.Second)
				if held.Err() != nil || time.Until(held.HeldUntil()) <= 0 {
					p.Fatalf("it is held until %v, with %v", held.HeldUntil(), held.Err())
				}
			}
		})
	}
}

func TestRefusalsAfterAnOutageEndARegistrationOnlyAfterAWholeTTL(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var trouble atomic.Pointer[error]
		trouble.Store(new(rpctypes.ErrGRPCTimeout))
		p.grantsLeases(10, func() error { return *trouble.Load() })
		held := p.register(10 * time.Second)
		time.Sleep(time.Minute)
		trouble.Store(new(rpctypes.ErrGRPCPermissionDenied))
		time.Sleep(9 * time.Second)
		if held.Err() != nil {
			p.Errorf("after 9 s of refusals it has %v", held.Err())
		}
		time.Sleep(5 * time.Second)
		if !errors.Is(held.Err(), client.ErrLeaseLost) {
			p.Errorf("after 14 s of refusals it has %v", held.Err())
		}
	})
}

func TestAWatchWhoseTokenHasEndedWaitsForTheIssuer(t *testing.T) {
	perform(t, []string{"a:1"}, func(p *play) {
		var i issuer
		i.current.Store(new("old"))
		p.Token = i.token
		expiry := time.Now().Add(time.Second)
		p.watches(func(_ *actor, call grpc.ServerStream, request *pb.WatchRequest) error {
			switch token := metadata.ValueFromIncomingContext(call.Context(), rpctypes.TokenFieldNameGRPC)[0]; {
			case token == "new":
				_ = confirm(call, request)
				return call.SendMsg(&pb.WatchResponse{Header: header(3), WatchId: request.GetCreateRequest().GetWatchId()})
			case time.Now().After(expiry):
				return call.SendMsg(refusedWatch(rpctypes.ErrGRPCInvalidAuthToken))
			}
			_ = confirm(call, request)
			time.Sleep(time.Until(expiry))
			return clientwire.ErrTokenEnded
		})
		stream := p.watch(p.Context(), p.connect().ActiveConnection(), new(pb.WatchCreateRequest))
		i.current.Store(nil)
		time.AfterFunc(time.Minute, func() { i.current.Store(new("new")) })
		if reply, err := stream.Recv(); err != nil || reply.Header.Revision != 3 {
			p.Errorf("the watch got %v and %v", reply, err)
		}
	})
}
