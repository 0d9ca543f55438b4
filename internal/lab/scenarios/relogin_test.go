package scenarios

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

// The fetching replica's file has the old password, and a live session for the token.
func TestLoginWithATokenIsJudgedByThePresent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(context.Context, pb.AuthClient) error
		want   error
	}{
		"nothing has changed": {func(context.Context, pb.AuthClient) error { return nil }, nil},
		"the password has changed": {func(token context.Context, client pb.AuthClient) error {
			_, err := client.UserChangePassword(token, &pb.AuthUserChangePasswordRequest{Name: "root", Password: "another"})
			return err
		}, rpctypes.ErrGRPCAuthFailed},
		"authentication is off": {func(token context.Context, client pb.AuthClient) error {
			_, err := client.AuthDisable(token, &pb.AuthDisableRequest{})
			return err
		}, rpctypes.ErrGRPCAuthNotEnabled},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 3, shortLog...)
			leader, followers := s.roles()
			f := fetching{s, leader, followers[0]}
			s.fill(leader, "filler/", fillerValues, fillerBytes)
			s.enableRootLogin(leader)
			token := s.rootToken(f.behind)
			s.expectToken(token, nil, f.behind)
			f.lagAs(clustertest.Client(t, clientv3.Config{Endpoints: []string{leader.ClientURL}, Username: "root", Password: rootPassword}))
			s.must(c.change(token, pb.NewAuthClient(leader.Conn())))
			f.trickle()

			logIn := func(password string) (reply *pb.AuthenticateResponse, err error) {
				s.eventually("an answer to a login", func() error {
					reply, err = pb.NewAuthClient(f.behind.Conn()).Authenticate(token, &pb.AuthenticateRequest{Name: "root", Password: password})
					if status.Code(err) == codes.Unavailable {
						return err
					}
					return nil
				})
				return reply, err
			}
			held, _ := metadata.FromOutgoingContext(token)
			if reply, err := logIn(rootPassword); !errors.Is(err, c.want) || err == nil && reply.Token != held.Get(rpctypes.TokenFieldNameGRPC)[0] {
				t.Errorf("got %v and %v, want %v, or else the same token", reply, err, c.want)
			}
			if _, err := logIn("wrong"); err == nil {
				t.Error("a token made up for a wrong password")
			}
		})
	}
}
