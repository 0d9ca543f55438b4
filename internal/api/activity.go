package api

import (
	"cmp"
	"log/slog"
	"net"
	"path"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/activity"
	"github.com/swapline/swapline/internal/refusal"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/serve/identity"
	"github.com/swapline/swapline/internal/state"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// An observer logs what this replica's own clients change, and their calls that go wrong.
type observer struct {
	log            *activity.Log
	clientCertAuth bool
	outsiders      identity.Namer
	pin            func() *backend.View
}

// userOf returns the name that a call goes by, without checking its token.
func (w observer) userOf(call *rpc.Stream) string {
	switch outsider, isOutsider := w.outsiders.Known(call, tokenOf(call)); {
	case isOutsider:
		return auth.CallerOf(outsider, true)
	case tokenOf(call) != "":
		return auth.ClaimedName(tokenOf(call))
	case w.clientCertAuth:
		return commonName(call)
	}
	return ""
}

// add logs a line that was allowed, with who made the call and what it was about.
// A call that succeeded has proved whose it is.
func (w observer) add(topic activity.Topic, text string, call rpc.Call, succeeded bool, more ...slog.Attr) {
	attrs := []slog.Attr{slog.String("call", path.Base(call.Method)), w.callerOf(call, succeeded), slog.String("from", addressOf(call.Client))}
	w.log.Add(topic, text, slices.Concat(attrs, rangeAttrs(activity.Subject(call.Method, call.Head)), more)...)
}

func rangeAttrs(key, end []byte) []slog.Attr {
	switch {
	case len(end) > 0:
		return []slog.Attr{activity.Clipped("key", key), activity.Clipped("end", end)}
	case len(key) > 0:
		return []slog.Attr{activity.Clipped("key", key)}
	}
	return nil
}

func addressOf(client net.Addr) string {
	if client == nil || client.Network() == "unix" {
		return "unix"
	}
	return client.String()
}

// ended is an [rpc.Observer].
func (w observer) ended(call rpc.Call, outcome *status.Status, took time.Duration) {
	topic, text := activity.Slow, "a call was slow"
	switch code := outcome.Code(); {
	case code == codes.PermissionDenied, code == codes.Unauthenticated, code == codes.InvalidArgument:
		topic, text = activity.Rejected, "rejected a call"
	case outcome.Message() == rpctypes.ErrTimeout.Error(): // a write may have been applied
		topic, text = activity.Refused, "a call timed out"
	case code == codes.ResourceExhausted, code == codes.Unavailable && !call.Streaming: // a stream ends so whenever it is moved
		topic, text = activity.Refused, "refused a call"
	case took < rpc.SlowCall, call.Streaming, doorOf(call.Stream).waits:
		return
	}
	if !w.log.Allows(topic) {
		return
	}
	more := []slog.Attr{slog.String("took", took.Round(time.Millisecond).String())}
	if outcome.Code() != codes.OK {
		more = append(more, activity.Clipped("error", outcome.Message()))
	}
	w.add(topic, text, call, outcome.Code() == codes.OK, more...)
}

// changed logs a change that was made, or may have been, if the call's row has a topic.
func (w observer) changed(call *rpc.Stream, err error, attrs ...slog.Attr) {
	log := doorOf(call).topic
	if !log.logged {
		return
	}
	text := "made a change"
	switch err = refusal.AsStatus(err); status.Code(err) {
	case codes.OK:
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		text, attrs = "may have made a change", append(attrs, activity.Clipped("error", status.Convert(err).Message()))
	default:
		return
	}
	if w.log.Allows(log.topic) {
		w.add(log.topic, text, call.Call(), err == nil, attrs...)
	}
}

// ordered logs an operator's order that changes something.
func (w observer) ordered(call *rpc.Stream, order string, err error) {
	w.changed(call, err, activity.Clipped("order", order))
}

func (w observer) changedMember(call *rpc.Stream, change state.MemberChange, err error) {
	attrs := []slog.Attr{activity.HexID("member", change.ID)}
	if urls := change.Member.PeerURLs; len(urls) > 0 {
		attrs = append(attrs, activity.Clipped("urls", strings.Join(urls, ",")))
	}
	w.changed(call, err, attrs...)
}

// wrote logs a write if it is of note.
func (w observer) wrote(call *rpc.Stream, request, reply proto.Message, err error) {
	w.deleted(call, reply)
	if doorOf(call).topic.logged {
		w.changed(call, err, describeWrite(request)...)
	}
}

// describeWrite names each field that it shows, so that none can be a secret.
func describeWrite(request proto.Message) []slog.Attr {
	clipped := activity.Clipped[string]
	switch r := request.(type) {
	case *pb.CompactionRequest:
		return []slog.Attr{slog.Int64("revision", r.Revision)}
	case *pb.AlarmRequest:
		return []slog.Attr{slog.String("action", r.Action.String()), slog.String("alarm", r.Alarm.String())}
	case *pb.AuthUserAddRequest:
		return []slog.Attr{clipped("user", r.Name)}
	case *pb.AuthUserDeleteRequest:
		return []slog.Attr{clipped("user", r.Name)}
	case *pb.AuthUserChangePasswordRequest:
		return []slog.Attr{clipped("user", r.Name)}
	case *pb.AuthUserGrantRoleRequest:
		return []slog.Attr{clipped("user", r.User), clipped("role", r.Role)}
	case *pb.AuthUserRevokeRoleRequest:
		return []slog.Attr{clipped("user", r.Name), clipped("role", r.Role)}
	case *pb.AuthRoleAddRequest:
		return []slog.Attr{clipped("role", r.Name)}
	case *pb.AuthRoleDeleteRequest:
		return []slog.Attr{clipped("role", r.Role)}
	case *pb.AuthRoleGrantPermissionRequest:
		return []slog.Attr{
			clipped("role", r.Name), slog.String("permission", r.Perm.GetPermType().String()),
			activity.Clipped("key", r.Perm.GetKey()), activity.Clipped("end", r.Perm.GetRangeEnd()),
		}
	case *pb.AuthRoleRevokePermissionRequest:
		return []slog.Attr{clipped("role", r.Role), activity.Clipped("key", r.Key), activity.Clipped("end", r.RangeEnd)}
	}
	return nil
}

// deleted logs a write that deleted many keys, with the revision at which they went.
func (w observer) deleted(call *rpc.Stream, reply proto.Message) {
	deletion, _ := reply.(*pb.DeleteRangeResponse)
	txn, _ := reply.(*pb.TxnResponse)
	if keys := deletion.GetDeleted() + deletedBy(txn); keys >= state.ManyKeys && w.log.Allows(activity.Deletes) {
		revision := cmp.Or(deletion.GetHeader(), txn.GetHeader()).GetRevision()
		w.add(activity.Deletes, "deleted many keys", call.Call(), true, slog.Int64("keys", keys), slog.Int64("revision", revision))
	}
}

// isLarge reports whether revoking a lease would be a large delete. Its reply does not say.
func (w observer) isLarge(lease int64) bool {
	view := w.pin()
	defer view.Release()
	large, _ := state.LeaseHasKeys(view, lease, state.ManyKeys) // a file that cannot be read stops the replica
	return large
}

func (w observer) revokedLarge(call *rpc.Stream, lease, revision int64) {
	if w.log.Allows(activity.Deletes) {
		w.add(activity.Deletes, "deleted many keys", call.Call(), true, activity.HexID("lease", uint64(lease)), slog.Int64("revision", revision))
	}
}

func deletedBy(txn *pb.TxnResponse) (keys int64) {
	for _, op := range txn.GetResponses() {
		keys += op.GetResponseDeleteRange().GetDeleted() + deletedBy(op.GetResponseTxn())
	}
	return keys
}
