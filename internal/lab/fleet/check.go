package fleet

import (
	"cmp"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/dataset"
)

// keyState is what a shard knows of one of its keys.
type keyState struct {
	latest   write // the newest write known to be committed
	replaced int64 // the revision with which a comparison last held
	writers  int   // comparisons in flight
}

// write is one committed write of a key.
type write struct {
	revision int64
	serial   uint64 // zero if not known
}

// learn notes a committed write. Two writes cannot share a revision.
func (k *keyState) learn(name []byte, w write) error {
	if w.revision == k.latest.revision && k.latest.serial != 0 && w.serial != k.latest.serial {
		return fmt.Errorf("%s has two different values at revision %d", name, w.revision)
	}
	if w.revision >= k.latest.revision {
		k.latest = w
	}
	return nil
}

// learnRevision notes a committed write whose value is not known.
func (k *keyState) learnRevision(revision int64) {
	if revision > k.latest.revision {
		k.latest = write{revision: revision}
	}
}

// checkRead holds a key against the writes known before the read was sent and
// now: a reply at some revision must show every write up to that revision.
func (k *keyState) checkRead(before write, kv *mvccpb.KeyValue, at int64) error {
	for _, known := range [...]write{before, k.latest} {
		if kv.ModRevision < known.revision && known.revision <= at {
			return fmt.Errorf("%s read at revision %d is from revision %d, but was written at %d", kv.Key, at, kv.ModRevision, known.revision)
		}
	}
	return nil
}

// checkKey makes sure that a key is the one asked for, and no newer than the reply that holds it.
func (s *keyspace) checkKey(id int, kv *mvccpb.KeyValue, at int64) error {
	switch {
	case !s.isNamed(id, kv.Key):
		return fmt.Errorf("got %s in place of %s", kv.Key, s.name(id))
	case kv.ModRevision > at:
		return fmt.Errorf("%s read at revision %d is from the later revision %d", kv.Key, at, kv.ModRevision)
	}
	return nil
}

// checkValue makes sure that a value is whole, and that key's.
func (s *keyspace) checkValue(id int, kv *mvccpb.KeyValue) (dataset.Stamp, error) {
	var value dataset.Claim
	value.Read(&s.data, kv.Value)
	return checkClaim(id, kv.Key, &value)
}

func checkClaim(id int, name []byte, value *dataset.Claim) (dataset.Stamp, error) {
	stamp, err := value.Check()
	switch {
	case err != nil:
		return stamp, fmt.Errorf("%s has %w", name, err)
	case stamp.Key != id:
		return stamp, fmt.Errorf("%s has the value of another key", name)
	}
	return stamp, nil
}

func (s *keyspace) checkPair(id int, kv *mvccpb.KeyValue, at int64) error {
	_, err := s.checkValue(id, kv)
	return cmp.Or(s.checkKey(id, kv, at), err)
}

// checkCount makes sure that a reply counts all the keys of its range, and holds as many as were wanted.
func checkCount(all, wanted int, reply *pb.RangeResponse) error {
	if len(reply.Kvs) != wanted || reply.Count != int64(all) || reply.More != (wanted < all) {
		return fmt.Errorf("a range of %d keys returned %d, with count %d and more: %t", all, len(reply.Kvs), reply.Count, reply.More)
	}
	return nil
}

// checkFresh holds a linearizable read or a write against the newest revision
// known when it was sent.
func (s *keyspace) checkFresh(what string, least, got int64) error {
	s.newest = max(s.newest, got)
	if got < least {
		return fmt.Errorf("a %s was answered at revision %d, but could not be older than %d", what, got, least)
	}
	return nil
}

func (s *keyspace) checkOneKey(id int, before write, reply *pb.RangeResponse) error {
	at := reply.Header.GetRevision()
	if len(reply.Kvs) != 1 {
		return fmt.Errorf("%s read at revision %d returned %d keys", s.data.Key(id), at, len(reply.Kvs))
	}
	kv, key := reply.Kvs[0], s.key(id)
	stamp, err := s.checkValue(id, kv)
	if err = cmp.Or(s.checkKey(id, kv, at), err, key.checkRead(before, kv, at)); err != nil {
		return err
	}
	return key.learn(kv.Key, write{kv.ModRevision, stamp.Serial})
}

// checkSpan makes sure that a reply has exactly the span's keys.
func (s *keyspace) checkSpan(keys span, reply *pb.RangeResponse) error {
	err := checkCount(keys.count, keys.count, reply)
	for i := 0; i < keys.count && err == nil; i++ {
		err = s.checkPair(keys.first+i, reply.Kvs[i], reply.Header.GetRevision())
	}
	return err
}

// checkOneRevision makes sure that none of this shard's keys in a scan is
// older than the scan's revision. checkSpan has seen that none is newer.
func (s *keyspace) checkOneRevision(firstID int, reply *pb.RangeResponse) error {
	for i, kv := range reply.Kvs {
		if key := s.key(firstID + i); key != nil {
			if err := key.checkRead(write{}, kv, reply.Header.GetRevision()); err != nil {
				return err
			}
		}
	}
	return nil
}
