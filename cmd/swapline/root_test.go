package main

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/region"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/state/quota"
)

// lateLogins postpones the first login.
type lateLogins struct {
	pb.UnimplementedAuthServer
	asked atomic.Bool
}

func (l *lateLogins) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	if !l.asked.Swap(true) {
		return nil, status.Error(codes.Unavailable, "swapline: cannot log in now")
	}
	return &pb.AuthenticateResponse{Token: "token"}, nil
}

func TestACommandRepeatsALoginThatWasPostponed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterAuthServer(server, new(lateLogins))
	server.RegisterService(admin.Service(admin.ListEndpoints.Handle(func(context.Context, admin.None) ([]string, error) { return []string{"a"}, nil })), nil)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	c := rootClient{rootLogin: rootLogin{User: "root:secret"}, Endpoints: []string{listener.Addr().String()}, Timeout: time.Minute}
	if urls, err := ask(t.Context(), c, admin.ListEndpoints, admin.None{}); len(urls) != 1 {
		t.Errorf("got %q and %v", urls, err)
	}
}

// breakable can cut its latest connection, or hang up on the first.
type breakable struct {
	net.Listener
	hangsUp bool
	latest  atomic.Pointer[net.Conn]
}

func (b *breakable) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	if err == nil && b.hangsUp {
		b.hangsUp = false
		_ = conn.Close()
	}
	b.latest.Store(&conn)
	return conn, err
}

func TestAnOrderIsSentAgainOnlyIfItHadNoEffect(t *testing.T) {
	orders := map[string]func(context.Context, rootClient) error{
		"hold":    func(ctx context.Context, c rootClient) error { return (&holdCommand{time.Hour, c}).Run(ctx) },
		"release": func(ctx context.Context, c rootClient) error { return (&releaseCommand{c}).Run(ctx) },
		"quota": func(ctx context.Context, c rootClient) error {
			return changeQuota(ctx, c, quota.Change{Cap: &quota.Cap{User: "app", Leases: 1, Watches: 1}})
		},
	}
	for _, verb := range []region.Verb{region.Register, region.Unregister, region.Promote} {
		orders[string(verb)] = func(ctx context.Context, c rootClient) error {
			_, err := regionClient{c}.order(ctx, region.Order{Verb: verb, Region: "west"})
			return err
		}
	}
	for _, first := range []struct {
		name                    string
		answer                  error
		unsent, cut, isRepeated bool
	}{
		{name: "times out", answer: rpctypes.ErrGRPCTimeout},
		{name: "loses its reply", cut: true},
		{name: "is never sent", unsent: true, isRepeated: true},
		{name: "finds no leader", answer: rpctypes.ErrGRPCNoLeader, isRepeated: true},
		{name: "is refused", answer: refusal.ErrDisputed, isRepeated: true},
	} {
		for name, give := range orders {
			t.Run(name+" "+first.name, func(t *testing.T) {
				t.Parallel()
				port, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				listener := &breakable{Listener: port, hangsUp: first.unsent}
				var called atomic.Bool
				answer := func() (admin.None, error) {
					if called.Swap(true) {
						return admin.None{}, nil
					}
					if first.cut {
						_ = (*listener.latest.Load()).Close()
					}
					return admin.None{}, first.answer
				}
				server := grpc.NewServer()
				server.RegisterService(admin.Service(
					admin.HoldLeases.Handle(func(context.Context, time.Duration) (admin.None, error) { return answer() }),
					admin.ReleaseLeases.Handle(func(context.Context, admin.None) (admin.None, error) { return answer() }),
					admin.ChangeQuota.Handle(func(context.Context, quota.Change) (admin.None, error) { return answer() }),
					admin.Region.Handle(func(context.Context, admin.RegionOrder) (region.Report, error) {
						_, err := answer()
						return region.Report{}, err
					}),
				), nil)
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()

				err = give(t.Context(), rootClient{Endpoints: []string{port.Addr().String()}, Timeout: time.Minute})
				if first.isRepeated != (err == nil) || err != nil && !strings.Contains(err.Error(), "may have taken effect") {
					t.Errorf("the command returned %v", err)
				}
			})
		}
	}
}
