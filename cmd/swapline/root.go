package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/cluster/route"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// askPause follows a call that one replica could not take.
const askPause = 100 * time.Millisecond

// searchTime is how long a call that an earlier release lacks goes round the endpoints, in search of an upgraded replica.
const searchTime = 2 * time.Second

var errEarlierRelease = errors.New("the replica that answered has an earlier release")

// rootLogin has the flags with which a command proves the root role.
type rootLogin struct {
	clientTLS
	User     string `placeholder:"NAME[:PASSWORD]" env:"SWAPLINE_USER" help:"A user with the root role, if authentication is on."`
	Password string `env:"SWAPLINE_PASSWORD" help:"That user's password."`

	dialOptions []grpc.DialOption
}

// invoke calls one of Swapline's own methods, and words its error for an operator.
func (c rootLogin) invoke(ctx context.Context, endpoints []string, method string, request, reply proto.Message) error {
	client, err := c.connect(ctx, endpoints)
	if err == nil {
		defer client.Close()
		err = client.ActiveConnection().Invoke(ctx, method, request, reply)
	}
	return forOperator(err)
}

// ask logs in and makes a call that is safe to repeat, on one replica after another until one can answer.
func ask[Request, Reply any](ctx context.Context, c rootClient, method admin.Method[Request, Reply], request Request) (Reply, error) {
	return callAsRoot(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (Reply, error) {
		return method.Call(ctx, conn, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	})
}

// orderOnce is ask for a call that is repeated only if it had no effect. A try in doubt
// could otherwise apply after the command has succeeded, and undo a later order.
func orderOnce[Request, Reply any](ctx context.Context, c rootClient, method admin.Method[Request, Reply], request Request) (Reply, error) {
	return callAsRoot(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (Reply, error) {
		var sentTo peer.Peer
		reply, err := method.Call(ctx, conn, request, grpc.Peer(&sentTo))
		if sentTo.Addr != nil && status.Code(err) == codes.Unavailable && !isRefusal(err) {
			err = fmt.Errorf("the order may have taken effect, or may yet, so check before you go on: %w", inWords(err))
		}
		return reply, err
	})
}

// isRefusal tells a replica's word that it did nothing from a timeout or a broken connection, which have the same code.
func isRefusal(err error) bool {
	words := status.Convert(err).Message()
	return route.Refused(err) || strings.HasPrefix(words, "rpc: server is ") || strings.HasPrefix(words, "swapline: ") && !state.ReplyWasDropped(err)
}

func callAsRoot[Reply any](ctx context.Context, c rootClient, call func(context.Context, *grpc.ClientConn) (Reply, error)) (reply Reply, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	client, err := untilAnswered(ctx, func() (*clientv3.Client, error) { return c.connect(ctx, c.Endpoints) })
	if err == nil {
		defer client.Close()
		reply, err = untilAnswered(ctx, func() (Reply, error) { return call(ctx, client.ActiveConnection()) })
	}
	if err = forOperator(err); err != nil && ctx.Err() != nil {
		err = fmt.Errorf("no replica answered at --endpoints within %v: %w", c.Timeout, err)
	}
	return reply, err
}

// untilAnswered repeats a call for as long as its error may pass.
func untilAnswered[T any](ctx context.Context, call func() (T, error)) (T, error) {
	var earlier error
	for began := time.Now(); ; {
		result, err := call()
		if status.Code(err) == codes.DeadlineExceeded && earlier != nil { // that may say what to do
			return result, status.Errorf(codes.DeadlineExceeded, "%v, and before that: %v", inWords(err), inWords(earlier))
		}
		earlier = err
		passing := status.Code(err) == codes.Unavailable && !errors.Is(err, state.ErrNotUpgraded) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
		searching := status.Code(err) == codes.Unimplemented && time.Since(began) < searchTime
		if !passing && !searching || !wait.Sleep(ctx, askPause) {
			return result, err
		}
	}
}

// forOperator words the error of a call.
func forOperator(err error) error {
	switch {
	case err == nil:
		return nil
	case status.Code(err) == codes.Unimplemented:
		return errEarlierRelease
	}
	return inWords(err)
}

// inWords drops the code from a gRPC status.
func inWords(err error) error {
	return errors.New(strings.TrimPrefix(status.Convert(err).Message(), "swapline: "))
}

// connectFor logs in for long work, and makes its first call. Only those two are held to --timeout.
func (c rootClient) connectFor(
	ctx context.Context, first func(context.Context, *grpc.ClientConn) error,
) (_ *grpc.ClientConn, disconnect func(), _ error) {
	ctx, cancel := context.WithCancel(ctx)
	overdue := time.AfterFunc(c.Timeout, cancel)
	client, err := c.connect(ctx, c.Endpoints)
	disconnect = cancel
	if err == nil {
		disconnect = func() {
			_ = client.Close()
			cancel()
		}
		err = first(ctx, client.ActiveConnection())
	}
	if !overdue.Stop() {
		err = fmt.Errorf("no replica answered at --endpoints within %v", c.Timeout)
	}
	if err != nil {
		disconnect()
		return nil, nil, forOperator(err)
	}
	return client.ActiveConnection(), disconnect, nil
}

func (c rootLogin) connect(ctx context.Context, endpoints []string) (*clientv3.Client, error) {
	security, err := c.config()
	if err != nil {
		return nil, err
	}
	name, password, _ := strings.Cut(c.User, ":")
	return clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: c.urls(endpoints), TLS: security, Username: name, Password: cmp.Or(c.Password, password), Logger: zap.NewNop(),
		DialOptions: c.dialOptions,
	})
}
