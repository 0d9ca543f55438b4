package etcd

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// largestCompared is the most bytes of a value that are fetched to compare a change.
const largestCompared = 16 << 10

// ErrGoneBack means that etcd lacks some of what it once had.
var ErrGoneBack = errors.New("etcd has gone back")

// A History is some of what etcd has had.
type History struct {
	Revision int64
	// Stamp is [StampOf] its users and roles.
	Stamp uint64
	// Changes are some of the last. A Version of 0 is a deletion.
	Changes []*mvccpb.KeyValue
}

// A Vet returns why a member that has been out of touch must not be used. requireHistory gives [ErrGoneBack] if that member has another.
type Vet func(ctx context.Context, requireHistory func(context.Context, History) error) error

// requireHistory asks twice before it says that etcd has gone back, since that verdict is for good, and one stale read must not bring it.
func (c *Cluster) requireHistory(ctx context.Context, m *member, h History) error {
	if err := c.compareHistory(ctx, m, h); !errors.Is(err, ErrGoneBack) {
		return err
	}
	return c.compareHistory(ctx, m, h)
}

func (c *Cluster) compareHistory(ctx context.Context, m *member, h History) error {
	if revision, err := c.revisionAt(ctx, m); err != nil {
		return err
	} else if revision < h.Revision {
		return fmt.Errorf("%w from revision %d to %d", ErrGoneBack, h.Revision, revision)
	}
	if reply, err := pb.NewAuthClient(m).AuthStatus(ctx, &pb.AuthStatusRequest{}); err != nil {
		return err
	} else if StampOf(accountsOf(reply)) < h.Stamp {
		return fmt.Errorf("%w to earlier users and roles", ErrGoneBack)
	}
	return askEach(ctx, len(h.Changes), func(ctx context.Context, i int) error { return requireChange(ctx, m, h.Changes[i]) })
}

// requireChange reads a key at the revision of a change. If that is compacted, it can tell only by a key that has not changed since.
func requireChange(ctx context.Context, m *member, change *mvccpb.KeyValue) error {
	want := proto.CloneOf(change)
	request := &pb.RangeRequest{Key: want.Key, Revision: want.ModRevision, Serializable: true}
	if len(want.Value) > largestCompared {
		want.Value, request.KeysOnly = nil, true
	}
	reply, err := pb.NewKVClient(m).Range(ctx, request)
	compacted := errors.Is(err, rpctypes.ErrGRPCCompacted)
	if compacted {
		request.Revision = 0
		reply, err = pb.NewKVClient(m).Range(ctx, request)
	}
	if err != nil {
		return err
	}
	agrees := compacted || want.Version == 0
	for _, got := range reply.Kvs {
		if request.KeysOnly { // which etcd may answer from an index that has no leases
			got.Lease = want.Lease
		}
		agrees = got.ModRevision > want.ModRevision || proto.Equal(got, want)
	}
	if !agrees {
		return fmt.Errorf("%w: its revision %d is another", ErrGoneBack, want.ModRevision)
	}
	return nil
}
