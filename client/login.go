package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/clientwire"
	"github.com/swapline/swapline/internal/clientwire/rules"
)

// errTokenInContext is for work that outlasts its context, and would then go on with no token.
var errTokenInContext = errors.New("swapline: a token in the context would not last: set Config.Token instead")

func hasToken(ctx context.Context) bool {
	return hasHeader(ctx, rpctypes.TokenFieldNameGRPC) || hasHeader(ctx, rpctypes.TokenFieldNameSwagger)
}

// credentialsIn returns the options that say who is calling. They go with whatever is sent on that caller's behalf.
// The others stay with its own call, since they can point to its variables.
func credentialsIn(options []grpc.CallOption) []grpc.CallOption {
	return slices.DeleteFunc(slices.Clone(options), func(option grpc.CallOption) bool {
		_, isCredential := option.(grpc.PerRPCCredsCallOption)
		return !isCredential
	})
}

// A login has the token that the configuration provides for, if any.
type login struct {
	pool *pool
	// turn lets one call at a time log in, since each login can cost the replica a bcrypt.
	turn  chan struct{}
	token atomic.Pointer[token]

	mu sync.Mutex
	// asking is the call of Config.Token that is under way.
	asking *tokenRequest
}

// A token is empty while authentication is off.
type token struct {
	text    string
	refused atomic.Bool
}

// A tokenRequest's outcome may be read once it is done.
type tokenRequest struct {
	done  chan struct{}
	token *token
	err   error
}

// A noTokenError is a failure of Config.Token, and so no word of the store's.
type noTokenError struct{ cause error }

func (e noTokenError) Error() string { return e.GRPCStatus().Err().Error() }

func (e noTokenError) GRPCStatus() *status.Status {
	return status.New(codes.Unauthenticated, "swapline: no token: "+e.cause.Error())
}

func (t *token) attach(ctx context.Context) context.Context {
	switch {
	case t == nil:
		return ctx
	case t.text == "": // once authentication is on, the call must be refused, and not pass as the certificate's
		return metadata.AppendToOutgoingContext(ctx, clientwire.DisownsCertificate, "application/grpc")
	}
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, t.text)
}

var tokenRefusals = []error{
	rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCUserEmpty,
}

// refusedBy notes an error, and reports whether another login may help.
func (t *token) refusedBy(err error) bool {
	if t == nil || !is(err, tokenRefusals...) {
		return false
	}
	t.refused.Store(true)
	return true
}

func (t *token) usable() bool { return t != nil && !t.refused.Load() }

func (g *login) needed() bool { return g.pool.config.Username != "" || g.pool.config.Token != nil }

// tokenFor returns the token for a call, or nil if none is needed.
func (g *login) tokenFor(ctx context.Context, l *link) (*token, error) {
	last := g.token.Load()
	switch {
	case !g.needed() || last.usable():
		return last, nil
	case g.pool.config.Token == nil:
		return g.logIn(ctx, l, last)
	}
	return g.ask(ctx).await(ctx)
}

// freshToken is tokenFor for a stream, which cannot try again so easily.
// While the issuer fails or is slow, the last token will do until a replica refuses it.
func (g *login) freshToken(ctx context.Context, l *link) (_ *token, reused bool, _ error) {
	last := g.token.Load()
	switch {
	case !g.needed():
		return nil, false, nil
	case g.pool.config.Token == nil:
		next, err := g.logIn(ctx, l, last) // which is cheap, since it brings the last token
		return next, false, err
	case !last.usable():
		next, err := g.ask(ctx).await(ctx)
		return next, false, err
	}
	brief, cancel := context.WithTimeout(ctx, rules.TokenPatience)
	defer cancel()
	if next, err := g.ask(ctx).await(brief); err == nil {
		return next, false, nil
	}
	return last, true, nil
}

// ask calls Config.Token, unless that is under way. The call outlasts those who wait for it, and serves the next.
func (g *login) ask(ctx context.Context) *tokenRequest {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.asking == nil {
		g.asking = &tokenRequest{done: make(chan struct{})}
		go g.fetch(context.WithoutCancel(ctx), g.asking)
	}
	return g.asking
}

func (g *login) fetch(ctx context.Context, r *tokenRequest) {
	defer close(r.done)
	ctx, cancel := context.WithTimeout(ctx, rules.TokenLimit)
	defer cancel()
	defer context.AfterFunc(g.pool.life, cancel)()
	text, err := g.pool.config.Token(ctx)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asking = nil
	if err != nil {
		g.pool.config.Logger.Warn("swapline: no new token could be had", "error", err)
		r.err = noTokenError{err}
		return
	}
	r.token = &token{text: text}
	g.token.Store(r.token)
}

func (r *tokenRequest) await(ctx context.Context) (*token, error) {
	select {
	case <-r.done:
		return r.token, r.err
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// awaitsIssuer reports whether an error is that of a Config.Token which has worked before, and so may again.
func (g *login) awaitsIssuer(err error) bool {
	_, noToken := errors.AsType[noTokenError](err)
	return noToken && g.token.Load() != nil
}

// logIn shows the password, unless another call has done so since it saw the last token.
func (g *login) logIn(ctx context.Context, l *link, last *token) (*token, error) {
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
	request := &pb.AuthenticateRequest{Name: g.pool.config.Username, Password: g.pool.config.Password}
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
	if !c.login.needed() {
		return ctx, nil
	}
	l, err := c.pool.get(ctx)
	if err != nil {
		return nil, err
	}
	defer l.release()
	t, _, err := c.login.freshToken(ctx, l)
	return t.attach(ctx), err
}
