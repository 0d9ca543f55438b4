package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/swapline/swapline/internal/api"
)

type upgradeCommand struct {
	Hold   upgradeHoldCommand   `cmd:"" help:"Keep the cluster's version through the next upgrade, so that replicas can go back."`
	Finish upgradeFinishCommand `cmd:"" help:"End the hold, and raise the cluster's version. No replica can go back after that."`
}

// rootClient has the flags for a call that needs the root role.
type rootClient struct {
	Endpoints []string `default:"localhost:2379" env:"SWAPLINE_ENDPOINTS" help:"Client URLs of replicas that have the new build."`
	clientTLS
	User     string        `placeholder:"NAME[:PASSWORD]" env:"SWAPLINE_USER" help:"A user with the root role, if authentication is on."`
	Password string        `env:"SWAPLINE_PASSWORD" help:"That user's password."`
	Timeout  time.Duration `default:"10s" help:"How long to wait for an answer."`
}

type upgradeHoldCommand struct{ rootClient }

func (c *upgradeHoldCommand) Run(ctx context.Context) error {
	return c.steer(ctx, api.HoldUpgrade, "The cluster stays at version %d until `swapline upgrade finish`.\n")
}

type upgradeFinishCommand struct{ rootClient }

func (c *upgradeFinishCommand) Run(ctx context.Context) error {
	return c.steer(ctx, api.FinishUpgrade, "The upgrade is finished: the cluster is at version %d.\n")
}

// steer calls a method, and prints the cluster's version by a format.
func (c rootClient) steer(ctx context.Context, method, format string) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var version wrapperspb.UInt32Value
	client, err := c.connect(ctx)
	if err == nil {
		defer client.Close()
		err = client.ActiveConnection().Invoke(ctx, method, new(emptypb.Empty), &version)
	}
	switch {
	case err == nil:
		fmt.Printf(format, version.GetValue())
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("no replica answered at --endpoints within %v", c.Timeout)
	case status.Code(err) == codes.Unimplemented:
		return errors.New("the replica that answered has an earlier release: name only upgraded ones in --endpoints")
	}
	return errors.New(strings.TrimPrefix(status.Convert(err).Message(), "swapline: "))
}

func (c rootClient) connect(ctx context.Context) (*clientv3.Client, error) {
	security, err := c.config()
	if err != nil {
		return nil, err
	}
	name, password, _ := strings.Cut(c.User, ":")
	return clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: c.urls(c.Endpoints), TLS: security, Username: name, Password: cmp.Or(c.Password, password), Logger: zap.NewNop(),
	})
}
