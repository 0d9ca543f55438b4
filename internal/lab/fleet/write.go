package fleet

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

// staleOneIn is how seldom a writer has an old copy of its key, so that its comparison must fail.
const staleOneIn = 100

func (s *shard) sendWrite(due time.Time) {
	skipped := 0
	if s.plan.SmallWrites > 0 {
		skipped = s.smallKeys()
	}
	s.write(s.pickBetween(skipped, s.warmKeys()), due)
}

// sendSmallWrite goes round the keys of the small groups, as heartbeats do.
func (s *shard) sendSmallWrite(due time.Time) {
	s.smallWrites++
	s.write(s.scatter(s.smallWrites, s.smallKeys()), due)
}

// smallKeys is how many of the shard's keys, from the first, are in small groups.
func (s *shard) smallKeys() int { return s.portion(s.Data.SmallGroups) * s.Data.KeysPerGroup }

// warmKeys is how many of the shard's keys, from the first, are not in cold groups.
func (s *shard) warmKeys() int {
	return s.portion(s.Data.Groups-s.Data.ColdGroups) * s.Data.KeysPerGroup
}

// sendColdWrite draws its key evenly, so that each write lands in another part of a large index.
func (s *shard) sendColdWrite(due time.Time) {
	first := s.warmKeys()
	s.write(first+s.random.IntN(len(s.keys)-first), due)
}

func (s *shard) sendBroadcast(due time.Time) { s.put(s.stamp(broadcastID, due)) }

// write gives a new value to the shard's key with that index.
func (s *shard) write(local int, due time.Time) {
	if !s.plan.Compare {
		s.put(s.stamp(s.keyID(local), due))
		return
	}
	// A controller makes one change to an object at a time, so a busy key's turn passes to a neighbour.
	const neighbours = 16
	for try := 0; try < neighbours && s.keys[local].writers > 0; try++ {
		local = (local + 1) % len(s.keys)
	}
	s.compareAndSwap(&s.keys[local], s.stamp(s.keyID(local), due))
}

func (s *shard) stamp(id int, due time.Time) dataset.Stamp {
	return dataset.Stamp{Key: id, Serial: s.random.Uint64() | 1, Due: due}
}

func (s *shard) put(stamp dataset.Stamp) {
	request := &pb.PutRequest{Key: s.name(stamp.Key), Value: s.Data.Value(stamp)}
	reply, newest := &pb.PutResponse{}, s.newest
	s.sendOnce(pb.KV_Put_FullMethodName, request, reply, stamp, func(err error) {
		if err == nil {
			s.right(s.checkWritten(request.Key, stamp, newest, reply.Header.GetRevision()))
		}
	})
}

func (s *shard) checkWritten(name []byte, stamp dataset.Stamp, newest, revision int64) error {
	err := s.checkFresh("write", newest+1, revision)
	if key := s.key(stamp.Key); err == nil && key != nil {
		return key.learn(name, write{revision, stamp.Serial})
	}
	return err
}

// compareAndSwap is the transaction with which Kubernetes updates an object.
func (s *shard) compareAndSwap(key *keyState, stamp dataset.Stamp) {
	name, before, expected := s.name(stamp.Key), key.latest, key.latest.revision
	if s.random.IntN(staleOneIn) == 0 {
		expected--
	}
	put := &pb.PutRequest{Key: name, Value: s.Data.Value(stamp)}
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: name, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: expected}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: name}}}},
	}
	reply, newest := &pb.TxnResponse{}, s.newest
	key.writers++
	s.sendOnce(pb.KV_Txn_FullMethodName, request, reply, stamp, func(err error) {
		switch key.writers--; {
		case err != nil:
		case !reply.Succeeded:
			s.right(s.checkLost(stamp.Key, before, expected, newest, reply))
		case expected != before.revision || expected == key.replaced:
			s.record.WrongAnswer(fmt.Errorf("a comparison of %s with revision %d held, although the key had moved on", name, expected))
		default:
			key.replaced = expected
			s.right(s.checkWritten(name, stamp, newest, reply.Header.GetRevision()))
		}
	})
}

// checkLost makes sure that a comparison failed for a reason, and brought back the key as it was.
func (s *shard) checkLost(id int, before write, expected, newest int64, reply *pb.TxnResponse) error {
	found := &pb.RangeResponse{Header: reply.Header}
	if len(reply.Responses) == 1 {
		found.Kvs = reply.Responses[0].GetResponseRange().GetKvs()
	}
	if err := s.checkOneKey(id, before, found); err != nil {
		return err
	}
	if kv := found.Kvs[0]; kv.ModRevision == expected {
		return fmt.Errorf("a comparison of %s with revision %d failed, although the key was at it", kv.Key, expected)
	}
	return s.checkFresh("failed comparison", newest, reply.Header.GetRevision())
}

// sendOnce sends a write. Like clientv3, it never resends one that the server has looked at.
func (s *shard) sendOnce(method string, request, reply proto.Message, stamp dataset.Stamp, done func(error)) {
	s.offerWrite(method, request, reply, stamp, true, done)
}

func (s *shard) offerWrite(
	method string, request, reply proto.Message, stamp dataset.Stamp, first bool, done func(error),
) {
	s.inFlight++
	due := stamp.Due
	l := s.route(s.pickAgentFor(stamp.Key), "")
	if l == nil {
		s.finish(record.Write, due, errNoConnection)
		done(errNoConnection)
		return
	}
	l.Call(method, request, reply, func(err error) {
		if first && errors.Is(err, client.ErrUnprocessed) {
			s.inFlight--
			s.offerWrite(method, request, reply, stamp, false, done)
			return
		}
		s.finish(record.Write, due, err)
		if err != nil && status.Code(err) != codes.ResourceExhausted && !s.failure.struck(l.endpoint) {
			s.record.Observe(record.Unknown, due, time.Now(), nil)
		}
		if code := status.Code(err); code == codes.Unavailable || code == codes.ResourceExhausted {
			kind := record.Refusal
			if l.endpoint == s.plan.Victim {
				kind = record.VictimRefusal
			}
			s.record.Observe(kind, due, time.Now(), nil)
		}
		done(err)
	})
}
