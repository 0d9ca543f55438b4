package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/admin"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/wait"
)

// retryPause spaces the tries of a call that finds no replica able to answer.
const retryPause = 200 * time.Millisecond

// endpoints are the flags that say where a cluster is.
type endpoints struct {
	Endpoints []string `default:"localhost:2379" env:"SWAPLINE_ENDPOINTS" help:"Client URLs of one or more replicas."`
	CACert    string   `name:"cacert" placeholder:"FILE" env:"SWAPLINE_CACERT" help:"Authority that signed the replicas' certificates."`
	Cert      string   `placeholder:"FILE" and:"pair" env:"SWAPLINE_CERT" help:"Certificate to show, if the replicas ask for one."`
	Key       string   `placeholder:"FILE" and:"pair" env:"SWAPLINE_KEY" help:"Its key."`
}

// resolve returns the endpoints, each with its scheme, and the settings for those that have https.
func (e *endpoints) resolve() (urls []string, _ *tls.Config, _ error) {
	scheme := "http://"
	if e.CACert+e.Cert != "" {
		scheme = "https://"
	}
	for _, endpoint := range e.Endpoints {
		if endpoint = strings.TrimSpace(endpoint); strings.Contains(endpoint, "://") {
			urls = append(urls, endpoint)
		} else if endpoint != "" {
			urls = append(urls, scheme+endpoint)
		}
	}
	if len(urls) == 0 {
		return nil, nil, errors.New("--endpoints is empty")
	}
	security, err := transport.TLSInfo{TrustedCAFile: e.CACert, CertFile: e.Cert, KeyFile: e.Key}.ClientConfig()
	return urls, security, err
}

// connection has the flags of every command that is a client of the store.
type connection struct {
	endpoints
	User     string        `placeholder:"NAME[:PASSWORD]" env:"SWAPLINE_USER" help:"Who to log in as, if authentication is on and the certificate names nobody."`
	Password string        `env:"SWAPLINE_PASSWORD" help:"The user's password."`
	Timeout  time.Duration `default:"10s" help:"How long to wait for an answer."`

	trouble *lastTrouble // set by dial
}

// lastTrouble keeps why a call last found no connection. etcd's client reports only that its time ran out.
type lastTrouble struct{ atomic.Pointer[string] }

func (t *lastTrouble) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, opts...)
	failure := status.Convert(err)
	why, waited := strings.CutPrefix(failure.Message(), "latest balancer error: ")
	fromReplica := strings.HasPrefix(why, "etcdserver: ") || strings.HasPrefix(why, "swapline: ")
	if waited || failure.Code() == codes.Unavailable && !fromReplica {
		t.Store(&why)
	} else if failure.Code() != codes.DeadlineExceeded {
		t.Store(nil)
	}
	return err
}

// reason returns "" if the last call reached a replica.
func (t *lastTrouble) reason() string {
	if t == nil || t.Load() == nil {
		return ""
	}
	return *t.Load()
}

// dial returns a client that has logged in, if there is a user. The caller closes it.
func (c *connection) dial(ctx context.Context) (*clientv3.Client, error) {
	urls, security, err := c.resolve()
	if err != nil {
		return nil, err
	}
	user, password := c.User, c.Password
	if password == "" {
		user, password, _ = strings.Cut(user, ":")
	}
	switch {
	case (user == "") != (password == ""):
		return nil, errors.New("give both --user and its password, as NAME:PASSWORD or with --password")
	case c.Timeout <= 0:
		return nil, fmt.Errorf("--timeout is %v: give a time such as 10s", c.Timeout)
	}
	c.trouble = new(lastTrouble)
	client, err := clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: urls, TLS: security, Username: user, Password: password, DialTimeout: c.Timeout, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(c.trouble.intercept)},
	})
	return client, c.explain(err)
}

// explain turns a call's error into a sentence for the operator.
func (c *connection) explain(err error) error {
	refusal := status.Convert(err)
	late := errors.Is(err, context.DeadlineExceeded) || refusal.Code() == codes.DeadlineExceeded
	switch trouble := c.trouble.reason(); {
	case err == nil:
		return nil
	case trouble != "" && (late || refusal.Code() == codes.Unavailable):
		return fmt.Errorf("no replica at --endpoints could be reached; check them and the certificates: %s", trouble)
	case late:
		return fmt.Errorf("no replica at --endpoints answered in %v", c.Timeout)
	case refusal.Code() == codes.Unimplemented:
		return errors.New("the server at --endpoints lacks this command: it is etcd, or an older release of Swapline")
	case errors.Is(err, rpctypes.ErrGRPCUserEmpty):
		return fmt.Errorf("%s: authentication is on, so give --user, or a --cert that names one", refusal.Message())
	default:
		return errors.New(strings.TrimPrefix(refusal.Message(), "swapline: "))
	}
}

// ask makes a call that is safe to repeat, on one replica after another until one can answer.
func ask[Request, Reply any](ctx context.Context, c *connection, method admin.Method[Request, Reply], request Request) (reply Reply, _ error) {
	client, err := c.dial(ctx)
	if err != nil {
		return reply, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	for {
		reply, err = method.Call(ctx, client.ActiveConnection(), request, grpc.WaitForReady(false), grpc.MaxCallRecvMsgSize(math.MaxInt32))
		passing := status.Code(err) == codes.Unavailable && !errors.Is(err, state.ErrNotUpgraded) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
		if errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			return reply, fmt.Errorf("%w: this needs the root role", c.explain(err))
		}
		if !passing || !wait.Sleep(ctx, retryPause) {
			return reply, c.explain(err)
		}
	}
}
