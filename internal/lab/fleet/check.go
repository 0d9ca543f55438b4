package fleet

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/swapline/swapline/internal/lab/dataset"
)

// keyState is what a shard knows of one of its keys.
type keyState struct {
	latest write // the newest write known to be committed
	// The key as its watcher last heard of it.
	heardRevision, heardVersion int64
}

// write is one committed write of a key.
type write struct {
	revision int64
	serial   uint64 // zero if not known
}

// right records a wrong answer, and reports whether there was none.
func (s *shard) right(problem error) bool {
	if problem != nil {
		s.record.WrongAnswer(problem)
	}
	return problem == nil
}

// machine finds a machine by its number, or is nil if it is not this shard's.
func (s *shard) machine(number int) *machine {
	if number < 0 || number >= s.Data.Machines || number%s.count != s.index {
		return nil
	}
	return s.machines[number/s.count]
}

// key finds the state of one of this shard's keys.
func (s *shard) key(id int) *keyState {
	each := s.Data.KeysPerMachine
	return &s.keys[id/each/s.count*each+id%each]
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

// checkEvent makes sure that an event is the very next one of its key.
func (k *keyState) checkEvent(kv *mvccpb.KeyValue, serial uint64) error {
	previous := k.heardVersion
	k.heard(kv)
	if err := checkVersion(kv, previous); err != nil {
		return err
	}
	return k.learn(kv.Key, write{kv.ModRevision, serial})
}

func (k *keyState) heard(kv *mvccpb.KeyValue) {
	k.heardRevision, k.heardVersion = kv.ModRevision, kv.Version
}

func checkVersion(kv *mvccpb.KeyValue, previous int64) error {
	if kv.Version != previous+1 {
		return fmt.Errorf("the watcher of %s got version %d after version %d", kv.Key, kv.Version, previous)
	}
	return nil
}

// advance checks that an event is new, whole and for this watcher. name gives
// the key for a stamp's key number, or nil if the watcher does not cover it.
func (w *watch) advance(event *mvccpb.Event, name func(id int) []byte) (dataset.Stamp, error) {
	kv := event.GetKv()
	if kv.GetModRevision() <= w.revision {
		return dataset.Stamp{}, fmt.Errorf("the watcher of %s got revision %d after revision %d", kv.GetKey(), kv.GetModRevision(), w.revision)
	}
	w.revision = kv.ModRevision
	stamp, err := dataset.Check(kv.Value)
	if err != nil {
		return stamp, fmt.Errorf("an event for %s has %w", kv.Key, err)
	}
	if !bytes.Equal(kv.Key, name(stamp.Key)) {
		return stamp, fmt.Errorf("an event for %s has another key's value, or went to the wrong watcher", kv.Key)
	}
	return stamp, nil
}

// checkPair makes sure that a key and value are the ones asked for, whole, and
// no newer than the reply that holds them.
func checkPair(data dataset.Dataset, id int, kv *mvccpb.KeyValue, at int64) (dataset.Stamp, error) {
	stamp, err := dataset.Check(kv.Value)
	switch {
	case !bytes.Equal(kv.Key, data.Key(id)):
		return stamp, fmt.Errorf("got %s in place of %s", kv.Key, data.Key(id))
	case err != nil:
		return stamp, fmt.Errorf("%s has %w", kv.Key, err)
	case stamp.Key != id:
		return stamp, fmt.Errorf("%s has the value of another key", kv.Key)
	case kv.ModRevision > at:
		return stamp, fmt.Errorf("%s read at revision %d is from the later revision %d", kv.Key, at, kv.ModRevision)
	}
	return stamp, nil
}

// checkSpan makes sure that a reply has exactly the keys of some machines.
func checkSpan(data dataset.Dataset, first, machines int, reply *pb.RangeResponse) error {
	if err := checkCount(machines*data.KeysPerMachine, len(reply.Kvs), reply); err != nil {
		return err
	}
	for i, kv := range reply.Kvs {
		if _, err := checkPair(data, first*data.KeysPerMachine+i, kv, reply.Header.GetRevision()); err != nil {
			return err
		}
	}
	return nil
}

func checkCount(want, got int, reply *pb.RangeResponse) error {
	if got != want || reply.Count != int64(want) || reply.More {
		return fmt.Errorf("a range of %d keys returned %d, with count %d", want, got, reply.Count)
	}
	return nil
}

// checkFresh holds a linearizable read or a write against the newest revision
// known when it was sent.
func (s *shard) checkFresh(what string, least, got int64) error {
	s.newest = max(s.newest, got)
	if got < least {
		return fmt.Errorf("a %s was answered at revision %d, but could not be older than %d", what, got, least)
	}
	return nil
}
