package main

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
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
