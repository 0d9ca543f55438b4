package torture

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/lab/history"
)

const (
	// guestPause is the most time between two guests. A lagging replica borrows no
	// events across a change of rights, so the run needs spells without one.
	guestPause = 3 * time.Second
	// guestTries is how often a guest uses every replica, before and after it loses its right.
	guestTries = 2
)

// A guest is a user, with a role and a key of the same name.
type guest struct {
	*Workload
	random *rand.Rand
	number int64
	name   string
}

// changeRights has one guest after another gain a right and lose it.
func (w *Workload) changeRights(random *rand.Rand) {
	for w.load.User != "" && !w.load.StaleReplicas && sleep(w.clients.ctx, between(random, 0, guestPause)) {
		number := w.serial.Add(1)
		g := guest{Workload: w, random: random, number: number, name: fmt.Sprint(w.prefix, "guest/", number)}
		g.visit()
		g.leave()
	}
}

func (l Load) newUser(name string) *pb.AuthUserAddRequest {
	if l.PasswordHash != "" {
		return &pb.AuthUserAddRequest{Name: name, HashedPassword: l.PasswordHash}
	}
	return &pb.AuthUserAddRequest{Name: name, Password: l.Password}
}

func (g guest) auth() pb.AuthClient { return pb.NewAuthClient(pick(g.random, g.replicas)) }

func (g guest) enrol() error {
	ctx, cancel := context.WithTimeout(g.clients.ctx, writeTimeout)
	defer cancel()
	auth := g.auth()
	_, user := auth.UserAdd(ctx, g.load.newUser(g.name))
	_, role := auth.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: g.name})
	_, grant := auth.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: g.name, Role: g.name})
	return errors.Join(user, role, grant)
}

// leave tidies up if it can. Nothing is checked from here on.
func (g guest) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	auth := g.auth()
	_, _ = auth.UserDelete(ctx, &pb.AuthUserDeleteRequest{Name: g.name})
	_, _ = auth.RoleDelete(ctx, &pb.AuthRoleDeleteRequest{Role: g.name})
}

func (g guest) do(r *replica, verb history.RightsVerb, timeout time.Duration, send func(context.Context) (*pb.ResponseHeader, error)) error {
	return failure(g.record(r, &history.Record{Rights: &history.Rights{Verb: verb, Guest: g.number}}, timeout, send))
}

func (g guest) visit() {
	if g.enrol() != nil {
		return
	}
	key, r := []byte(g.name), pick(g.random, g.replicas)
	err := g.do(r, history.Allow, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := pb.NewAuthClient(r).RoleGrantPermission(ctx, &pb.AuthRoleGrantPermissionRequest{Name: g.name, Perm: &authpb.Permission{Key: key}})
		return reply.GetHeader(), err
	})
	if err != nil {
		return
	}
	var token string
	r = pick(g.random, g.replicas)
	err = g.do(r, history.LogIn, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := pb.NewAuthClient(r.bare).Authenticate(ctx, &pb.AuthenticateRequest{Name: g.name, Password: g.load.Password})
		token = reply.GetToken()
		return reply.GetHeader(), err
	})
	if err != nil {
		return
	}
	g.useEverywhere(token)
	g.tryPassword("not " + g.load.Password)
	way := pick(g.random, expulsions)
	r = pick(g.random, g.replicas)
	err = g.do(r, history.Forbid, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := way.send(ctx, pb.NewAuthClient(r), g.name)
		return reply.GetHeader(), err
	})
	var beside sync.WaitGroup
	defer beside.Wait()
	if err == nil {
		beside.Go(func() { g.trespass(token, way.endsPassword) })
	}
	g.useEverywhere(token)
}

// An expulsion is one way in which a guest loses its right.
type expulsion struct {
	endsPassword bool
	send         func(ctx context.Context, auth pb.AuthClient, name string) (headed, error)
}

type headed interface{ GetHeader() *pb.ResponseHeader }

var expulsions = []expulsion{
	{false, func(ctx context.Context, auth pb.AuthClient, name string) (headed, error) {
		return auth.RoleRevokePermission(ctx, &pb.AuthRoleRevokePermissionRequest{Role: name, Key: []byte(name)})
	}},
	{false, func(ctx context.Context, auth pb.AuthClient, name string) (headed, error) {
		return auth.UserRevokeRole(ctx, &pb.AuthUserRevokeRoleRequest{Name: name, Role: name})
	}},
	{false, func(ctx context.Context, auth pb.AuthClient, name string) (headed, error) {
		return auth.RoleDelete(ctx, &pb.AuthRoleDeleteRequest{Role: name})
	}},
	{true, func(ctx context.Context, auth pb.AuthClient, name string) (headed, error) {
		return auth.UserDelete(ctx, &pb.AuthUserDeleteRequest{Name: name})
	}},
	{true, func(ctx context.Context, auth pb.AuthClient, name string) (headed, error) {
		return auth.UserChangePassword(ctx, &pb.AuthUserChangePasswordRequest{Name: name, Password: cryptorand.Text()})
	}},
}

// trespass sends what no replica may answer once the loss of the right has been acknowledged.
func (g guest) trespass(token string, passwordEnded bool) {
	r := pick(g.random, g.replicas)
	_ = g.do(r, history.Trespass, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := pb.NewKVClient(r.bare).Range(WithToken(ctx, token), &pb.RangeRequest{Key: []byte(g.name)})
		return reply.GetHeader(), err
	})
	if passwordEnded {
		g.tryPassword(g.load.Password)
	}
}

// tryPassword logs in with a password that is not the guest's.
func (g guest) tryPassword(wrong string) {
	r := pick(g.random, g.replicas)
	_ = g.do(r, history.Trespass, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := pb.NewAuthClient(r.bare).Authenticate(ctx, &pb.AuthenticateRequest{Name: g.name, Password: wrong})
		return reply.GetHeader(), err
	})
}

func (g guest) useEverywhere(token string) {
	g.everywhere(func(r *replica) {
		for range guestTries {
			_ = g.do(r, history.Read, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
				reply, err := pb.NewKVClient(r.bare).Range(WithToken(ctx, token), &pb.RangeRequest{Key: []byte(g.name), Serializable: true})
				return reply.GetHeader(), err
			})
			_ = g.do(r, history.Follow, history.ReadLimit, func(ctx context.Context) (*pb.ResponseHeader, error) {
				return createWatch(WithToken(ctx, token), pb.NewWatchClient(r.bare), g.name)
			})
		}
		if g.load.Certified {
			return
		}
		_ = g.do(r, history.Maintain, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
			reply, err := pb.NewMaintenanceClient(r.bare).Status(ctx, &pb.StatusRequest{})
			return reply.GetHeader(), err
		})
	})
}

// createWatch returns the answer to a watch of one key, which lasts until ctx ends.
func createWatch(ctx context.Context, client pb.WatchClient, key string) (*pb.ResponseHeader, error) {
	stream, err := client.Watch(ctx)
	if err != nil {
		return nil, err
	}
	// If this fails, Recv has the reason.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}})
	reply, err := stream.Recv()
	if reply.GetCanceled() {
		return nil, errors.New(reply.CancelReason)
	}
	return reply.GetHeader(), err
}
