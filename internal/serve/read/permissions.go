package read

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/wait"
)

// Provisional reports whether a serializable read's error must be confirmed by a
// linearizable one. The client may know of a grant or a revision from another
// replica, and would not ask again.
func Provisional(err error) bool {
	return state.Denies(err) || errors.Is(err, rpctypes.ErrGRPCFutureRev)
}

// A call that only this replica can carry out, such as a watch or a defragmentation,
// may still need a peer to judge its caller. So it is authorised by a small read that
// needs the same permissions, and whose reply is dropped.

// MayObserve authorises what any user may see, such as this replica's status.
func (r *Reader) MayObserve(ctx context.Context, c state.Credential) error {
	_, err := r.may(ctx, c, &pb.AlarmRequest{Action: pb.AlarmRequest_GET}, Serializable)
	return err
}

// MayAdminister authorises what needs the root role.
func (r *Reader) MayAdminister(ctx context.Context, c state.Credential) error {
	_, err := r.may(ctx, c, lookAtRoot(), Serializable)
	return rootDenial(err)
}

// May authorises what needs a power, which the root role has too.
func (r *Reader) May(ctx context.Context, c state.Credential, power auth.Power) error {
	_, err := r.may(ctx, c, &pb.AuthRoleGetRequest{Role: auth.RoleFor(power)}, Serializable)
	return rootDenial(err)
}

// MayChangeMembers is MayAdminister for a call that the log will authorise again. A removal is a
// way out of a dispute, in which there may be no sound file to ask, so this replica's own then decides.
func (r *Reader) MayChangeMembers(ctx context.Context, c state.Credential) error {
	if r.file.store.Distrusted() {
		return r.MayAdministerHere(ctx, c)
	}
	return r.MayAdminister(ctx, c)
}

// MayAdministerHere goes by this replica's file, however old. That must not be blank.
func (r *Reader) MayAdministerHere(ctx context.Context, c state.Credential) error {
	return rootDenial(r.query(ctx, c, lookAtRoot()).Err)
}

func lookAtRoot() proto.Message { return &pb.AuthRoleGetRequest{Role: "root"} }

func rootDenial(err error) error {
	if errors.Is(err, rpctypes.ErrGRPCRoleNotFound) { // the caller was allowed to look
		return nil
	}
	return err
}

// MayRead authorises watching a range, in etcd's notation. It waits until somebody can decide, since clients
// take a refusal as final. If fresh is set, the high-water mark then covers every write that has been acknowledged.
func (r *Reader) MayRead(ctx context.Context, c state.Credential, key, end []byte, fresh bool) error {
	for {
		if decided, denial := r.judge(ctx, c, key, end, fresh); decided {
			return denial
		}
		if !wait.Sleep(ctx, judgePause) {
			return ctx.Err()
		}
	}
}

// judge is one attempt of MayRead.
func (r *Reader) judge(ctx context.Context, c state.Credential, key, end []byte, fresh bool) (decided bool, denial error) {
	consistency := Serializable
	if fresh {
		consistency = Linearizable
	}
	// Both branches of a transaction are authorised, and this one never runs.
	read := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end}}
	q := &query{reader: r, credential: c, request: &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: read}}}, isSmall: true}
	if r.file.lagging() && (fresh || !r.holdsHighWater()) {
		r.ride(ctx, q)
	} else {
		_, _ = r.run(ctx, q, consistency) // q has the outcome
	}
	if txn, ok := q.result.Reply.(*pb.TxnResponse); ok {
		r.ShowRevision(txn.GetHeader().GetRevision()) // a watch from now starts there, also before the file is found current
	}
	return q.result.Err == nil || Provisional(q.result.Err), q.result.Err
}

func (r *Reader) may(ctx context.Context, c state.Credential, req proto.Message, consistency Consistency) (proto.Message, error) {
	return r.run(ctx, &query{reader: r, credential: c, request: req, isSmall: true}, consistency)
}
