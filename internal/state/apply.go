package state

import (
	"context"
	"errors"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/memory"
	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// Effects is what applied commands mean for the rest of the replica. Apply
// appends to it, so one value can cover a batch.
type Effects struct {
	Events []Event
	// EventsOmitted is set if they were too many to keep. [History] has them.
	EventsOmitted  bool
	Leases         []LeaseChange
	MembersChanged bool
	AuthChanged    bool
	// Recheck names the users who have changed, and the roles that may let their holders read less.
	Recheck []auth.Subject
	// Version, unless it is zero, is one that the cluster has reached.
	Version compat.Version
	// ReplyBytes is about the memory that the commands' replies hold. It is taken
	// off the room for later ones.
	ReplyBytes int
}

// errReplyDropped has the code of an unknown outcome, since any other would say that the write had no effect.
var errReplyDropped = status.Error(codes.Unavailable, appliedBut+"there is no room for so large a reply")

// appliedBut begins that error's message in every release.
const appliedBut = "swapline: the write was applied, but "

// ReplyWasDropped reports whether a write that ended in err was applied, and only its reply found
// no room. It goes by the message, since a leader of an earlier release gives another code.
func ReplyWasDropped(err error) bool {
	return err != nil && strings.HasPrefix(status.Convert(err).Message(), appliedBut)
}

// leastReplyBytes is a reply's room when others have used up theirs.
const leastReplyBytes = 64 << 10

// replyRoom is the memory for the replies to writes that are committed together.
// A reply is built before its client can take any of it, and the applier cannot
// wait. Dropping one changes no state, so replicas need not agree on this.
func replyRoom() int { return int(min(maxReplyBytes, memory.Limit()/4)) }

// replyLimit is the room for one reply, after those that were committed with it. A quarter more is
// kept in reserve, of which a reply may take as much as it leaves. So large replies leave room for smaller ones.
func replyLimit(taken int) int {
	room := replyRoom()
	return max(room-taken, (room+room/4-taken)/2, leastReplyBytes)
}

// An update is the application of one command.
type update struct {
	query
	batch   *backend.Batch
	effects *Effects
	caller  *auth.Principal
	index   uint64
	base    int64  // the revision before the one being written
	changes uint32 // how many keys that revision has changed so far

	wantReply    bool
	replyDropped bool
}

func newUpdate(b *backend.Batch, index uint64, wantReply bool, fx *Effects) update {
	q := query{keyspace: keyspaceOf(b), ctx: context.Background(), replyLimit: replyLimit(fx.ReplyBytes)}
	return update{query: q, batch: b, effects: fx, index: index, base: q.revision, wantReply: wantReply}
}

// Apply applies the log entry at index to b and sets b's mark. An empty command
// changes nothing that clients see. Without wantReply the result may lack its Reply.
//
// A refusal is in the result. An error means that this replica cannot go on: its
// file is damaged, or the command comes from a later version.
func Apply(b *backend.Batch, index, term uint64, cmd Command, wantReply bool, fx *Effects) (Result, error) {
	u := newUpdate(b, index, wantReply, fx)
	return u.run(term, cmd)
}

func (u *update) run(term uint64, cmd Command) (Result, error) {
	var result Result
	if len(cmd) > 0 {
		if err := u.apply(cmd, &result); isRefusal(err) {
			result = Result{Err: err}
		} else if err != nil {
			return Result{}, err
		}
	} else if term != u.batch.Mark().Term {
		if err := u.extendUnmarked(); err != nil {
			return Result{}, err
		}
	}
	if result.Reply != nil {
		u.effects.ReplyBytes += u.replyBytes
	}
	u.batch.SetMark(backend.Mark{Index: u.index, Term: term, Revision: u.revision, Floor: u.floor})
	result.Index, result.Revision = u.index, u.revision
	return result, nil
}

func isRefusal(err error) bool {
	_, ok := status.FromError(err)
	return ok && err != nil
}

func (u *update) apply(cmd Command, result *Result) error {
	e, err := cmd.open()
	if err == nil && e.kind == kindMembers {
		err = u.beginUnmarked()
	}
	if err != nil {
		return err
	}
	if u.caller, err = auth.Identify(u.r, e.credential); err != nil {
		return err
	}
	if err := checkAlarms(u.r, e.kind, cmd.Grows()); err != nil {
		return err
	}
	switch e.kind {
	case kindRenew:
		result.TTLs, err = u.renew(e.body)
	case kindKeepAlives:
		result.TTLs, err = u.keepAlive(e.body)
	case kindExpire:
		err = u.expire(e.body)
	case kindAudit:
	case kindRaiseVersion:
		err = u.raiseVersion(e.body)
	case kindOpenSession, kindExtendSessions:
		result.TTLs, err = u.keepSessions(e)
	case kindSpendRevision:
		err = u.spendRevision(e.body)
	case kindMembers:
		result.Members, err = u.changeMembers(e.body)
	default:
		result.Reply, err = u.request(e)
	}
	return err
}

func (u *update) request(e envelope) (proto.Message, error) {
	req, err := e.borrowedRequest()
	if err != nil {
		return nil, err
	}
	if err := validateShape(req); err != nil {
		return nil, err
	}
	if err := authorize(u.r, u.caller, req); err != nil {
		return nil, err
	}
	switch reply, err := u.perform(req, e); {
	case err != nil:
		return nil, err
	case u.replyDropped:
		return nil, errReplyDropped
	case u.wantReply:
		return reply, nil
	}
	return nil, nil
}

func (u *update) perform(req proto.Message, e envelope) (proto.Message, error) {
	switch req := req.(type) {
	case *pb.PutRequest:
		if err := u.checkPut(req); err != nil {
			return nil, err
		}
		return u.put(req)
	case *pb.DeleteRangeRequest:
		return u.deleteRange(req)
	case *pb.TxnRequest:
		if e.bounded {
			return u.boundedTxn(req)
		}
		return u.txn(req, u.txnOp)
	case *pb.CompactionRequest:
		return u.compact(req)
	case *pb.LeaseGrantRequest:
		return u.grant(req)
	case *pb.LeaseRevokeRequest:
		return u.revoke(req)
	case *pb.AlarmRequest:
		return u.alarm(req)
	}
	return u.performAuth(req, e)
}

// rangeForReply reads for the client's benefit only. Replicas without a waiting
// client skip it, so it must not be able to stop the command: a reply that
// outgrows its limit is dropped and the writes go on.
func (u *update) rangeForReply(req *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := u.exertForReply(req); err != nil || !u.wantReply {
		return nil, err
	}
	reply, err := u.rangeKeys(req)
	if u.dropsReply(err) {
		return nil, nil
	}
	return reply, err
}

// dropsReply gives up on the reply if err says that it has outgrown its limit.
func (u *update) dropsReply(err error) bool {
	if errors.Is(err, errReplyTooLarge) {
		u.wantReply, u.replyDropped = false, true
	}
	return u.replyDropped
}
