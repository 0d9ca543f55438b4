package client

import (
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// errTokenInContext is for work that outlasts its context, and would then go on with no token.
var errTokenInContext = errors.New("swapline: a token in the context would not last: set Config.Token instead")

func hasToken(ctx context.Context) bool {
	return hasHeader(ctx, rpctypes.TokenFieldNameGRPC) || hasHeader(ctx, rpctypes.TokenFieldNameSwagger)
}

// A login has the token that the configuration provides for, if any.
type login struct {
	config *Config
	// turn lets one call at a time log in, since each login can cost the replica a bcrypt.
	turn  chan struct{}
	token atomic.Pointer[token]
}

// A token is empty while authentication is off.
type token struct {
	text    string
	refused atomic.Bool
}

func (t *token) attach(ctx context.Context) context.Context {
	if t == nil || t.text == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, t.text)
}

// refusedBy notes an error, and reports whether another login may help.
func (t *token) refusedBy(err error) bool {
	if t == nil || !is(err, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCUserEmpty) {
		return false
	}
	t.refused.Store(true)
	return true
}

func (g *login) needed() bool { return g.config.Username != "" || g.config.Token != nil }

// tokenFor returns nil if none is needed. A stream asks for a fresh one, as it cannot try again so easily.
// That is cheap, since the login brings the last token.
func (g *login) tokenFor(ctx context.Context, l *link, fresh bool) (*token, error) {
	last := g.token.Load()
	if !g.needed() || last != nil && !fresh && !last.refused.Load() {
		return last, nil
	}
	l.expect(1)
	defer l.expect(-1)
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if newer := g.token.Load(); newer != last {
		return newer, nil
	}
	text, err := g.fetch(ctx, l, last)
	if err != nil {
		return nil, err
	}
	next := &token{text: text}
	g.token.Store(next)
	return next, nil
}

func (g *login) fetch(ctx context.Context, l *link, last *token) (string, error) {
	if g.config.Token != nil {
		text, err := g.config.Token(ctx)
		if ctx.Err() != nil { // perhaps only because the client has moved
			return "", status.FromContextError(ctx.Err()).Err()
		}
		if err != nil {
			return "", status.Error(codes.Unauthenticated, "swapline: no token: "+err.Error())
		}
		return text, nil
	}
	request := &pb.AuthenticateRequest{Name: g.config.Username, Password: g.config.Password}
	reply, err := pb.NewAuthClient(l.conn).Authenticate(last.attach(ctx), request)
	if is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return "", nil
	}
	return reply.GetToken(), err
}

// loggedIn adds a token for a call that does not go through the pool.
func (c *Conn) loggedIn(ctx context.Context) (context.Context, error) {
	if !c.login.needed() {
		return ctx, nil
	}
	l, err := c.pool.get(ctx)
	if err != nil {
		return nil, err
	}
	defer l.release()
	t, err := c.login.tokenFor(ctx, l, true)
	return t.attach(ctx), err
}
