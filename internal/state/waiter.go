package state

// Only a call's replica knows that the call has failed, and that replica may die. So a call that has to wait says
// so in the log, and again when it wins. The key of one that never takes its turn can then be deleted by anyone.

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A CallStage is how far a call has got. It only rises. The numbers are stored.
type CallStage int64

const (
	callEntered CallStage = iota // it may have won at once
	// CallWaits is for a call that will not win before it has reached CallWins.
	CallWaits
	// CallWins is for one whose client may have been told so.
	CallWins
	callLapses
)

// waitersPrefix is followed by the revision that created a key on which a call waits. The value is that key.
var waitersPrefix = append(slices.Clip(schema.ContenderCalls.From), 0xff)

func waiterKey(v *version) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(waitersPrefix), uint64(v.created))
}

// AdvanceCall encodes a call's next stage. It can be repeated, and fails with [ErrWithdrawn] if the call has been displaced.
func AdvanceCall(key []byte, id CallID, stage CallStage) Command {
	return Withdrawal{Key: key, Call: id}.command(stage)
}

// A Turn is that of a contender's key which has become the oldest.
type Turn struct {
	Key     string
	Created int64
}

// Lapse encodes the deletion of the key, if all of its calls are still waiting.
func (t Turn) Lapse() Command {
	return Withdrawal{Key: []byte(t.Key), PutAt: t.Created}.command(callLapses)
}

// UntakenTurns returns the turns that have come, and that no call has taken.
func UntakenTurns(ctx context.Context, view backend.Reader) (turns []Turn, _ error) {
	first := map[string]Turn{}
	err := schema.Scan(view, schema.MetaBucket, schema.Span{From: waitersPrefix, To: schema.ContenderCalls.To}, func(entry, key []byte) (bool, error) {
		name := key[:bytes.LastIndexByte(key, '/')+1]
		if _, found := first[string(name)]; !found {
			first[string(name)] = Turn{string(key), int64(binary.BigEndian.Uint64(entry[len(waitersPrefix):]))}
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	for name, turn := range first {
		reply, err := Query(ctx, view, Server, &pb.RangeRequest{
			Key: []byte(name), RangeEnd: schema.PrefixEnd([]byte(name)), MaxCreateRevision: turn.Created - 1, Limit: 1, KeysOnly: true,
		})
		if err != nil {
			return nil, err
		}
		if older, _ := reply.(*pb.RangeResponse); len(older.GetKvs()) == 0 {
			turns = append(turns, turn)
		}
	}
	return turns, nil
}

func (u *update) advanceCall(v *version, calls []call, id CallID, stage CallStage) error {
	i := indexOfCall(calls, id)
	if i < 0 {
		return u.refuseBarred(id)
	}
	calls[i].stage = max(calls[i].stage, stage)
	u.setCalls(v, calls)
	return nil
}

func allWait(calls []call) bool {
	return len(calls) > 0 && !slices.ContainsFunc(calls, func(c call) bool { return c.stage != CallWaits })
}

// setCalls stores the list of a key that already has one.
func (u *update) setCalls(v *version, calls []call) {
	if storeCalls(u.batch, callsKey(v), calls); allWait(calls) {
		u.batch.Put(schema.MetaBucket, waiterKey(v), bytes.Clone(v.key))
	} else {
		u.batch.Delete(schema.MetaBucket, waiterKey(v))
	}
}

func (u *update) lapse(v *version, calls []call, created int64) error {
	if v.created != created || !allWait(calls) {
		return nil
	}
	return u.displace(v, calls)
}

// displace deletes a key whose calls seem dead. One that is not learns of that at its next stage, and tells its client.
func (u *update) displace(v *version, calls []call) error {
	if err := u.bar(calls...); err != nil {
		return err
	}
	return u.deleteRange(&pb.DeleteRangeRequest{Key: bytes.Clone(v.key)})
}
