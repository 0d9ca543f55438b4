package main

import (
	"cmp"
	"context"
	"errors"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errEarlierRelease = errors.New("the replica that answered has an earlier release")

// rootLogin has the flags with which a command proves the root role.
type rootLogin struct {
	clientTLS
	User     string `placeholder:"NAME[:PASSWORD]" env:"SWAPLINE_USER" help:"A user with the root role, if authentication is on."`
	Password string `env:"SWAPLINE_PASSWORD" help:"That user's password."`
}

// invoke calls one of Swapline's own methods, and words its error for an operator.
func (c rootLogin) invoke(ctx context.Context, endpoints []string, method string, request, reply proto.Message) error {
	client, err := c.connect(ctx, endpoints)
	if err == nil {
		defer client.Close()
		err = client.ActiveConnection().Invoke(ctx, method, request, reply)
	}
	switch {
	case err == nil:
		return nil
	case status.Code(err) == codes.Unimplemented:
		return errEarlierRelease
	}
	return errors.New(strings.TrimPrefix(status.Convert(err).Message(), "swapline: "))
}

func (c rootLogin) connect(ctx context.Context, endpoints []string) (*clientv3.Client, error) {
	security, err := c.config()
	if err != nil {
		return nil, err
	}
	name, password, _ := strings.Cut(c.User, ":")
	return clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: c.urls(endpoints), TLS: security, Username: name, Password: cmp.Or(c.Password, password), Logger: zap.NewNop(),
	})
}
