package state

// Contenders for a lock or an election that share a lease share a key, NAME/LEASE. Client libraries take
// such a key over without writing it, so its revisions do not show who relies on it. The file therefore
// lists the calls of the Lock and Election services on each key that is theirs alone. Any other write
// or takeover drops the list, and a key without one is never withdrawn.

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

const (
	// mostCalls bounds a list. Past it, the oldest calls are merged into one that is never withdrawn.
	mostCalls = 64
	// mostBarred bounds the list of calls that were withdrawn before their transactions came, or displaced.
	mostBarred = 1024
	// mostRivals bounds the search for an older key, so that a withdrawal is never long.
	mostRivals = StepWork
)

var (
	barredKey = schema.ContenderCalls.From
	// ErrWithdrawn refuses a step of a call that has been withdrawn, or has lost its key through no act of its client.
	ErrWithdrawn = status.Error(codes.Aborted, "swapline: the call has been withdrawn")
)

// A CallID names one call of the Lock or Election service.
type CallID int64

// NewCallID draws one that is positive, and leaves room for etcd to add to a limit.
func NewCallID() CallID { return 1 + rand.N[CallID](1<<62) }

// A call is an entry of a list.
type call struct {
	id    CallID
	putAt int64
	stage CallStage
}

// takenOver is the only entry on a key that a client library has taken over while it had no list. A call from before
// there were lists may still wait on that key, and would withdraw it with a transaction.
var takenOver = call{putAt: math.MaxInt64}

func indexOfCall(calls []call, id CallID) int {
	return slices.IndexFunc(calls, func(c call) bool { return c.id == id })
}

// Contend returns the transaction with which a call takes its place. The put is for a key that is there already,
// and the reply then ends with that key. The ID travels as that read's limit, which etcd and earlier releases pass over.
func Contend(id CallID, rewrite *pb.PutRequest) *pb.TxnRequest {
	put := func(r *pb.PutRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
	}
	key := rewrite.Key
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}},
		Success: []*pb.RequestOp{put(&pb.PutRequest{Key: key, Value: rewrite.Value, Lease: rewrite.Lease})},
		Failure: []*pb.RequestOp{put(rewrite), {Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, KeysOnly: true, Limit: int64(id)}}}},
	}
}

func isContenderKey(key []byte, lease int64) bool {
	var suffix [len("/-") + 16]byte
	return lease != 0 && bytes.HasSuffix(key, strconv.AppendInt(append(suffix[:0], '/'), lease, 16))
}

// ContendedKey returns the contender's key that a transaction begins by comparing and putting, or nil.
func ContendedKey(t *pb.TxnRequest) []byte {
	if len(t.GetCompare()) == 0 || len(t.Success) == 0 {
		return nil
	}
	if put := t.Success[0].GetRequestPut(); isContenderKey(put.GetKey(), put.GetLease()) && bytes.Equal(put.Key, t.Compare[0].Key) {
		return put.Key
	}
	return nil
}

// callOf returns the ID in a transaction of [Contend], and zero for any other.
func callOf(t *pb.TxnRequest) CallID {
	if len(t.Success) != 1 || len(t.Failure) != 2 {
		return 0
	}
	key, read := ContendedKey(t), t.Failure[1].GetRequestRange()
	if key == nil || !bytes.Equal(key, t.Failure[0].GetRequestPut().GetKey()) || !bytes.Equal(key, read.GetKey()) {
		return 0
	}
	return CallID(read.Limit)
}

// callsKey names a key's list by the revision that created the key. [Contend] creates no other there.
func callsKey(v *version) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(schema.ContenderCalls.From), uint64(v.created))
}

// loadCalls returns a list, oldest first.
func loadCalls(r backend.Reader, list []byte) (calls []call, _ error) {
	stored, err := r.Get(schema.MetaBucket, list)
	d := schema.Decoder{Rest: stored}
	for len(d.Rest) > 0 {
		calls = append(calls, call{CallID(d.Int()), d.Int(), CallStage(d.Int())})
	}
	if d.Bad {
		return nil, schema.Damaged("malformed calls of a contender")
	}
	return calls, err
}

func storeCalls(b *backend.Batch, list []byte, calls []call) {
	var stored []byte
	for _, c := range calls {
		stored = schema.AppendInt(schema.AppendInt(schema.AppendInt(stored, int64(c.id)), c.putAt), int64(c.stage))
	}
	b.Put(schema.MetaBucket, list, stored)
}

func callsOn(r backend.Reader, v *version) ([]call, error) {
	if !v.live() {
		return nil, nil
	}
	return loadCalls(r, callsKey(v))
}

func (u *update) dropCalls(v *version) error {
	calls, err := callsOn(u.r, v)
	if calls != nil {
		u.batch.Delete(schema.MetaBucket, callsKey(v))
		u.batch.Delete(schema.MetaBucket, waiterKey(v))
	}
	return err
}

// noteCalls keeps a key's list in step with a change of that key.
func (u *update) noteCalls(old, next *version) error {
	switch {
	case u.call != 0:
		return u.addCall(old, next)
	case isContenderKey(next.key, old.lease):
		return u.dropCalls(old)
	}
	return nil
}

func (u *update) addCall(old, next *version) error {
	if !u.rules.ContenderLists {
		return nil
	}
	calls, err := callsOn(u.r, old)
	if old.live() && (calls == nil || calls[0] == takenOver) {
		return err
	}
	if allWait(calls) {
		u.batch.Delete(schema.MetaBucket, waiterKey(old))
	}
	if len(calls) >= mostCalls {
		calls = slices.Replace(calls, 0, 2, call{putAt: calls[1].putAt})
	}
	storeCalls(u.batch, callsKey(next), append(calls, call{id: u.call, putAt: next.at.revision}))
	return nil
}

