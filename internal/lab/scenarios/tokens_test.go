//go:build faults || external

package scenarios

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/cluster"
	"github.com/swapline/swapline/internal/lab/cluster/clustertest"
)

const rootPassword = "correct horse"

// enableRootLogin turns authentication on, with root as the only user.
func (s *stage) enableRootLogin(n *node) {
	s.t.Helper()
	auth, ctx := pb.NewAuthClient(n.Conn()), s.within(patience)
	_, added := auth.UserAdd(ctx, &pb.AuthUserAddRequest{Name: "root", Password: rootPassword})
	_, granted := auth.UserGrantRole(ctx, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
	_, enabled := auth.AuthEnable(ctx, &pb.AuthEnableRequest{})
	s.must(errors.Join(added, granted, enabled))
}

// rootToken logs in once, and returns a context that carries the token.
func (s *stage) rootToken(n *node) context.Context {
	s.t.Helper()
	var reply *pb.AuthenticateResponse
	s.eventually("log in at "+n.Name, func() (err error) {
		reply, err = pb.NewAuthClient(n.Conn()).Authenticate(s.within(requestTimeout), &pb.AuthenticateRequest{Name: "root", Password: rootPassword})
		return err
	})
	return metadata.AppendToOutgoingContext(s.within(3*patience), rpctypes.TokenFieldNameGRPC, reply.Token)
}

// expectToken requires each node's first answers to a write and a read to be want.
func (s *stage) expectToken(token context.Context, want error, nodes ...*node) {
	s.t.Helper()
	for _, n := range nodes {
		kv := pb.NewKVClient(n.Conn())
		s.eventually(n.Name+" answers", func() error {
			_, wrote := kv.Put(token, &pb.PutRequest{Key: []byte("guarded")})
			_, read := kv.Range(token, &pb.RangeRequest{Key: []byte("guarded"), Serializable: true})
			for _, got := range []error{wrote, read} {
				if status.Code(got) == codes.Unavailable {
					return got
				} else if !errors.Is(got, want) {
					s.t.Fatalf("%s answered a token with %v, want %v", n.Name, got, want)
				}
			}
			return nil
		})
	}
}

// Promises: access-8.
func TestNoTokenPassesBetweenAClusterAndItsRestoredCopy(t *testing.T) {
	running := start(t, 1)
	original := running.Node(0)
	running.enableRootLogin(original)
	before := running.rootToken(original)
	backup := t.TempDir() + "/backup.db"
	running.must(original.SaveBackup(before, backup))

	restored := &stage{Cluster: clustertest.New(t, cluster.Options{Size: 1}), t: t}
	copied := restored.Node(0)
	restored.restore(copied, backup)
	restored.run(copied)
	running.expectToken(restored.rootToken(copied), rpctypes.ErrGRPCInvalidAuthToken, original)
	restored.expectToken(before, rpctypes.ErrGRPCInvalidAuthToken, copied)
	running.expectToken(before, nil, original)
}
