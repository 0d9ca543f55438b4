package fleet

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swapline/swapline/internal/lab/client"
	"github.com/swapline/swapline/internal/lab/dataset"
	"github.com/swapline/swapline/internal/lab/record"
)

// clientBackoff is how long clientv3 pauses once a majority's worth of
// attempts has failed.
const clientBackoff = 25 * time.Millisecond

var errNoConnection = status.Error(codes.Unavailable, "no connection is up")

// read is one range request, over all its attempts.
type read struct {
	request  *pb.RangeRequest
	machine  *machine
	deadline time.Time
	done     func(*pb.RangeResponse, error)

	since     time.Time // when this attempt was due; zero if attempts are not timed
	attempts  int
	refusedBy string
}

// read sends a read, and takes a refusal to another endpoint as clientv3 does.
func (s *shard) read(r *read) {
	l := s.route(r.machine, r.refusedBy)
	if l == nil {
		s.loop.After(clientBackoff, func() { s.refused(r, errNoConnection) })
		return
	}
	reply := &pb.RangeResponse{}
	l.Call(pb.KV_Range_FullMethodName, r.request, reply, func(err error) {
		if !r.since.IsZero() {
			now := time.Now()
			s.record.Observe(record.Wait, r.since, now, nil)
			if l.endpoint == s.plan.Victim {
				s.record.Observe(record.VictimWait, r.since, now, nil)
			}
		}
		if status.Code(err) != codes.Unavailable {
			r.done(reply, err)
			return
		}
		r.refusedBy = l.endpoint
		s.refused(r, err)
	})
}

func (s *shard) refused(r *read, err error) {
	if time.Now().After(r.deadline) {
		r.done(nil, err)
		return
	}
	s.record.Retries++
	var pause time.Duration
	if r.attempts++; r.attempts%(len(s.Target.Endpoints)/2+1) == 0 {
		pause = clientBackoff
	}
	if !r.since.IsZero() {
		r.since = time.Now().Add(pause)
	}
	s.loop.After(pause, func() { s.read(r) })
}

func (s *shard) sendRead(due time.Time) { s.readAnyKey(s.machines, due, nil) }

// keepReading is one closed-loop reader: it reads again on each reply.
func (s *shard) keepReading() {
	from := s.machines
	if s.plan.AimReaders && len(s.atVictim) > 0 {
		from = s.atVictim
	}
	if s.plan.Readers > 0 {
		s.readAnyKey(from, time.Now(), s.keepReading)
	}
}

// readAnyKey draws a key, a consistency and one of the machines.
func (s *shard) readAnyKey(from []*machine, due time.Time, then func()) {
	id, kind := s.pickKey(), record.Read
	if s.random.Float64() < s.plan.Serializable {
		kind = record.Serializable
	}
	s.readOneKey(from[s.random.IntN(len(from))], id, kind, due, then)
}

func (s *shard) readOneKey(m *machine, id int, kind record.Kind, due time.Time, then func()) {
	before, newest := s.key(id).latest, s.newest
	s.inFlight++
	s.read(&read{
		request: &pb.RangeRequest{Key: s.Data.Key(id), Serializable: kind == record.Serializable},
		machine: m, since: due, deadline: due.Add(client.CallTimeout),
		done: func(reply *pb.RangeResponse, err error) {
			s.finish(kind, due, err)
			if err == nil && s.right(s.checkOneKey(id, before, reply)) && kind == record.Read {
				s.right(s.checkFresh("linearizable read", newest, reply.Header.GetRevision()))
			}
			if then != nil {
				then()
			}
		},
	})
}

func (s *shard) checkOneKey(id int, before write, reply *pb.RangeResponse) error {
	at := reply.Header.GetRevision()
	if len(reply.Kvs) != 1 {
		return fmt.Errorf("%s read at revision %d returned %d keys", s.Data.Key(id), at, len(reply.Kvs))
	}
	kv, key := reply.Kvs[0], s.key(id)
	stamp, err := checkPair(s.Data, id, kv, at)
	if err != nil {
		return err
	}
	if err := key.checkRead(before, kv, at); err != nil {
		return err
	}
	return key.learn(kv.Key, write{kv.ModRevision, stamp.Serial})
}

func (s *shard) sendWrite(due time.Time) {
	id := s.pickKey()
	name := s.Data.Key(id)
	s.write(name, id, due, func(w write) { s.right(s.key(id).learn(name, w)) })
}

func (s *shard) sendBroadcast(due time.Time) { s.write(broadcastKey, broadcastID, due, func(write) {}) }

// write puts a new value. Like clientv3, it never resends one.
func (s *shard) write(key []byte, id int, due time.Time, acknowledged func(write)) {
	stamp := dataset.Stamp{Key: id, Serial: s.random.Uint64() | 1, Due: due, Small: s.Data.Small}
	s.inFlight++
	l := s.route(s.pickMachine(), "")
	if l == nil {
		s.finish(record.Write, due, errNoConnection)
		return
	}
	reply, newest := &pb.PutResponse{}, s.newest
	l.Call(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: stamp.Value()}, reply, func(err error) {
		s.finish(record.Write, due, err)
		if revision := reply.Header.GetRevision(); err == nil && s.right(s.checkFresh("write", newest+1, revision)) {
			acknowledged(write{revision, stamp.Serial})
		}
	})
}

func (s *shard) finish(kind record.Kind, due time.Time, err error) {
	s.inFlight--
	s.record.Observe(kind, due, time.Now(), err)
}
