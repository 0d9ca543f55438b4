package client

import (
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A login has the token of the configuration's user, if there is one.
type login struct {
	name, password string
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

// tokenFor returns nil if there is no user. A stream asks for a fresh one, as it cannot try again so easily.
// That is cheap, since the login brings the last token.
func (g *login) tokenFor(ctx context.Context, l *link, fresh bool) (*token, error) {
	last := g.token.Load()
	if g.name == "" || last != nil && !fresh && !last.refused.Load() {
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
	request := &pb.AuthenticateRequest{Name: g.name, Password: g.password}
	reply, err := pb.NewAuthClient(l.conn).Authenticate(last.attach(ctx), request)
	if err != nil && !is(err, rpctypes.ErrGRPCAuthNotEnabled) {
		return nil, err
	}
	next := &token{text: reply.GetToken()}
	g.token.Store(next)
	return next, nil
}

// loggedIn adds a token for a call that does not go through the pool.
func (c *Conn) loggedIn(ctx context.Context) (context.Context, error) {
	if c.login.name == "" {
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
