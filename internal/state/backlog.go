package state

import (
	"bytes"
	"maps"
	"slices"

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
	anything uint64           // a command that is not understood here
	anyGrant uint64           // a grant whose ID is yet to be picked
	changed  map[int64]uint64 // by lease: its grant or its end
	renewed  map[int64]uint64 // by lease: a [Renew] that will not be refused
	attached map[int64][]attachment
	rights   rehearsed
}

// An attachment is a key that may join a lease, whose holder may then need the right to write it.
type attachment struct {
	index uint64
	key   []byte
}

// Add takes the next command of the log. Every command between r and it must have
// been added. After an error, which is r's, the Backlog must not be used again.
func (b *Backlog) Add(r backend.Reader, index uint64, cmd Command) error {
	if b.changed == nil {
		b.changed, b.renewed, b.attached, b.rights = map[int64]uint64{}, map[int64]uint64{}, map[int64][]attachment{}, rehearsed{}
	}
	ahead := rehearsal{r, b.rights, index}
	e, err := cmd.open()
	switch {
	case len(cmd) == 0:
		return nil
	case err != nil:
		b.anything = index
	case e.kind == kindKeepAlives, e.kind == kindAudit, e.kind == kindRelease, e.kind == kindChangeQuota, e.kind == kindHoldLeases:
	case e.kind.rehearsable():
		err = ahead.apply(e)
	case e.kind == kindRenew:
		err = b.addRenewals(ahead, e)
	case e.kind == kindExpire:
		err = b.addExpiries(ahead, e)
	default:
		req, _ := e.borrowedRequest()
		b.addRequest(index, req)
	}
	if isRefusal(err) {
		return nil
	}
	return err
}

func (b *Backlog) addRenewals(ahead rehearsal, e envelope) error {
	if _, err := auth.Identify(ahead, e.credential); err != nil {
		return err
	}
	ids, err := decodeInts(e.body)
	for _, id := range ids {
		b.renewed[id] = ahead.index
	}
	return err
}

// addExpiries passes over those that a renewal has overtaken. A leader of the
// first release proposes such expiries for as long as its applier is busy.
func (b *Backlog) addExpiries(ahead rehearsal, e envelope) error {
	pairs, err := decodeInts(e.body)
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		id, stamp := pairs[0], uint64(pairs[1])
		l, err := findLease(ahead, id)
		if err != nil {
			return err
		}
		if max(l.Renewed, b.renewed[id]) <= stamp {
			b.changed[id] = ahead.index
		}
	}
	return err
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
		if req.ID == 0 {
			b.anyGrant = index
		} else {
			b.changed[req.ID] = index
		}
	case *pb.LeaseRevokeRequest:
		b.changed[req.ID] = index
	case *pb.RangeRequest, *pb.DeleteRangeRequest, *pb.CompactionRequest, *pb.AlarmRequest:
	default:
		b.anything = index
	}
}

// Trim frees what concerns the commands up to an applied index. It must be called
// whenever the Backlog is to be used with a newer state.
func (b *Backlog) Trim(applied uint64) {
	for _, byLease := range []map[int64]uint64{b.changed, b.renewed} {
		maps.DeleteFunc(byLease, func(_ int64, index uint64) bool { return index <= applied })
	}
	maps.DeleteFunc(b.attached, func(_ int64, keys []attachment) bool { return keys[len(keys)-1].index <= applied })
	b.rights.trim(applied)
}

// Foresee returns the TTLs that applying keep-alives will give, if every command
// between r and them has been added. Those that depend on the backlog are [Unsettled].
// It returns nil if any keep-alive at all would.
func (b *Backlog) Foresee(r backend.Reader, all []KeepAlive) ([]int64, error) {
	applied := r.Mark().Index
	if b.anything > applied {
		return nil, nil
	}
	ttls, ahead := make([]int64, len(all)), rehearsal{Reader: r, writes: b.rights}
	for i, k := range all {
		l, caller, err := k.judge(ahead)
		if err != nil {
			return nil, err
		}
		ttl := l.TTL
		forbidden := func(a attachment) bool { return a.index > applied && caller.MayWrite(a.key, nil) != nil }
		if ttl == Unsettled || k.ID != NoLease && (b.changed[k.ID] > applied || ttl == 0 && b.anyGrant > applied || slices.ContainsFunc(b.attached[k.ID], forbidden)) {
			ttl = Unsettled
		}
		ttls[i] = ttl
	}
	return ttls, nil
}
