package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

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

func (g guest) auth() pb.AuthClient { return pb.NewAuthClient(pick(g.random, g.replicas)) }

func (g guest) enrol() error {
	ctx, cancel := context.WithTimeout(g.clients.ctx, writeTimeout)
	defer cancel()
	auth := g.auth()
	_, user := auth.UserAdd(ctx, &pb.AuthUserAddRequest{Name: g.name, Password: g.load.Password})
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
	r = pick(g.random, g.replicas)
	_ = g.do(r, history.Forbid, writeTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
		reply, err := pb.NewAuthClient(r).RoleRevokePermission(ctx, &pb.AuthRoleRevokePermissionRequest{Role: g.name, Key: key})
		return reply.GetHeader(), err
	})
	g.useEverywhere(token)
}

func (g guest) useEverywhere(token string) {
	withToken := func(ctx context.Context) context.Context {
		return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	g.everywhere(func(r *replica) {
		for range guestTries {
			_ = g.do(r, history.Read, readTimeout, func(ctx context.Context) (*pb.ResponseHeader, error) {
				reply, err := pb.NewKVClient(r.bare).Range(withToken(ctx), &pb.RangeRequest{Key: []byte(g.name), Serializable: true})
				return reply.GetHeader(), err
			})
			_ = g.do(r, history.Follow, history.ReadLimit, func(ctx context.Context) (*pb.ResponseHeader, error) {
				return createWatch(withToken(ctx), pb.NewWatchClient(r.bare), g.name)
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