// admitContender refuses a call that has been withdrawn, and drops the list of a key that a client library contends with.
func (u *update) admitContender(req proto.Message) error {
	txn, _ := req.(*pb.TxnRequest)
	key := ContendedKey(txn)
	if key == nil {
		return u.admitUnlistedWithdrawal(txn)
	}
	if id := callOf(txn); id != 0 {
		return u.refuseBarred(id)
	}
	v, err := u.newest(key)
	if err != nil {
		return err
	}
	calls, err := callsOn(u.r, &v)
	switch {
	case err != nil || !v.live() || !isContenderKey(key, v.lease) || slices.Contains(calls, takenOver):
		return err
	case calls != nil:
		return u.dropCalls(&v)
	}
	if u.rules.ContenderLists {
		storeCalls(u.batch, callsKey(&v), []call{takenOver})
	}
	return nil
}

// admitUnlistedWithdrawal refuses the transaction with which a call that has no ID withdraws, if its key has been taken over.
// That compares the key's last change, and deletes the key in a nested transaction unless no rival is older.
func (u *update) admitUnlistedWithdrawal(t *pb.TxnRequest) error {
	if len(t.GetCompare()) != 1 || len(t.Success) != 1 || len(t.Failure) != 0 || t.Compare[0].Target != pb.Compare_MOD {
		return nil
	}
	key, nested := t.Compare[0].Key, t.Success[0].GetRequestTxn()
	if len(nested.GetCompare()) != 1 || len(nested.Success) != 0 || len(nested.Failure) != 1 || nested.Compare[0].Target != pb.Compare_CREATE ||
		len(nested.Compare[0].RangeEnd) == 0 || !bytes.Equal(key, nested.Failure[0].GetRequestDeleteRange().GetKey()) {
		return nil
	}
	v, err := u.newest(key)
	if err != nil {
		return err
	}
	calls, err := callsOn(u.r, &v)
	if slices.Contains(calls, takenOver) {
		return ErrWithdrawn
	}
	return err
}

func (u *update) refuseBarred(id CallID) error {
	barred, err := loadCalls(u.r, barredKey)
	if indexOfCall(barred, id) >= 0 {
		return ErrWithdrawn
	}
	return err
}

// A Withdrawal ends a call that has failed. It deletes the call's key, unless anyone else may hold
// that or has asked for it since. It can be repeated.
type Withdrawal struct {
	Key  []byte
	Call CallID
	// Began is the store's revision when the call began.
	Began int64
	// PutAt is the revision that its [Contend] made, or zero if that has had no answer and may yet come.
	PutAt int64
}

// Command encodes it.
func (w Withdrawal) Command() Command { return w.command(callEntered) }

// command encodes a later stage in place of the withdrawal, if it is given one.
func (w Withdrawal) command(stage CallStage) Command {
	body := schema.AppendBytes(nil, w.Key)
	for _, field := range [...]int64{int64(w.Call), w.Began, w.PutAt, int64(stage)} {
		body = schema.AppendInt(body, field)
	}
	return envelope{kind: kindWithdraw, credential: Server}.around(body)
}

func (u *update) withdraw(e envelope) error {
	d := schema.Decoder{Rest: e.body}
	w := Withdrawal{Key: d.Bytes(), Call: CallID(d.Int()), Began: d.Int(), PutAt: d.Int()}
	stage := CallStage(d.Int())
	if d.Bad || !e.credential.IsServer() || (w.Call == 0) != (stage == callLapses) || len(w.Key) == 0 || len(w.Key) > schema.MaxKeyBytes {
		return schema.ErrMalformed
	}
	v, err := u.newest(w.Key)
	if err != nil {
		return err
	}
	calls, err := callsOn(u.r, &v)
	u.limit = 0 // mostRivals is the limit
	switch {
	case err != nil:
		return err
	case stage == callLapses:
		return u.lapse(&v, calls, w.PutAt)
	case stage != callEntered:
		return u.advanceCall(&v, calls, w.Call, stage)
	}
	i := indexOfCall(calls, w.Call)
	if i < 0 {
		if w.PutAt == 0 {
			err = u.bar(call{id: w.Call})
		}
		return err
	}
	calls = slices.Delete(calls, i, i+1)
	goes := len(calls) == 0
	if !goes && calls[len(calls)-1].putAt <= w.Began {
		// It has taken the place of those calls, whose replicas may be dead. None of them holds while an older key is left.
		if goes, err = u.waits(w.Key, v.created); err != nil {
			return err
		}
	}
	if goes {
		return u.displace(&v, calls)
	}
	u.setCalls(&v, calls)
	return nil
}

func (u *update) bar(calls ...call) error {
	barred, err := loadCalls(u.r, barredKey)
	before := len(barred)
	for _, c := range calls {
		if indexOfCall(barred, c.id) < 0 {
			barred = append(barred, call{id: c.id})
		}
	}
	if err == nil && len(barred) > before {
		storeCalls(u.batch, barredKey, barred[max(len(barred)-mostBarred, 0):])
	}
	return err
}

// waits reports whether it finds an older key under a contender's name.
func (q *query) waits(key []byte, created int64) (found bool, _ error) {
	name, rivals := key[:bytes.LastIndexByte(key, '/')+1], 0
	err := q.eachCurrent(name, schema.PrefixEnd(name), func(v *version) (bool, error) {
		found, rivals = v.created < created, rivals+1
		return !found && rivals < mostRivals, nil
	})
	return found, err
}
