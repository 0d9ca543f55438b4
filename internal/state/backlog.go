package state

import (
	"bytes"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/auth"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A Backlog knows how committed commands that are not yet applied could bear on
// a keep-alive. Most cannot, however long they take, so the keep-alives behind
// them can be answered first. Each number in it is the last log index at which
// something may happen. The zero value is empty.
type Backlog struct {
	decoder requestDecoder

	anything uint64           // a change of everyone's rights, or a command that is not understood here
	anyGrant uint64           // a grant whose ID is yet to be picked
	changed  map[int64]uint64 // by lease: its grant, revocation or expiry
	attached map[int64][]attachment
	ticks    auth.PendingTicks
	// users and roles are those that may lose a right or a token.
	users, roles map[string]uint64
}

// An attachment is a key that may join a lease, whose holder may then need the right to write it.
type attachment struct {
	index uint64
	key   []byte
}

// Add takes the next command of the log.
func (b *Backlog) Add(index uint64, cmd Command) {
	if b.changed == nil {
		b.changed, b.attached = map[int64]uint64{}, map[int64][]attachment{}
		b.users, b.roles = map[string]uint64{}, map[string]uint64{}
	}
	e, err := cmd.open()
	switch {
	case cmd.Blank():
	case err != nil:
		b.anything = index
	case e.kind == kindRenew, e.kind == kindKeepAlives, e.kind == kindAudit, e.kind == kindMembers:
	case e.kind == kindOpenSession, e.kind == kindExtendSessions:
		b.ticks.Add(index, e.body)
	case e.kind == kindExpire:
		pairs, _ := decodeInts(e.body) // a malformed one does nothing
		for pair := range slices.Chunk(pairs, 2) {
			b.changed[pair[0]] = index
		}
	default:
		req, _ := b.decoder.decode(&e)
		b.addRequest(index, req)
	}
}

func (b *Backlog) addRequest(index uint64, req proto.Message) {
	switch req := req.(type) {
	case *pb.PutRequest:
		if req.Lease != 0 {
			b.attached[req.Lease] = append(b.attached[req.Lease], attachment{index, bytes.Clone(req.Key)})
		}
	case *pb.TxnRequest:
		everyOp(req, func(op *pb.RequestOp) bool {
			b.addRequest(index, requestOf(op))
			return true
		})
	case *pb.LeaseGrantRequest:
		if b.changed[req.ID] = index; req.ID == 0 {
			b.anyGrant = index
		}
	case *pb.LeaseRevokeRequest:
		b.changed[req.ID] = index
	case *pb.RangeRequest, *pb.DeleteRangeRequest, *pb.CompactionRequest, *pb.AlarmRequest:
	case *pb.AuthUserAddRequest, *pb.AuthRoleAddRequest, *pb.AuthUserGrantRoleRequest: // these take no right away
	case *pb.AuthUserDeleteRequest, *pb.AuthUserChangePasswordRequest, *pb.AuthUserRevokeRoleRequest:
		b.users[strings.Clone(req.(interface{ GetName() string }).GetName())] = index
	case *pb.AuthRoleDeleteRequest, *pb.AuthRoleRevokePermissionRequest:
		b.roles[strings.Clone(req.(interface{ GetRole() string }).GetRole())] = index
	case *pb.AuthRoleGrantPermissionRequest: // which may replace a wider one
		b.roles[strings.Clone(req.Name)] = index
	default:
		b.anything = index
	}
}

// restricts reports whether a command after an applied index may take something from a caller.
func (b *Backlog) restricts(caller *auth.Principal, applied uint64) bool {
	return b.users[caller.Name()] > applied || caller.HoldsAny(func(role string) bool { return b.roles[role] > applied })
}

// Foresee returns the TTLs that applying keep-alives will give, if every command
// between r and them has been added. Those that depend on the backlog are [Unsettled].
// It returns nil if any keep-alive at all would.
func (b *Backlog) Foresee(r backend.Reader, all []KeepAlive) ([]int64, error) {
	applied := r.Mark().Index
	if b.anything > applied {
		return nil, nil
	}
	ttls := make([]int64, len(all))
	for i, k := range all {
		ttl, caller, err := k.judge(r)
		if err != nil {
			return nil, err
		}
		if ends, err := b.ticks.MayEnd(r, k.Credential); err != nil {
			return nil, err
		} else if ends {
			ttl = Unsettled
		}
		forbidden := func(a attachment) bool { return a.index > applied && caller.MayWrite(a.key, nil) != nil }
		if ttl == Unsettled || b.changed[k.ID] > applied || ttl == 0 && b.anyGrant > applied || slices.ContainsFunc(b.attached[k.ID], forbidden) {
			ttl = Unsettled
		}
		if ttl != Unsettled && b.restricts(caller, applied) {
			ttl = Unsettled
		}
		ttls[i] = ttl
	}
	return ttls, nil
}
