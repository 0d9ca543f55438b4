package sim

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"

	"github.com/swapline/swapline/internal/lab/torture"
)

const (
	rootUser, rootPassword = "root", "simulated"
	// tokenTTL is short, and yet outlasts any pause between a client's uses of its token.
	tokenTTL = 30 * time.Second
)

// withLogins adds the root user to a load. Its hash is the cheapest, since bcrypt would take most of a run's time.
func withLogins(load torture.Load) torture.Load {
	hash, _ := bcrypt.GenerateFromPassword([]byte(rootPassword), bcrypt.MinCost) // only a long password fails
	load.User, load.Password, load.PasswordHash = rootUser, rootPassword, base64.StdEncoding.EncodeToString(hash)
	return load
}

// session is the operator's connection to one machine. It logs in when it is asked to, as etcd's client does.
type session struct {
	bare  *grpc.ClientConn
	token atomic.Pointer[string]
}

func (s *session) withToken(ctx context.Context) context.Context {
	if token := s.token.Load(); token != nil {
		return torture.WithToken(ctx, *token)
	}
	return ctx
}

func (s *session) logIn(ctx context.Context) (token string, err error) {
	reply, err := pb.NewAuthClient(s.bare).Authenticate(ctx, &pb.AuthenticateRequest{Name: rootUser, Password: rootPassword})
	return reply.GetToken(), err
}

func (s *session) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if err := s.bare.Invoke(s.withToken(ctx), method, request, reply, options...); !torture.NeedsLogin(err) {
		return err
	}
	token, err := s.logIn(ctx)
	if err != nil {
		return err
	}
	s.token.Store(&token)
	return s.bare.Invoke(s.withToken(ctx), method, request, reply, options...)
}

// NewStream relies on a recent call for its token.
func (s *session) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return s.bare.NewStream(s.withToken(ctx), desc, method, options...)
}

func (o operator) logIn(m *machine) (token string) {
	o.await(m, "give a token", func(ctx context.Context) (err error) {
		token, err = m.conn().logIn(ctx)
		return err
	})
	return token
}

// accepts waits for a machine's verdict on a token.
func (o operator) accepts(m *machine, token string) (accepted bool) {
	o.await(m, "judge a token", func(ctx context.Context) error {
		_, err := pb.NewKVClient(m.conn().bare).Range(torture.WithToken(ctx, token), &pb.RangeRequest{Key: []byte(markerKey)})
		if accepted = err == nil; torture.NeedsLogin(err) {
			return nil
		}
		return err
	})
	return accepted
}

func (o operator) requireEnded(token, why string) {
	for _, m := range o.machines {
		if o.accepts(m, token) {
			o.must(fmt.Errorf("%s accepts a token %s", m.name, why))
		}
	}
}

// outlastToken uses one token here and there, and leaves another idle, while machines restart.
func (o operator) outlastToken() {
	issuers := slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return m.tokenTTL != tokenTTL })
	users := except(o.machines, issuers...) // whose own TTL is longer
	if len(users) == 0 {
		users = issuers
	}
	used, idle := o.logIn(pick(o.random, issuers)), o.logIn(pick(o.random, issuers))
	for range 8 {
		if !o.accepts(pick(o.random, users), used) {
			o.must(errors.New("a token has ended while it was in use"))
		}
		time.Sleep(tokenTTL / 4)
		o.restart(pick(o.random, o.machines))
	}
	o.requireEnded(idle, "that has been idle for twice its TTL")
}

// setClock makes one voter's wall clock jump, and leaves it so.
func (s scene) setClock() {
	s.clockError.Store(int64(pick(s.random, []time.Duration{0, -tokenTTL, tokenTTL, -2 * time.Hour, 2 * time.Hour})))
}
